//! Message types shared by the sending and receiving sides.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::receive_buffer::Reservation;

/// A peer's Ed25519 public key.
pub type PeerId = [u8; 32];

/// The largest message that is sent or accepted, unless [`crate::Network::set_max_tensor_bytes`] applies.
pub const MAX_MESSAGE_BYTES: usize = 32 << 20;

/// The traffic class of a message. Earlier variants are sent first, across all peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Priority {
    /// Heartbeats, consensus and ledger entries.
    Control,
    /// Inference traffic.
    Serving,
    /// Activations and gradients. They keep half of an uplink that inference would saturate.
    Tensor,
    /// State transfer. It keeps a reserved share of a saturated uplink.
    Bulk,
}

impl Priority {
    /// Every priority, in the order that indexes the per-priority arrays of [`crate::Traffic`].
    pub const ALL: [Self; 4] = [Self::Control, Self::Serving, Self::Tensor, Self::Bulk];
}

/// When a message is sent, relative to the others of its priority for all peers.
#[derive(Clone, Copy, Debug, Default)]
pub struct SendOrder {
    /// A message overtakes those of a higher rank.
    pub rank: u64,
    /// Whether the message precedes all later ones of its rank. Otherwise large messages to different peers alternate by
    /// slices, which suits an exchange among many peers but delays each message until about the end of the others.
    pub is_sequential: bool,
}

/// A message from an authenticated peer.
#[derive(Debug)]
pub struct Incoming {
    /// The sender.
    pub peer: PeerId,
    /// The priority that the sender chose.
    pub priority: Priority,
    /// The payload.
    pub bytes: Bytes,
    /// Counts a large message against the receive budget until the caller has taken it from the channel.
    pub(crate) _reservation: Reservation,
}
