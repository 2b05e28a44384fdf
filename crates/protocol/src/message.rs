//! Messages between nodes. The transport authenticates the sender and binds each connection to one run and
//! one `PROTOCOL_VERSION`.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::control::ControlMessage;
use crate::encoding::DecodeError;
use crate::io::Priority;
use crate::ledger::FeedMessage;
use crate::replica::{SeedMessage, StepMessage, TransferMessage};

/// Nodes with different protocol versions do not connect.
pub const PROTOCOL_VERSION: u32 = 1;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Control(ControlMessage),
    Feed(FeedMessage),
    Step(StepMessage),
    Seed(SeedMessage),
    Transfer(TransferMessage),
}

impl Message {
    pub fn encode(&self) -> Bytes {
        let byte_count = postcard::experimental::serialized_size(self).expect("messages are serializable");
        postcard::to_extend(self, Vec::with_capacity(byte_count)).expect("messages are serializable").into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        Ok(postcard::from_bytes(bytes)?)
    }

    pub fn get_priority(&self) -> Priority {
        match self {
            Self::Step(message) if message.get_payload().is_some() => Priority::Tensor,
            Self::Transfer(TransferMessage::Chunk { .. }) => Priority::Bulk,
            Self::Feed(FeedMessage::Snapshot(_)) => Priority::Serving,
            _ => Priority::Control,
        }
    }
}
