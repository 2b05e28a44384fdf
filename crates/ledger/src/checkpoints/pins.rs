//! The outcome of a pin whose checkpoint is not yet on two disks of every stage.
//!
//! A replica that cannot write the checkpoint holds it only in memory once the run has advanced, so a restart loses it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Cancellation, Checkpoint, CheckpointKind, CheckpointState};
use crate::admission::Proposal;
use crate::version::Position;
use crate::{Ledger, MemberId};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct PendingPin {
    /// Empty if the checkpoint was pinned before 0.4.0.
    proposal_ids: BTreeSet<[u8; 16]>,
    /// The replicas that have the version neither in memory nor on disk.
    lacking_members: BTreeSet<MemberId>,
    /// Whether the checkpoint was periodic and incomplete when it was pinned.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    was_periodic: bool,
}

impl CheckpointState {
    /// Whether the completion of `checkpoint` counts toward the expiry of earlier ones. A pin does not change that, because
    /// replicas may have written the checkpoint into the space of the one that it replaces.
    pub(super) fn counts_as_periodic(&self, checkpoint: &Checkpoint) -> bool {
        checkpoint.kind == CheckpointKind::Periodic
            || self.pending_pins.get(&checkpoint.saved.position).is_some_and(|pin| pin.was_periodic)
    }
}

impl Ledger {
    /// The pinned checkpoints that have not had two holders in every stage since they were pinned.
    pub fn list_pending_pins(&self) -> impl Iterator<Item = &Checkpoint> {
        self.checkpoints.retained.iter().filter(|checkpoint| {
            checkpoint.kind == CheckpointKind::Pinned
                && (!checkpoint.is_complete || self.checkpoints.pending_pins.contains_key(&checkpoint.saved.position))
        })
    }

    /// Whether a report of `member_id` that it lacks the pending pin at `position` would change the ledger.
    pub(super) fn awaits_pin_loss_report(&self, position: Position, member_id: MemberId) -> bool {
        let is_reported = |pin: &PendingPin| pin.lacking_members.contains(&member_id);
        self.is_quorum_replica(member_id)
            && self.get_saved_position() != Some(position)
            && self.list_pending_pins().any(|checkpoint| checkpoint.saved.position == position)
            && !self.checkpoints.pending_pins.get(&position).is_some_and(is_reported)
    }

    pub(super) fn awaits_pin(&self, proposal: &Proposal) -> bool {
        let state = &self.checkpoints;
        // An earlier protocol version records no ID, so the last pinned checkpoint stands for every proposal.
        let is_unattributed = |checkpoint: &Checkpoint| {
            let pin = state.pending_pins.get(&checkpoint.saved.position);
            !checkpoint.is_complete && pin.is_none_or(|pin| pin.proposal_ids.is_empty())
        };
        state.pending_pins.values().any(|pin| pin.proposal_ids.contains(&proposal.terms.id))
            || state.retained.iter().rfind(|other| other.kind == CheckpointKind::Pinned).is_some_and(is_unattributed)
    }

    pub(super) fn record_pin(&mut self, position: Position, proposal: &Proposal, was_periodic: bool) {
        let pin = self.checkpoints.pending_pins.entry(position).or_default();
        pin.proposal_ids.insert(proposal.terms.id);
        pin.was_periodic |= was_periodic;
    }

    pub(super) fn record_lost_pin(&mut self, position: Position, member_id: MemberId) {
        if self.awaits_pin_loss_report(position, member_id) {
            self.checkpoints.pending_pins.entry(position).or_default().lacking_members.insert(member_id);
        }
    }

    /// Ends each pending pin that every stage holds, that the founders have released, or that a stage has lost.
    pub(super) fn settle_pins(&mut self) {
        for (position, pin) in std::mem::take(&mut self.checkpoints.pending_pins) {
            let checkpoint = self.checkpoints.find_checkpoint(position);
            if checkpoint.is_some_and(|checkpoint| self.find_min_holder_count(checkpoint).0 >= 2) {
                continue;
            }
            let pinned = checkpoint.filter(|checkpoint| checkpoint.kind == CheckpointKind::Pinned);
            let lost_stage_index = pinned.and_then(|checkpoint| {
                (0..self.get_stage_count()).find(|&stage_index| {
                    self.get_checkpoint_holders(checkpoint, stage_index).next().is_none()
                        && self.get_quorum_replicas(stage_index).all(|id| pin.lacking_members.contains(&id))
                })
            });
            if pinned.is_some() && lost_stage_index.is_none() {
                self.checkpoints.pending_pins.insert(position, pin);
                continue;
            }
            let state = &mut self.checkpoints;
            let cancellation = Cancellation::from_pin(position.step, lost_stage_index);
            state.cancelled_proposals.extend(pin.proposal_ids.into_iter().map(|id| (id, cancellation)));
            // A checkpoint that was complete before may have a backup, and an earlier pin may have been committed.
            state.retained.retain(|checkpoint| {
                checkpoint.saved.position != position || checkpoint.is_complete || lost_stage_index.is_none()
            });
        }
    }
}
