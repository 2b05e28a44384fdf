//! Counts each stage's vetted members, which it needs, and its open members, which are bounded.

use std::collections::BTreeSet;

use super::draw::DrawInputs;
use super::invitation::InvitationError;
use super::operators::MAX_FURTHER_MACHINE_COUNT;
use super::region_counts::RegionCounts;
use super::stage_capacities::StageCapacities;
use super::state::MemberRecord;
use crate::{Ledger, MemberId};

/// The reason why an open identity waits while the stages that it could receive have `open_limit` open members.
pub fn describe_vacancy_wait(open_limit: usize) -> String {
    format!("waiting for an open member to leave: placement.max_open_members_per_stage = {open_limit} is reached")
}

impl Ledger {
    /// Counts all machines of an operator as one member. Departed members can count only while the run forms.
    pub(super) fn count_stage_members(&self, is_counted: impl Fn(MemberId) -> bool) -> Vec<usize> {
        let (mut sizes, mut operators) = (vec![0; self.get_stage_count()], BTreeSet::new());
        let members = match self.saved {
            Some(_) => Vec::from_iter(self.list_present_members()),
            None => Vec::from_iter(&self.members),
        };
        for (member_id, member) in members.into_iter().filter(|(member_id, _)| is_counted(**member_id)) {
            sizes[member.stage_index] += usize::from(operators.insert(self.get_operator(*member_id)));
        }
        sizes
    }

    /// A provisional member fills a slot only until the run has formed, so that vetted joiners then replace it.
    pub(super) fn fills_vetted_slot(&self, member_id: MemberId) -> bool {
        self.admission.is_vetted(member_id)
            || !self.restricts_open_members()
            || (self.saved.is_none() && self.is_quorum_member(member_id))
    }

    pub(super) fn is_present(&self, member_id: MemberId) -> bool {
        self.admission.records.get(&member_id).is_some_and(MemberRecord::is_present)
    }

    /// Counts the waiting and active vetted members, without unavailable replicas.
    pub(super) fn get_vetted_sizes(&self) -> Vec<usize> {
        self.count_stage_members(|member_id| self.is_working_vetted_member(member_id))
    }

    fn is_working_vetted_member(&self, member_id: MemberId) -> bool {
        let is_absent =
            (self.saved.is_some() || self.retains_spares()) && !self.is_live(member_id) && self.is_replica(member_id);
        self.is_present(member_id) && !is_absent && self.fills_vetted_slot(member_id)
    }

    /// Counts the waiting and active open members.
    pub(super) fn get_open_sizes(&self) -> Vec<usize> {
        self.count_stage_members(|member_id| self.is_present(member_id) && !self.fills_vetted_slot(member_id))
    }

    /// Says why the stage of `member_id` admits no further member of its kind, if that is so.
    pub fn describe_missing_vacancy(&self, member_id: MemberId) -> Option<String> {
        if self.has_reached_stage_limit(self.get_operator(member_id)?) {
            let error = InvitationError::StageLimitReached { limit: MAX_FURTHER_MACHINE_COUNT };
            return Some(format!("waiting for a machine to leave: {error}"));
        }
        let open_limit = self.get_config().placement.max_open_members_per_stage;
        let stage_index = self.get_member_stage(member_id)?;
        (!self.fills_vetted_slot(member_id) && self.get_open_sizes()[stage_index] >= open_limit)
            .then(|| describe_vacancy_wait(open_limit))
    }

    pub fn lacks_vacancy(&self, member_id: MemberId) -> bool {
        self.describe_missing_vacancy(member_id).is_some()
    }

    /// Whether any unguarded stage admits a further open member.
    pub fn has_open_vacancy(&self) -> bool {
        let placement = &self.get_config().placement;
        self.get_open_sizes().into_iter().enumerate().any(|(stage_index, size)| {
            !placement.is_guarded(stage_index, self.get_stage_count()) && size < placement.max_open_members_per_stage
        })
    }

    /// Returns a warning for each stage that lacks vetted members.
    pub fn get_admission_warnings(&self) -> Vec<String> {
        let placement = &self.get_config().placement;
        let get_warning = |(stage_index, size): (usize, usize)| {
            let required_size = match self.saved {
                Some(_) => placement.get_minimum_size(stage_index).max(placement.get_target_size(stage_index) / 2),
                None => self.get_start_size(stage_index),
            };
            (size < required_size).then(|| {
                let is_guarded = placement.is_guarded(stage_index, self.get_stage_count());
                let (kind, members) = if is_guarded { ("guarded", "members") } else { ("unguarded", "vetted members") };
                let is_provisional = !self.replicas[stage_index].is_disjoint(&self.admission.provisional_members);
                let risk = if is_provisional { ", so its saves still depend on open members" } else { "" };
                format!("{kind} stage {stage_index} needs vetted volunteers: it has {size} of {required_size} {members}{risk}")
            })
        };
        self.get_vetted_sizes().into_iter().enumerate().filter_map(get_warning).collect()
    }

    /// Counts the vetted members of a forming run, including the departed ones.
    pub(crate) fn get_assigned_sizes(&self) -> Vec<usize> {
        self.count_stage_members(|member_id| self.fills_vetted_slot(member_id))
    }

    /// While a run forms, an absent member keeps its slot until every slot has been assigned once. Otherwise its
    /// return would leave one stage too large and another waiting for a volunteer that was never invited.
    /// A start with fewer replicas never assigns every slot, so it ends that rule.
    pub(super) fn get_vetted_draw_sizes(&self) -> Vec<usize> {
        let assigned_sizes = self.get_assigned_sizes();
        let placement = &self.get_config().placement;
        let has_free_slot =
            assigned_sizes.iter().enumerate().any(|(index, size)| *size < placement.get_formation_size(index));
        let is_short_start = !self.awaits_upgrade()
            && (0..assigned_sizes.len()).any(|index| self.get_start_size(index) < placement.get_formation_size(index));
        if self.saved.is_none() && has_free_slot && !is_short_start {
            return assigned_sizes;
        }
        // After a restart most replicas are briefly unavailable. A stage that cannot save even with them goes first.
        let present_sizes = self.count_stage_members(|id| self.is_present(id) && self.fills_vetted_slot(id));
        let lacks_holders = |stage_index: usize| {
            present_sizes[stage_index] < 2 && self.get_quorum_replicas(stage_index).all(|id| self.fills_vetted_slot(id))
        };
        if self.restricts_open_members() && (0..present_sizes.len()).any(lacks_holders) {
            present_sizes
        } else {
            self.get_vetted_sizes()
        }
    }

    pub(super) fn get_draw_inputs(&self) -> DrawInputs {
        let open_sizes = if self.restricts_open_members() { self.get_open_sizes() } else { Vec::new() };
        let mut stage_sizes = self.get_vetted_draw_sizes();
        stage_sizes.iter_mut().zip(&open_sizes).for_each(|(size, open_size)| *size += open_size);
        let candidate_count = self.admission.candidates.len();
        let vacancy_count = self.count_formation_vacancies();
        let capacities = Some(self.get_stage_capacities());
        DrawInputs {
            candidate_count,
            stage_sizes,
            is_forming: self.saved.is_none(),
            open_sizes,
            capacities,
            vacancy_count,
        }
    }

    /// Open identities cost nothing, so their claims do not count.
    fn get_stage_capacities(&self) -> StageCapacities {
        let list_claims = |is_counted: fn(&Self, MemberId) -> bool| {
            let members = self.list_present_members().filter(|(member_id, _)| is_counted(self, **member_id));
            Vec::from_iter(members.map(|(id, member)| (member.stage_index, self.admission.records[id].claim)))
        };
        let candidates = self.admission.candidates.iter().filter(|candidate| candidate.terms.is_vetted);
        let candidates: Vec<_> = candidates.map(|candidate| candidate.claim).collect();
        let stage_count = self.get_stage_count();
        let mut capacities =
            StageCapacities::new(stage_count, &list_claims(Self::is_working_vetted_member), &candidates);
        // An absent replica has no capacity, but counts toward its stage's majority.
        capacities.regions = self.get_config().placement.balance_regions.then(|| {
            RegionCounts::new(stage_count, self.saved.is_none(), &list_claims(Self::fills_vetted_slot), &candidates)
        });
        capacities
    }

    /// Whether the run is forming and needs more vetted identities than it has members and candidates.
    pub fn lacks_formation_candidates(&self) -> bool {
        self.saved.is_none() && self.members.len() + self.admission.candidates.len() < self.count_formation_slots()
    }

    pub(super) fn count_formation_slots(&self) -> usize {
        let placement = &self.get_config().placement;
        (0..self.get_stage_count()).map(|index| placement.get_formation_size(index)).sum()
    }
}
