//! Which members count toward a stage's quorums.
//!
//! Open identities cost nothing, so they compute but decide nothing: they are in neither the numerator nor the
//! denominator of any majority, and never lead a stage.

use std::collections::BTreeSet;

use super::{Ledger, MemberId};
use crate::feature::Feature;

/// The number of durable copies that a save needs: a majority of `replica_count`, and at least two.
pub fn get_quorum_size(replica_count: usize) -> usize {
    (replica_count / 2 + 1).max(2)
}

impl Ledger {
    /// Whether open members are excluded from quorums and bounded in number.
    pub(crate) fn restricts_open_members(&self) -> bool {
        self.is_active(Feature::VettedQuorums) && !self.get_config().placement.disable_defenses
    }

    /// Whether `member_id` may lead its stage, and counts toward its quorums once it is a replica.
    pub fn is_quorum_member(&self, member_id: MemberId) -> bool {
        self.admission.is_vetted(member_id)
            || self.admission.provisional_members.contains(&member_id)
            || !self.restricts_open_members()
    }

    pub fn count_quorum_members<'a>(&self, member_ids: impl IntoIterator<Item = &'a MemberId>) -> usize {
        member_ids.into_iter().filter(|member_id| self.is_quorum_member(**member_id)).count()
    }

    /// The replicas over which the majorities of `stage_index` are counted.
    pub fn get_quorum_replicas(&self, stage_index: usize) -> impl Iterator<Item = MemberId> + Clone + '_ {
        self.replicas[stage_index].iter().copied().filter(|member_id| self.is_quorum_member(*member_id))
    }

    pub fn is_quorum_replica(&self, member_id: MemberId) -> bool {
        self.is_replica(member_id) && self.is_quorum_member(member_id)
    }

    pub fn get_quorum_size(&self, stage_index: usize) -> usize {
        get_quorum_size(self.get_quorum_replicas(stage_index).count())
    }

    pub fn count_available_quorum_replicas(&self, stage_index: usize) -> usize {
        self.get_quorum_replicas(stage_index).filter(|member_id| self.is_available(*member_id)).count()
    }

    pub fn has_available_quorum(&self, stage_index: usize) -> bool {
        self.count_available_quorum_replicas(stage_index) >= self.get_quorum_size(stage_index)
    }

    /// Whether every stage has the replicas that the run needs to start.
    pub fn is_formed(&self) -> bool {
        let placement = &self.get_config().placement;
        (0..self.get_stage_count())
            .all(|index| self.count_available_quorum_replicas(index) >= placement.get_formation_size(index))
    }

    /// Converts a run that began without [`Feature::VettedQuorums`]. Open members may be the only holders of its
    /// unguarded stages, so those that it already has keep counting until vetted replicas can take over.
    pub(super) fn record_provisional_members(&mut self) {
        let open_members = self.members.keys().copied().filter(|member_id| !self.admission.is_vetted(*member_id));
        self.admission.provisional_members = open_members.collect();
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

    /// Whether `member_id` may endorse entries and name the coordinator: it is a replica of stage 0 or in the last set
    /// of the voter chain, and the founders have not removed it.
    pub fn is_voter(&self, member_id: MemberId) -> bool {
        self.members.get(&member_id).is_some_and(|member| {
            (self.replicas[0].contains(&member_id) || self.admission.voter_set.contains(&member.public_key))
                && !self.admission.is_removed(member_id)
        })
    }
}
