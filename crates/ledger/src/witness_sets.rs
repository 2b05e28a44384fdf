//! The replica sets that a restart or a recovery may consult, and the quorums of them that confirm an entry.
//!
//! A restarted voter consults the sets of the newest ledger that it can obtain. A replaced set therefore keeps counting
//! until the entry that has replaced it is confirmed, and the coordinator then retires it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Ledger, MemberId};
use crate::admission::get_majority_size;
use crate::encoding::is_default;
use crate::version::Position;

/// A stage with more unretired sets than this merges its oldest two.
const MAX_SET_COUNT: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct WitnessSet {
    #[serde(with = "super::compact::member_set")]
    members: BTreeSet<MemberId>,
    /// The index of the entry that created the set.
    first_index: u64,
    /// The union of several sets. Its only quorum is all of `members`.
    #[serde(default, skip_serializing_if = "is_default")]
    is_merged: bool,
    /// The saved position at `first_index`.
    #[serde(default, skip_serializing_if = "is_default")]
    first_position: Option<Position>,
}

/// The unretired sets of each stage, oldest first. The last is the present one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct WitnessSets(Vec<Vec<WitnessSet>>);

/// The sets of each stage in which a [`ConfirmationQuorum`] counts holders.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SetSelection {
    /// What a confirmation needs now.
    All,
    /// What every confirmation since the last retirement has needed.
    Oldest,
    /// What the next confirmation of any later entry needs.
    Present,
}

/// The rule for confirming an entry. It needs one of these:
///
/// - every voter, and at least two, so that the quorum contains each voter that a recovery can name;
/// - a *strict quorum* of another stage, which shares two replicas with every majority;
/// - a majority of every stage but the first. A stage without witnesses is exempt, because it blocks every restart.
pub struct ConfirmationQuorum<'a> {
    sets: &'a WitnessSets,
    selection: SetSelection,
    /// The number of members of each set that count although they are no holders.
    old_disk_count: usize,
}

impl ConfirmationQuorum<'_> {
    /// Whether the members that satisfy `is_holder` confirm an entry.
    pub fn is_reached(&self, is_holder: impl Fn(MemberId) -> bool) -> bool {
        let stage_count = self.sets.0.len();
        let has_majority = |stage_index| self.has_holders(stage_index, &is_holder, get_majority_size);
        (0..stage_count).any(|stage_index| self.is_reached_by_stage(stage_index, &is_holder))
            || (1..stage_count).filter_map(has_majority).min() == Some(true)
    }

    /// Whether the members of `stage_index` that satisfy `is_holder` confirm an entry without any other stage.
    pub fn is_reached_by_stage(&self, stage_index: usize, is_holder: impl Fn(MemberId) -> bool) -> bool {
        let get_size = |count: usize| match stage_index {
            0 => count.max(2),
            _ => count.div_ceil(2) + 1,
        };
        self.has_holders(stage_index, is_holder, get_size) == Some(true)
    }

    /// Returns `None` if the selected sets are empty.
    fn has_holders(
        &self,
        stage_index: usize,
        is_holder: impl Fn(MemberId) -> bool,
        get_size: impl Fn(usize) -> usize,
    ) -> Option<bool> {
        let sets = &self.sets.0[stage_index];
        let sets = match self.selection {
            SetSelection::All => sets,
            SetSelection::Oldest => &sets[..1],
            SetSelection::Present => &sets[sets.len() - 1..],
        };
        let has_quorum = |set| self.has_set_quorum(set, &is_holder, &get_size);
        sets.iter().filter(|set| !set.members.is_empty()).map(has_quorum).min()
    }

    fn has_set_quorum(
        &self,
        WitnessSet { members, is_merged, .. }: &WitnessSet,
        is_holder: impl Fn(MemberId) -> bool,
        get_size: impl Fn(usize) -> usize,
    ) -> bool {
        let holder_count = members.iter().filter(|member_id| is_holder(**member_id)).count();
        let required_count = match self.selection {
            SetSelection::All if *is_merged => members.len(),
            _ if *is_merged => 1,
            _ => get_size(members.len()),
        };
        (holder_count + self.old_disk_count).min(members.len()) >= required_count
    }
}

impl WitnessSets {
    pub fn get_quorum(&self, selection: SetSelection) -> ConfirmationQuorum<'_> {
        ConfirmationQuorum { sets: self, selection, old_disk_count: 0 }
    }

    /// Whether the members that satisfy `is_holder` include one that would have stopped, had a voter and a majority of
    /// every other stage promised to end the generation of `ledger`. In each stage, one holder that does not satisfy
    /// `is_verified` may have lost its promise.
    pub fn rules_out_recovery(
        &self,
        ledger: &Ledger,
        is_holder: impl Fn(MemberId) -> bool,
        is_verified: impl Fn(MemberId) -> bool,
    ) -> bool {
        // The voters of the previous generation cannot end this one.
        let mut sets = self.clone();
        sets.retire_sets(ledger.get_generation().first_index);
        let quorum = sets.get_quorum(SetSelection::All);
        // A recovery has a majority of one set, so each set may have its own kind of evidence.
        let has_evidence = |set| {
            quorum.has_set_quorum(set, &is_verified, |count| count.div_ceil(2))
                || quorum.has_set_quorum(set, &is_holder, |count| count.div_ceil(2) + 1)
        };
        let intersects_every_majority = |stage_index: usize| {
            sets.0[stage_index].iter().filter(|set| !set.members.is_empty()).map(has_evidence).min()
        };
        // A run without witnesses cannot have been recovered.
        quorum.has_holders(0, &is_verified, |count| count) == Some(true)
            || (1..self.0.len()).filter_map(intersects_every_majority).max() != Some(false)
    }

    /// Records the present sets of `ledger`.
    pub fn update_sets(&mut self, ledger: &Ledger) {
        self.0.resize_with(ledger.get_stage_count(), Vec::new);
        for (stage_index, sets) in self.0.iter_mut().enumerate() {
            let members = ledger.get_witnesses(stage_index);
            if sets.last().is_none_or(|present| !members.clone().eq(present.members.iter().copied())) {
                let first_position = ledger.get_saved_position();
                let (members, first_index) = (members.collect(), ledger.index);
                sets.push(WitnessSet { members, first_index, is_merged: false, first_position });
            }
            // A removed member never runs again, and no restart has a majority of an empty set.
            let replaced_count = sets.len() - 1;
            for set in &mut sets[..replaced_count] {
                set.members.retain(|member_id| !ledger.admission.is_removed(*member_id));
            }
            sets.extract_if(..replaced_count, |set| set.members.is_empty()).for_each(drop);
            if sets.len() > MAX_SET_COUNT {
                let mut second = sets.remove(1);
                sets[0].members.append(&mut second.members);
                sets[0].is_merged = true;
            }
        }
    }

    /// Drops the sets that were replaced by `confirmed_index`.
    pub fn retire_sets(&mut self, confirmed_index: u64) {
        for sets in &mut self.0 {
            sets.drain(..sets.iter().rposition(|set| set.first_index <= confirmed_index).unwrap_or(0));
        }
    }

    /// Returns the lowest index whose confirmation retires a set.
    pub fn find_retirement_index(&self) -> Option<u64> {
        self.0.iter().filter_map(|sets| Some(sets.get(1)?.first_index)).min()
    }

    /// Returns the saved position at the last recorded replacement of a set that is still unretired.
    pub fn find_replacement_position(&self) -> Option<Position> {
        self.0.iter().flat_map(|sets| sets.iter().skip(1)).filter_map(|set| set.first_position).max()
    }

    /// Returns the members of all unretired sets of `stage_index`.
    pub fn list_members(&self, stage_index: usize) -> BTreeSet<MemberId> {
        self.0[stage_index].iter().flat_map(|set| &set.members).copied().collect()
    }

    pub(super) fn is_well_formed(&self, stage_count: usize) -> bool {
        self.0.len() == stage_count && self.0.iter().all(|sets| (1..=MAX_SET_COUNT).contains(&sets.len()))
    }
}

impl Ledger {
    /// The present witness set of `stage_index`. Outside stage 0 it omits the replicas without access, such as those
    /// that a recovery has found lost.
    pub fn get_witnesses(&self, stage_index: usize) -> impl Iterator<Item = MemberId> + Clone + '_ {
        self.get_quorum_replicas(stage_index).filter(move |id| stage_index == 0 || self.admission.is_active(*id))
    }

    pub fn get_witness_sets(&self) -> &WitnessSets {
        &self.witness_sets
    }

    /// Whether any node of this run may have confirmed an entry with the members that satisfy `is_holder` and
    /// `old_disk_count` others of each set.
    pub fn has_confirmation_quorum(
        &self,
        selection: SetSelection,
        is_holder: impl Fn(MemberId) -> bool,
        old_disk_count: usize,
    ) -> bool {
        let mut sets = self.witness_sets.clone();
        sets.update_sets(self);
        ConfirmationQuorum { sets: &sets, selection, old_disk_count }.is_reached(is_holder)
    }

    /// Runs after every entry.
    pub(super) fn update_witness_sets(&mut self) {
        let mut sets = std::mem::take(&mut self.witness_sets);
        sets.update_sets(self);
        self.witness_sets = sets;
    }

    /// Whether the stage has witnesses, of which no majority satisfies `has_answered`.
    fn lacks_witness_majority(&self, stage_index: usize, has_answered: impl Fn(MemberId) -> bool) -> bool {
        let witness_count = self.get_witnesses(stage_index).count();
        let answer_count = self.get_witnesses(stage_index).filter(|id| has_answered(*id)).count();
        witness_count > 0 && answer_count < get_majority_size(witness_count)
    }

    /// Whether no entry that this ledger lacks is confirmed, or ever will be once the members that satisfy
    /// `has_answered` have stopped. They hold no such entry, but one of each stage that does not satisfy `is_current`
    /// may have an old disk.
    pub fn rules_out_later_entries(
        &self,
        has_answered: impl Fn(MemberId) -> bool,
        is_current: impl Fn(MemberId) -> bool,
    ) -> bool {
        let find_old_disk = |index| self.get_witnesses(index).find(|id| has_answered(*id) && !is_current(*id));
        let old_disks = BTreeSet::from_iter((0..self.get_stage_count()).filter_map(find_old_disk));
        !self.has_confirmation_quorum(SetSelection::Present, |id| !has_answered(id) || old_disks.contains(&id), 0)
            // Without a majority of some stage, one disk that loses its promise lets this generation confirm again.
            && !(1..self.get_stage_count()).any(|stage_index| self.lacks_witness_majority(stage_index, &has_answered))
            && self.witness_sets.rules_out_recovery(self, &has_answered, &is_current)
    }

    /// Starts the sets of a generation that continues `base`. The previous voters stay unretired, so that the new
    /// voters confirm nothing alone until the other stages have confirmed the recovery.
    pub(crate) fn reset_witness_sets(&mut self, base: &Self, has_answered: impl Fn(MemberId) -> bool) {
        // Replicas that an earlier recovery has found lost are no witnesses. They replace the silent ones in a stage
        // that could otherwise never confirm this ledger.
        let stages = (1..base.get_stage_count()).filter(|index| base.lacks_witness_majority(*index, &has_answered));
        for member_id in stages.flat_map(|stage_index| base.get_quorum_replicas(stage_index)) {
            if has_answered(member_id) {
                self.activate_returned_replica(member_id);
            } else {
                self.deactivate_lost_replica(member_id);
            }
        }
        self.witness_sets.0.iter_mut().skip(1).for_each(Vec::clear);
        self.update_witness_sets();
    }
}
