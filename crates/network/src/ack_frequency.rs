//! Asks peers for fewer acknowledgements, which otherwise are up to a third of all packets.
//!
//! noq 1.7 writes an ACK_FREQUENCY frame without checking the space, and panics if it retransmits the frame in the second
//! datagram of a batch that starts with a small loss probe. A connection sends that frame once. Until it is acknowledged,
//! the congestion window is too small to reach the datagram count at which batching starts (journal/packet-cost.md).

use std::{
    io,
    num::NonZeroUsize,
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use noq::{AckFrequencyConfig, UdpSender, udp::Transmit};

/// A peer acknowledges after this many packets, or `MAX_ACK_DELAY` after the first of them.
const ACK_PACKET_COUNT: u32 = 12;
const MAX_ACK_DELAY: Duration = Duration::from_millis(12);
pub(crate) const STARTUP_WINDOW_BYTES: u64 = 64 * MIN_FULL_DATAGRAM_BYTES as u64;
/// The startup window, the handshake, and two loss probes a second until the idle timeout.
const UNBATCHED_DATAGRAM_COUNT: usize = 256;
/// Shorter datagrams are not counted, because no window limits acknowledgements.
pub(crate) const MIN_FULL_DATAGRAM_BYTES: usize = 1200;

pub(crate) fn build_ack_frequency_config() -> AckFrequencyConfig {
    let mut config = AckFrequencyConfig::default();
    config.ack_eliciting_threshold((ACK_PACKET_COUNT - 1).into()).max_ack_delay(Some(MAX_ACK_DELAY));
    config
}

/// The sender of one connection.
#[derive(Debug)]
struct DelayedBatchSender {
    sender: Pin<Box<dyn UdpSender>>,
    remaining_datagram_count: usize,
}

pub(crate) fn delay_batching(sender: impl UdpSender) -> Pin<Box<dyn UdpSender>> {
    Box::pin(DelayedBatchSender { sender: Box::pin(sender), remaining_datagram_count: UNBATCHED_DATAGRAM_COUNT })
}

impl UdpSender for DelayedBatchSender {
    fn poll_send(mut self: Pin<&mut Self>, transmit: &Transmit, context: &mut Context) -> Poll<io::Result<()>> {
        let result = ready!(self.sender.as_mut().poll_send(transmit, context));
        if transmit.contents.len() >= MIN_FULL_DATAGRAM_BYTES {
            self.remaining_datagram_count = self.remaining_datagram_count.saturating_sub(1);
        }
        Poll::Ready(result)
    }

    fn max_transmit_segments(&self) -> NonZeroUsize {
        if self.remaining_datagram_count > 0 { NonZeroUsize::MIN } else { self.sender.max_transmit_segments() }
    }
}
