//! Measurements for the planner and the status page.

use std::time::Duration;

use crate::{Incompatibility, endpoint::Connection};

/// The state of the link to one peer.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LinkStatistics {
    /// The smoothed round-trip time, or `None` without a connection.
    pub round_trip_time: Option<Duration>,
    /// Bytes of [`crate::Priority::Tensor`] messages that have not been sent yet.
    pub queued_tensor_bytes: u64,
    /// For how long dials or sent packets have had no response; zero for a responsive or unused peer.
    pub unreachable_duration: Duration,
    /// Whether traffic passes through a relay.
    pub is_relayed: bool,
    /// Why the last connection was refused, if it was.
    pub incompatibility: Option<Incompatibility>,
    /// Whether the peer has said in the last minute that it now sends to a newer process with this node's key. A
    /// link to this node's own key says that such a process has answered at its relay.
    pub is_superseded: bool,
}

/// Totals since [`crate::Network::bind`]. Arrays are indexed by `priority as usize`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Traffic {
    /// Payload and parity bytes passed to QUIC.
    pub sent_bytes: [u64; 4],
    /// Payload bytes received.
    pub received_bytes: [u64; 4],
    /// Bytes sent, including retransmissions and QUIC, UDP and IPv4 headers.
    pub wire_sent_bytes: u64,
    /// Bytes received, including retransmissions and QUIC, UDP and IPv4 headers.
    pub wire_received_bytes: u64,
    /// UDP datagrams sent.
    pub sent_packet_count: u64,
    /// Packets that QUIC declared lost.
    pub lost_packet_count: u64,
    /// Messages dropped before sending: oversized, expired or beyond a queue limit.
    pub dropped_message_count: u64,
    /// Open connections.
    pub connection_count: usize,
    /// The measured uplink rate, capped by the upload limit; `None` until traffic has been heavy enough to measure it.
    pub uplink_bits_per_second: Option<u64>,
}

/// The size of the IPv4 and UDP headers of a datagram.
pub(crate) const DATAGRAM_OVERHEAD_BYTES: u64 = 28;

impl Traffic {
    pub(crate) fn add_connection(&mut self, connection: &Connection) {
        let statistics = connection.stats();
        self.wire_sent_bytes += statistics.udp_tx.bytes + statistics.udp_tx.datagrams * DATAGRAM_OVERHEAD_BYTES;
        self.wire_received_bytes += statistics.udp_rx.bytes + statistics.udp_rx.datagrams * DATAGRAM_OVERHEAD_BYTES;
        self.sent_packet_count += statistics.udp_tx.datagrams;
        self.lost_packet_count += statistics.lost_packets;
    }
}
