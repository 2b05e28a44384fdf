//! Which members count toward a stage's quorums.
//!
//! Open identities cost nothing, so they compute but decide nothing: they are in neither the numerator nor the
//! denominator of any majority, and never lead a stage.
//!
//! An operator counts once, through its *voting machine*. If any of its machines could answer for it, two majorities
//! would no longer share a disk. The vote therefore moves only with a change of the replica set.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::{Ledger, MemberId};
use crate::admission::get_majority_size;

/// See [`Ledger::is_nearly_formed`].
const REPLICAS_PER_TOLERATED_ABSENCE: usize = 8;

/// The number of durable copies that a save needs: a majority of `replica_count`, and at least two.
pub fn get_quorum_size(replica_count: usize) -> usize {
    get_majority_size(replica_count).max(2)
}

impl Ledger {
    /// Whether open members are excluded from quorums and bounded in number.
    pub fn restricts_open_members(&self) -> bool {
        !self.get_config().placement.disable_defenses
    }

    /// Whether `member_id` may lead its stage, and counts toward its quorums while it is a voting machine.
    pub fn is_quorum_member(&self, member_id: MemberId) -> bool {
        self.admission.is_vetted(member_id)
            || self.admission.provisional_members.contains(&member_id)
            || !self.restricts_open_members()
    }

    /// Counts the operators for which one of `member_ids` votes, or could vote as their first replica.
    pub fn count_quorum_members<'a>(&self, member_ids: impl IntoIterator<Item = &'a MemberId>) -> usize {
        let member_ids = member_ids.into_iter().copied().filter(|member_id| self.has_vote(*member_id));
        BTreeSet::from_iter(member_ids.map(|member_id| self.get_operator(member_id))).len()
    }

    fn has_vote(&self, member_id: MemberId) -> bool {
        self.is_quorum_member(member_id) && !self.admission.secondary_replicas.contains(&member_id)
    }

    /// Whether `member_id` is vetted and has access to its stage. Votes decide quorums, but any such member is a source
    /// of what it holds, also as a learner or a secondary machine.
    pub fn is_active_quorum_member(&self, member_id: MemberId) -> bool {
        self.admission.is_active(member_id) && self.is_quorum_member(member_id)
    }

    /// Whether a complete checkpoint may be on the disk of `member_id`. The ledger records only active members' files.
    pub fn may_hold_complete_checkpoint(&self, member_id: MemberId) -> bool {
        let Some(stage_index) = self.get_member_stage(member_id) else { return false };
        let is_unrecorded = self.is_quorum_member(member_id) && !self.admission.is_active(member_id);
        self.checkpoints.retained.iter().any(|checkpoint| {
            checkpoint.is_complete
                && (is_unrecorded || checkpoint.saved.stages[stage_index].holders.contains(&member_id))
        })
    }

    /// Returns one of `replicas` for each operator: its present voting machine, or else its oldest available one. A
    /// vetted machine precedes an open one, which has no vote.
    pub fn select_voting_machines(&self, replicas: &BTreeSet<MemberId>) -> BTreeSet<MemberId> {
        if !replicas.iter().any(|member_id| self.admission.is_delegated(*member_id)) {
            return replicas.clone();
        }
        let mut replicas = Vec::from_iter(replicas.iter().copied());

        replicas.sort_by_cached_key(|id| {
            (self.is_quorum_replica(*id), self.is_quorum_member(*id), self.is_available(*id), Reverse(*id))
        });
        BTreeMap::from_iter(replicas.into_iter().map(|id| (self.get_operator(id), id))).into_values().collect()
    }

    /// Returns how many votes `member_ids` would have if `replicas` were their stage's set, and the size of its majority.
    pub fn count_votes(&self, member_ids: &BTreeSet<MemberId>, replicas: &BTreeSet<MemberId>) -> (usize, usize) {
        let mut voting_machines = self.select_voting_machines(replicas);
        voting_machines.retain(|member_id| self.is_quorum_member(*member_id));
        (voting_machines.intersection(member_ids).count(), get_majority_size(voting_machines.len()))
    }

    /// Sets a stage's replicas and their voting machines, and returns the previous replicas.
    pub(crate) fn replace_replicas(&mut self, stage_index: usize, replicas: BTreeSet<MemberId>) -> BTreeSet<MemberId> {
        let secondary_replicas = &replicas - &self.select_voting_machines(&replicas);
        self.admission.secondary_replicas.retain(|member_id| !self.replicas[stage_index].contains(member_id));
        self.admission.secondary_replicas.extend(secondary_replicas);
        self.eviction_notices.retain(|id, _| replicas.contains(id) || !self.replicas[stage_index].contains(id));
        std::mem::replace(&mut self.replicas[stage_index], replicas)
    }

    /// The voting machines of stage 0, of which one is the coordinator.
    pub fn get_voter_ids(&self) -> impl Iterator<Item = MemberId> + Clone + '_ {
        self.replicas[0].difference(&self.admission.secondary_replicas).copied()
    }

    pub fn is_consensus_member(&self, member_id: MemberId) -> bool {
        self.replicas[0].contains(&member_id) && !self.admission.secondary_replicas.contains(&member_id)
    }

    /// The replicas over which the majorities of `stage_index` are counted.
    pub fn get_quorum_replicas(&self, stage_index: usize) -> impl Iterator<Item = MemberId> + Clone + '_ {
        self.replicas[stage_index].iter().copied().filter(|member_id| self.has_vote(*member_id))
    }

    pub fn is_quorum_replica(&self, member_id: MemberId) -> bool {
        self.is_replica(member_id) && self.has_vote(member_id)
    }

    pub fn get_quorum_size(&self, stage_index: usize) -> usize {
        get_quorum_size(self.get_quorum_replicas(stage_index).count())
    }

    pub fn count_available_quorum_replicas(&self, stage_index: usize) -> usize {
        self.get_quorum_replicas(stage_index).filter(|member_id| self.is_live(*member_id)).count()
    }

    pub fn has_available_quorum(&self, stage_index: usize) -> bool {
        self.count_available_quorum_replicas(stage_index) >= self.get_quorum_size(stage_index)
    }

    /// Whether every stage has the replicas that the run needs to start.
    pub fn is_formed(&self) -> bool {
        (0..self.get_stage_count())
            .all(|index| self.count_available_quorum_replicas(index) >= self.get_start_size(index))
    }

    /// Whether every stage has been assigned the members that the run needs to start, and nearly all are available.
    /// Among thousands of volunteers, some have always just left.
    pub fn is_nearly_formed(&self) -> bool {
        let has_replicas = |index| {
            let size = self.get_start_size(index);
            self.count_available_quorum_replicas(index) >= size - size / REPLICAS_PER_TOLERATED_ABSENCE
                && self.has_available_quorum(index)
        };
        (0..self.get_stage_count()).all(has_replicas)
            && self.get_assigned_sizes().into_iter().enumerate().all(|(index, size)| size >= self.get_start_size(index))
    }

    /// Stops counting the provisional members of each stage whose vetted replicas suffice. It runs after every entry.
    pub(super) fn expire_provisional_members(&mut self) {
        let mut members = std::mem::take(&mut self.admission.provisional_members);
        let mut stages: BTreeSet<_> = members.iter().filter_map(|id| self.get_member_stage(*id)).collect();
        stages.retain(|&stage_index| {
            let vetted = self.replicas[stage_index].iter().filter(|member_id| self.admission.is_vetted(**member_id));
            let minimum_size = self.get_config().placement.get_minimum_size(stage_index);
            let required_count = get_quorum_size(vetted.clone().count()).max(minimum_size);
            self.saved.is_none() || vetted.filter(|member_id| self.is_available(**member_id)).count() < required_count
        });
        members.retain(|member_id| self.get_member_stage(*member_id).is_some_and(|index| stages.contains(&index)));
        self.admission.provisional_members = members;
    }

    /// Whether `member_id` may be the coordinator or relay to it: it votes in stage 0, and is not removed.
    pub fn is_voter(&self, member_id: MemberId) -> bool {
        self.is_consensus_member(member_id) && !self.admission.is_removed(member_id)
    }
}
