//! Sends a claim with its tensors in parts, and reassembles it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shapeshift_model::Sketch;

use super::claim::Claim;
use crate::context::Context;
use crate::encoding::{decode_known_fields, encode_versioned};
use crate::identity::Signature;
use crate::ledger::MemberId;
use crate::message::VerificationMessage;

const PART_BYTES: usize = 128 << 10;
/// Exceeds one part of a weight gradient with its signature.
const MAX_GRADIENT_PART_BYTES: usize = 1 << 20;
/// Incomplete evidence is dropped after this long without a part.
const PART_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Serialize, Deserialize)]
pub(super) struct Evidence {
    pub claim: Claim,
    /// The producer's signature of `claim`.
    pub signature: Signature,
    /// Present if the sender disputes `claim`: the sketch of the result that it has computed instead.
    pub accuser_sketch: Option<Sketch>,
}

impl Evidence {
    pub fn send_parts(&self, context: &mut Context, recipients: &[MemberId], is_urgent: bool) {
        let encoded = Bytes::from(encode_versioned(self));
        let byte_count = encoded.len();
        for &recipient in recipients {
            for offset in (0..byte_count).step_by(PART_BYTES) {
                let bytes = encoded.slice(offset..byte_count.min(offset + PART_BYTES));
                context.send(recipient, VerificationMessage::Evidence { offset, byte_count, is_urgent, bytes }.into());
            }
        }
    }
}

/// Parts arrive in order for one sender and urgency. Evidence that has lost a part is dropped.
#[derive(Default)]
pub(super) struct EvidenceAssembler {
    buffers: BTreeMap<(MemberId, bool), (Instant, Vec<u8>)>,
}

impl EvidenceAssembler {
    /// Returns the evidence that `part` completes.
    pub fn add_part(
        &mut self,
        context: &mut Context,
        stream: (MemberId, bool),
        (offset, byte_count): (usize, usize),
        part: &[u8],
    ) -> Option<Evidence> {
        let config = context.ledger.get_config();
        let max_byte_count = 3 * config.get_max_tensor_bytes()
            + config.get_microbatch_count() as usize * Sketch::MAX_BYTE_COUNT
            + (context.ledger.replicas[context.stage_index].len() + 1) * MAX_GRADIENT_PART_BYTES;
        let mut buffer =
            self.buffers.remove(&stream).filter(|_| offset > 0).map_or_else(Vec::new, |(_, buffer)| buffer);
        if buffer.len() != offset || byte_count > max_byte_count {
            return None;
        }
        buffer.extend_from_slice(part);
        if buffer.len() < byte_count {
            self.buffers.insert(stream, (context.now, buffer));
            return None;
        }
        decode_known_fields(&buffer).map_err(|error| context.reject_message(stream.0, error)).ok()
    }

    pub fn drop_expired(&mut self, now: Instant) {
        self.buffers.retain(|_, (time, _)| now - *time < PART_TIMEOUT);
    }
}
