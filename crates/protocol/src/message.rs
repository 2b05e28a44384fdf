//! Messages between nodes. The transport authenticates the sender and binds each connection to one run and
//! one `PROTOCOL_VERSION`.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::admission::{AdmissionMessage, Audience};
use crate::control::ControlMessage;
use crate::encoding::DecodeError;
use crate::io::Priority;
use crate::ledger::{FeedMessage, Ledger};
use crate::replica::{SeedMessage, StepBody, StepMessage, TensorKind, TransferMessage};
use crate::serving::ServingMessage;

/// Nodes with different protocol versions do not connect.
pub const PROTOCOL_VERSION: u32 = 1;
const CONTROL_VARIANT_INDEX: u32 = 0;
const TRANSFER_VARIANT_INDEX: u32 = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Control(ControlMessage),
    Feed(FeedMessage),
    Step(StepMessage),
    Seed(SeedMessage),
    Transfer(TransferMessage),
    Admission(AdmissionMessage),
    Serving(ServingMessage),
}

impl Message {
    pub fn encode(&self) -> Bytes {
        let byte_count = postcard::experimental::serialized_size(self).expect("messages are serializable");
        postcard::to_extend(self, Vec::with_capacity(byte_count)).expect("messages are serializable").into()
    }

    /// Refuses an oversized message before it allocates. Decoded lists can be far larger than their encoding, so the
    /// variants that carry no tensor or ledger have a lower limit than the transport's.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let max_byte_count = match postcard::from_bytes::<u32>(bytes)? {
            CONTROL_VARIANT_INDEX => 2 << 20,
            TRANSFER_VARIANT_INDEX => 8 << 20,
            _ => usize::MAX,
        };
        DecodeError::check_size(bytes, max_byte_count)?;
        Ok(postcard::from_bytes(bytes)?)
    }

    pub fn get_priority(&self) -> Priority {
        match self {
            Self::Step(message) if message.get_payload().is_some() => Priority::Tensor,
            Self::Transfer(TransferMessage::Chunk { .. }) => Priority::Bulk,
            Self::Feed(FeedMessage::Snapshot(_)) => Priority::Serving,
            Self::Admission(message) => message.get_priority(),
            Self::Serving(ServingMessage::Receipt { .. }) => Priority::Control,
            Self::Serving(_) => Priority::Serving,
            _ => Priority::Control,
        }
    }

    /// The stages that may receive this message, or `None` if it contains nothing derived from weights or seeds.
    pub(crate) fn get_audience(&self, ledger: &Ledger) -> Option<Audience> {
        match self {
            Self::Step(message) => match message.body {
                StepBody::Tensor { kind: TensorKind::Activation, .. } => Some(Audience::NextStage),
                StepBody::Tensor { kind: TensorKind::Gradient, .. } => Some(Audience::PreviousStage),
                StepBody::Tensor { kind: TensorKind::Targets, .. } => Some(Audience::LastStage),
                _ => message.get_payload().map(|_| Audience::OwnStage),
            },
            Self::Seed(SeedMessage::Seed { .. }) if ledger.saved.is_none() => Some(Audience::OwnStage),
            Self::Seed(SeedMessage::Seed { boundary_index, .. }) => Some(Audience::Boundary(*boundary_index)),
            Self::Transfer(_) => Some(Audience::OwnStage),
            Self::Serving(ServingMessage::Batch(_)) => Some(Audience::NextStage),
            Self::Serving(ServingMessage::Targets { .. }) => Some(Audience::LastStage),
            Self::Serving(ServingMessage::Results { .. }) => Some(Audience::FirstStage),
            Self::Serving(_) => None,
            Self::Control(_) | Self::Feed(_) | Self::Admission(_) | Self::Seed(SeedMessage::Request { .. }) => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::Command;
    use crate::version::{Digest, Position, Version};

    #[test]
    fn refuse_oversized_lists() {
        let version = Version { position: Position { step: 0, epoch: 0 }, digest: Digest([0; 32]) };
        for message in [
            Message::Control(ControlMessage::Proposals(vec![Command::Abort { attempt: u64::MAX }; 200_000])),
            Message::Transfer(TransferMessage::Snapshot { version, chunk_digests: vec![version.digest; 1 << 18] }),
        ] {
            assert!(matches!(Message::decode(&message.encode()), Err(DecodeError::Oversized { .. })));
        }
    }
}
