//! The validators, which order the ledger, and their ratifications (`docs/design/consensus.md`).

mod anchor;
mod changes;
mod ratification;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

pub use shapeshift_bft::Committee;
use shapeshift_bft::{MAX_VALIDATOR_COUNT, NodeId, Stage};

pub use self::anchor::CommitteeAnchor;
pub use self::ratification::Ratifications;
use crate::identity::PublicKey;
use crate::{Ledger, MemberId, get_quorum_size};

/// The operators of this many stages validate. Four stages tolerate three faulty validators at any width.
pub const VALIDATOR_STAGE_COUNT: usize = 4;

/// Returns the identities of the validators of `committee`.
pub fn list_keys(committee: &Committee) -> impl Iterator<Item = PublicKey> + Clone + '_ {
    committee.get_validators().iter().map(|validator| PublicKey(validator.0))
}

impl Ledger {
    /// While a run forms, its later stages may lack a quorum, so stage 0 orders the ledger alone.
    fn count_validator_stages(&self) -> usize {
        // A restart skips epochs. Release 0.5.0 took that for the start of the run, and so does the replay of its entries.
        let first_epoch = if self.saved.is_some() || self.awaits_upgrade() { 0 } else { self.generation_epoch };
        if self.next_epoch == first_epoch || self.has_raft_rules() {
            1
        } else {
            self.get_stage_count().min(VALIDATOR_STAGE_COUNT)
        }
    }

    /// Omits the replicas without access, such as removed ones and those that a restart has found lost.
    fn list_stage_validators(&self, stage_index: usize) -> impl Iterator<Item = MemberId> + Clone + '_ {
        let replicas = self.get_quorum_replicas(stage_index).filter(|member_id| self.admission.is_active(*member_id));
        // The replay of an earlier release's entries follows that release's voters.
        let (replica_count, released_count) =
            if self.has_raft_rules() { (0, usize::MAX) } else { (MAX_VALIDATOR_COUNT / VALIDATOR_STAGE_COUNT, 0) };
        let released = list_keys(self.ratifications.get_committee()).filter_map(|key| self.find_member_id(&key));
        replicas.take(replica_count).chain(released.take(released_count))
    }

    pub fn list_validators(&self) -> impl Iterator<Item = MemberId> + Clone + '_ {
        (0..self.count_validator_stages()).flat_map(|stage_index| self.list_stage_validators(stage_index))
    }

    pub fn is_validator(&self, member_id: MemberId) -> bool {
        let stage_index = self.get_member_stage(member_id).filter(|index| *index < self.count_validator_stages());
        stage_index.is_some_and(|stage_index| self.list_stage_validators(stage_index).any(|id| id == member_id))
    }

    /// Returns the committee that this state requires. A save quorum of each of its stages is a quorum of it.
    pub fn get_committee(&self) -> Committee {
        self.predict_committee_without(&BTreeSet::new())
    }

    fn list_node_ids(&self, member_ids: impl Iterator<Item = MemberId>) -> Vec<NodeId> {
        member_ids.map(|member_id| NodeId(self.members[&member_id].public_key.0)).collect()
    }

    fn create_stage(&self, stage_index: usize, excluded_ids: &BTreeSet<MemberId>) -> Stage {
        let validators =
            self.list_node_ids(self.list_stage_validators(stage_index).filter(|id| !excluded_ids.contains(id)));
        Stage { save_quorum: self.get_quorum_size(stage_index).min(validators.len()), validators }
    }

    /// Returns `None` if the stages have no validator.
    fn create_committee(&self, create_stage: impl Fn(usize) -> Stage) -> Option<Committee> {
        let stages = Vec::from_iter((0..self.count_validator_stages()).map(create_stage));
        let committee = match &stages[..] {
            // A first voter that has lost its disk must not form a second run with one that has never started.
            [Stage { validators, .. }] if self.index == 0 => Committee::new(validators.clone(), validators.len()),
            _ => Committee::from_stages(&stages),
        };
        committee.ok()
    }

    /// Returns the number of validators that satisfy `is_counted`, and the size of a quorum.
    pub fn count_validator_votes(&self, is_counted: impl Fn(MemberId) -> bool) -> (usize, usize) {
        (self.list_validators().filter(|member_id| is_counted(*member_id)).count(), self.get_committee().get_quorum())
    }

    /// Returns the committee that the removal of `targets` leaves.
    pub fn predict_committee_without(&self, targets: &BTreeSet<MemberId>) -> Committee {
        self.create_committee(|stage_index| self.create_stage(stage_index, targets))
            .unwrap_or_else(|| self.ratifications.get_committee().clone())
    }

    /// Returns the committee that follows if `replica_sets` replace the sets of their stages.
    pub fn predict_committee(&self, replica_sets: &BTreeMap<usize, &BTreeSet<MemberId>>) -> Option<Committee> {
        self.create_committee(|stage_index| {
            let Some(replicas) = replica_sets.get(&stage_index) else {
                return self.create_stage(stage_index, &BTreeSet::new());
            };
            let members = self.select_voting_machines(replicas).into_iter();
            let members = members.filter(|member_id| self.is_active_quorum_member(*member_id));
            let validators = self.list_node_ids(members.take(MAX_VALIDATOR_COUNT / VALIDATOR_STAGE_COUNT));
            Stage { save_quorum: get_quorum_size(validators.len()).min(validators.len()), validators }
        })
    }

    /// Whether no later entry is committed, or ever will be once the members that satisfy `has_answered` have stopped.
    /// The caller includes the entry that they may have precommitted.
    /// The silent validators and `f` faulty ones must not be a quorum, which holds exactly if a quorum has answered.
    pub fn rules_out_later_entries(&self, has_answered: impl Fn(MemberId) -> bool) -> bool {
        // Releases up to 0.4.0 confirmed an entry on more than half of some stage, which every half intersects. More
        // than half of one stage also intersects the members of any other upgrade.
        if self.has_raft_rules() {
            let compare_with_half = |stage_index| {
                let replicas = self.get_quorum_replicas(stage_index).filter(|id| self.admission.is_active(*id));
                (2 * replicas.clone().filter(|id| has_answered(*id)).count()).cmp(&replicas.count())
            };
            let orderings = Vec::from_iter((0..self.get_stage_count()).map(compare_with_half));
            return orderings.iter().all(|it| it.is_ge()) && orderings.iter().any(|it| it.is_gt());
        }
        let (answer_count, quorum) = self.count_validator_votes(has_answered);
        answer_count >= quorum
    }
}
