//! Extending the chain, and halting on a certified fork.

use std::collections::BTreeMap;

use super::Engine;
use crate::command_pool::CommandPool;
use crate::{Application, ChainTip, Committee, Digest, Error, Message, Misbehavior, Segment, Time};

/// The number of heights for which a conflicting certificate is detected.
const HISTORY_LENGTH: usize = 4096;
/// After this much block time, a conflicting certificate counts only if it needs more present validators than may be faulty.
const DEPARTED_VALIDATOR_TRUST_MS: u64 = 600_000;

/// A recent height.
pub(super) struct CommittedBlock {
    pub digest: Digest,
    pub unix_time_ms: u64,
    /// The committee that has decided the block.
    pub committee: Committee,
}

pub(super) fn create_history(tip: &ChainTip) -> BTreeMap<u64, CommittedBlock> {
    let create_block =
        |(committee, _)| CommittedBlock { digest: tip.digest, unix_time_ms: tip.unix_time_ms, committee };
    BTreeMap::from_iter(tip.last_commit.clone().map(|commit| (tip.height, create_block(commit))))
}

impl<A: Application> Engine<A> {
    /// Continues after a later, verified `tip`, to whose state the caller has brought the application.
    pub fn skip_to_tip(&mut self, tip: ChainTip, now: Time) {
        if tip.height > self.tip.height && self.halted_height.is_none() {
            (self.now, self.history, self.tip) = (now, create_history(&tip), tip);
            self.handle_new_tip(false);
            self.advance_state();
        }
    }

    pub(super) fn handle_segment(&mut self, mut segment: Segment) -> Result<(), Error> {
        self.check_not_halted()?;
        let last_height = segment.certificate.subject.height;
        let first_height = segment.blocks.first().ok_or(Error::InvalidSegment { height: last_height })?.header.height;
        let conflict = self.find_conflict(&segment);
        if first_height > self.tip.height + 1 || (conflict.is_none() && last_height <= self.tip.height) {
            return Ok(());
        }
        if let Some((height, local_digest)) = conflict {
            // Only the committee of the contradicted height counts, so former validators cannot contest later heights.
            let contested = self.history.get(&height.max(first_height));
            let committee = contested.map_or(&self.tip.committee, |block| &block.committee);
            segment.verify_blocks(self.tip.chain_id, committee, &*self.signer)?;
            let signers = segment.certificate.list_voters(committee);
            let present_count = signers.filter(|signer| self.tip.committee.find_index(*signer).is_some()).count();
            if contested.is_some_and(|block| {
                self.tip.unix_time_ms.saturating_sub(block.unix_time_ms) > DEPARTED_VALIDATOR_TRUST_MS
            }) && present_count <= self.tip.committee.get_fault_tolerance()
            {
                return Ok(());
            }
            self.halted_height = Some(height);
            self.state = None;
            (self.pool, self.collection) = (CommandPool::default(), None);
            self.broadcast_message(Message::Segment(segment.to_redacted()));
            self.outputs.misbehavior.push(Misbehavior::ConflictingCertificates {
                height,
                local_digest,
                remote: segment,
            });
            return Ok(());
        }
        segment.blocks.retain(|block| block.header.height > self.tip.height);
        let parent = segment.blocks.first().map(|block| (block.header.height - 1, block.header.parent_digest));
        if parent != Some((self.tip.height, self.tip.digest)) {
            return Err(Error::InvalidSegment { height: self.tip.height });
        }
        if let Some(block) = segment.blocks.iter().find(|it| it.is_redacted() && self.application.has_private_state()) {
            return Err(Error::RedactedBlock { height: block.header.height });
        }
        segment.verify_blocks(self.tip.chain_id, &self.tip.committee, &*self.signer)?;
        self.commit_segment(segment);
        Ok(())
    }

    /// Returns the first height at which `segment` names another block than the local one, and the local digest.
    fn find_conflict(&self, segment: &Segment) -> Option<(u64, Digest)> {
        let first = &segment.blocks.first()?.header;
        let parent = first.height.checked_sub(1).map(|height| (height, first.parent_digest));
        let overlap = segment.blocks.iter().take_while(|block| block.header.height <= self.tip.height);
        let mut digests =
            parent.into_iter().chain(overlap.map(|block| (block.header.height, block.header.compute_digest())));
        digests.find_map(|(height, digest)| Some((height, self.find_conflicting_digest(height, digest)?)))
    }

    pub(super) fn find_conflicting_digest(&self, height: u64, digest: Digest) -> Option<Digest> {
        self.history.get(&height).map(|block| block.digest).filter(|local_digest| *local_digest != digest)
    }

    pub(super) fn commit_segment(&mut self, segment: Segment) {
        for block in &segment.blocks {
            self.application.apply_block(block);
            self.pool.remove_committed(&block.commands);
            let (digest, unix_time_ms) = (block.header.compute_digest(), block.header.unix_time_ms);
            let committee = self.tip.committee.clone();
            self.history.insert(block.header.height, CommittedBlock { digest, unix_time_ms, committee });
            if self.history.len() > HISTORY_LENGTH {
                self.history.pop_first();
            }
            // After a crash, the previous committee may be unavailable to certify this block again.
            self.outputs.requires_sync |= block.header.next_committee.is_some();
            if block.header.proposers.anchor != self.tip.proposers.anchor {
                self.proposer_changed_at = self.now.monotonic;
            }
        }
        self.tip.apply_segment(&segment);
        let has_commands = segment.blocks.iter().any(|block| !block.commands.is_empty());
        self.outputs.segments.push(segment);
        self.handle_new_tip(has_commands);
    }

    fn handle_new_tip(&mut self, has_commands: bool) {
        self.adapt_timeouts(has_commands);
        self.repeat_outdated_catch_up();
        // A node that has just received the role does not pass it on to the successor that it had prepared.
        let keeps_role = self.tip.proposers.first == self.node_id && self.tip.proposers.since_height < self.tip.height;
        self.successor.take_if(|it| !keeps_role || self.tip.committee.find_index(*it).is_none());
        (self.committed_at, self.own_submissions) = (self.now.monotonic, self.successor.map(|_| Vec::new()));
        self.outputs.rejected_commands.extend(self.pool.remove_invalid(&self.application));
        self.start_height();
        self.broadcast_overdue_vote();
    }
}
