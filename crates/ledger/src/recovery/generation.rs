//! Generations: the consensus groups of a run, of which each recovery begins a new one.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::time::Duration;

use super::{AcceptedLoss, RestartRecord, RestartSeal, RestartWitness};
use crate::admission::{AdmissionRefusal, AdmissionStatus, Draw, Proposal, get_majority_size};
use crate::committee::Ratifications;
use crate::identity::{PublicKey, Signer};
use crate::{Ledger, MAX_COUNTER, MemberId, Refusal, extend_history};

/// A generation's first ledger index and consensus term are its number times this.
pub(super) const GENERATION_SPAN: u64 = 1 << 40;
/// The lost voters may have committed entries that no survivor has. Skipping this many attempts and rounds ensures
/// that no number has two meanings.
const SKIPPED_NUMBER_COUNT: u64 = 100;
/// The same for epochs. It is larger, because a partitioned majority may keep rotating.
const SKIPPED_EPOCH_COUNT: u64 = 1_000_000;

/// The consensus group that orders a ledger's entries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Generation {
    /// 0 from the genesis; each restart raises it.
    pub number: u64,
    /// The first voters.
    pub voters: Vec<PublicKey>,
    /// The index of the first ledger, and a term above those of all earlier generations.
    pub first_index: u64,
}

impl Ledger {
    /// Returns the generation of the entry at `index`.
    pub fn find_generation_number(index: u64) -> u64 {
        index / GENERATION_SPAN
    }

    pub fn get_generation_number(&self) -> u64 {
        Self::find_generation_number(self.index)
    }

    /// Compares this ledger's generation with that of the entry at `index`.
    pub fn compare_generation(&self, index: u64) -> Ordering {
        self.get_generation_number().cmp(&Self::find_generation_number(index))
    }

    /// Returns the generation that this ledger belongs to.
    pub fn get_generation(&self) -> Generation {
        let recovered_voters = self.admission.find_last_recovery().and_then(Proposal::get_recovery_voters);
        let number = self.get_generation_number();
        let voters = recovered_voters.map_or_else(|| self.genesis.get_voter_keys(), <[_]>::to_vec);
        Generation { number, voters, first_index: number * GENERATION_SPAN }
    }

    /// Whether the founders have signed the restart that has begun this ledger's generation. With `own`, the receiver's
    /// ledger, that must not need a key which `own` has replaced, and no such replacement may be undone without a restart.
    pub fn verify_generation(&self, own: Option<&Self>) -> bool {
        let recovery = self.admission.find_last_recovery();
        if recovery.map_or(Some(0), Proposal::get_recovery_generation) != Some(self.get_generation_number()) {
            return false;
        }
        let recovery = recovery.filter(|it| own.is_none_or(|own| !own.admission.recoveries.contains(it)));
        let known_changes = own.map_or(&[][..], |own| &own.amendments.founder_changes);
        let founder_sets = match self.amendments.founder_changes.strip_prefix(known_changes) {
            Some(later_changes) => self.genesis.list_founder_sets().take(later_changes.len() + 1).collect(),
            None if recovery.is_none() => return false,
            None => Vec::from_iter(own.map(|own| &*own.genesis)),
        };
        recovery.is_none_or(|proposal| founder_sets.iter().any(|genesis| proposal.verify_signatures(genesis).is_ok()))
    }

    /// Whether the saved version is of this generation. Until then, replicas keep the versions of the previous one.
    pub fn has_saved_in_generation(&self) -> bool {
        self.get_saved_position().is_some_and(|saved| saved.epoch >= self.generation_epoch)
    }

    /// Whether a version of `epoch` may belong to a history that a restart has given up.
    pub fn may_have_lost_epoch(&self, epoch: u64) -> bool {
        epoch < self.generation_epoch && self.admission.find_last_recovery().is_some_and(Proposal::accepts_loss)
    }

    /// Counts the quorum replicas that satisfy `has_answered`, or the vetted learners if the stage has no replica yet.
    pub fn count_answering_replicas(&self, stage_index: usize, has_answered: impl Fn(MemberId) -> bool) -> usize {
        let replicas = &self.replicas[stage_index];
        let learners = self.members.iter().filter(|(_, member)| member.stage_index == stage_index).map(|(id, _)| id);
        let members =
            Vec::from_iter(if replicas.is_empty() { Vec::from_iter(learners) } else { replicas.iter().collect() });
        self.count_quorum_members(members.into_iter().filter(|id| has_answered(**id)))
    }

    /// Returns the first ledger of the generation that `proposal` starts from this one. The members that satisfy
    /// `has_answered` have promised to follow it, and `signer` is its first voter. A loss that it accepts does not cover
    /// the ledgers of `excluded_members`. The seal includes a few of `promises`.
    pub fn create_first_ledger(
        &self,
        proposal: &Proposal,
        unix_time: Duration,
        has_answered: impl Fn(MemberId) -> bool,
        excluded_members: Vec<PublicKey>,
        promises: Vec<RestartWitness>,
        signer: &Signer,
    ) -> Result<Self, Refusal> {
        let mut first = self.clone();
        first.execute_proposal(proposal, unix_time.as_secs())?;
        first.serving.skip_indices(first.index - self.index);
        let saved_epoch = self.get_saved_position().map_or(0, |saved| saved.epoch);
        first.admission.containment.skip_epochs(saved_epoch, first.generation_epoch - self.next_epoch);
        // A stage without a quorum is spared the eviction timeout. Its silent replicas stay in the replica set until
        // the coordinator sees that the others hold the saved version, and they can return.
        let stages = (1..self.get_stage_count())
            .filter(|index| self.count_answering_replicas(*index, &has_answered) < self.get_quorum_size(*index));
        let replicas = stages.flat_map(|stage_index| self.get_quorum_replicas(stage_index));
        replicas.filter(|id| !has_answered(*id)).for_each(|id| first.deactivate_lost_replica(id));
        first.reset_validators(self, &has_answered);
        first.deactivate_silent_validators(has_answered);
        first.ratifications =
            Ratifications::from_committee(first.get_committee(), self.ratifications.get_member_count());
        if proposal.accepts_loss() {
            first.record_keys_before_loss();
        }
        // The digest covers the whole state, so that two restarts from one ledger conflict.
        first.history_digest = extend_history(first.history_digest, first.index, &first.to_bytes());
        first.extend_lineage();
        let record = RestartRecord { base: self.compute_id(), generation_id: first.derive_generation_id() };
        first.history.restarts.push(record);
        let accepted_loss = if proposal.accepts_loss() {
            Some(AcceptedLoss::new(self, first.get_generation_number(), unix_time.as_millis() as u64, excluded_members))
        } else {
            self.restart_seal.as_ref().and_then(|seal| seal.accepted_loss.clone())
        };
        first.restart_seal = Some(RestartSeal::new(
            proposal,
            first.compute_state_digest(),
            accepted_loss,
            first.get_committee(),
            self.select_witnesses(proposal, promises),
            signer,
        ));
        Ok(first)
    }

    /// In a stage without a majority of its active replicas, those that an earlier restart has found lost replace the silent ones.
    fn reset_validators(&mut self, base: &Self, has_answered: impl Fn(MemberId) -> bool) {
        let lacks_majority = |stage_index: &usize| {
            let active = base.get_quorum_replicas(*stage_index).filter(|id| base.admission.is_active(*id));
            active.clone().filter(|id| has_answered(*id)).count() < get_majority_size(active.count())
        };
        let stages = (1..base.get_stage_count()).filter(lacks_majority);
        for member_id in stages.flat_map(|stage_index| base.get_quorum_replicas(stage_index)) {
            if has_answered(member_id) {
                self.activate_returned_replica(member_id);
            } else {
                self.deactivate_lost_replica(member_id);
            }
        }
    }

    /// Deactivates the validators that fail `has_answered`, unless the others are a supermajority. The seal ratifies
    /// this committee, which could otherwise ratify neither a newcomer nor the eviction of its silent validators.
    fn deactivate_silent_validators(&mut self, has_answered: impl Fn(MemberId) -> bool) {
        let (answered_ids, silent_ids): (Vec<_>, Vec<_>) = self.list_validators().partition(|id| has_answered(*id));
        if answered_ids.len() < self.get_committee().get_supermajority() {
            silent_ids.into_iter().for_each(|member_id| self.deactivate_lost_replica(member_id));
        }
    }

    /// Withdraws work and access from a replica that did not answer a recovery. It may return.
    pub(crate) fn deactivate_lost_replica(&mut self, member_id: MemberId) {
        self.set_availability(member_id, false);
        self.deactivate_member(member_id, AdmissionStatus::Inactive);
    }

    /// Restores the access of a replica that has answered a recovery, unless it is removed or suspended.
    pub(crate) fn activate_returned_replica(&mut self, member_id: MemberId) {
        let status = self.admission.get_status(member_id);
        if matches!(status, Some(AdmissionStatus::Inactive | AdmissionStatus::Waiting))
            && self.get_suspension_end(member_id).is_none()
        {
            self.activate_member(member_id);
        }
    }

    /// Turns this ledger into the first one of `generation`, in which `voters` are the replicas of stage 0.
    pub(crate) fn begin_generation(
        &mut self,
        proposal: &Proposal,
        generation: u64,
        voters: &[PublicKey],
    ) -> Result<(), AdmissionRefusal> {
        let generations = self.get_generation_number() + 1..MAX_COUNTER / GENERATION_SPAN;
        if !generations.contains(&generation) {
            let (min, max) = (generations.start, generations.end - 1);
            let requirement = format!("from {min}, which follows the run's current generation, to {max}");
            return Err(AdmissionRefusal::InvalidValue {
                name: "generation",
                value: generation.to_string(),
                requirement,
            });
        }
        // Any member qualifies, because the entry that made it a replica may have been lost with the other voters.
        let find_survivor = |voter: &PublicKey| {
            let member_id = self.find_member_id(voter);
            member_id.filter(|id| self.get_member_stage(*id) == Some(0) && !self.admission.is_removed(*id))
        };
        let survivors: Option<BTreeSet<MemberId>> = voters.iter().map(find_survivor).collect();
        let Some(survivors) = survivors.filter(|ids| !ids.is_empty() && self.select_voting_machines(ids) == *ids)
        else {
            let requirement = "one or more members of stage 0, each of another operator".to_owned();
            return Err(AdmissionRefusal::InvalidValue { name: "voters", value: format!("{voters:?}"), requirement });
        };

        // The generations in between may have begun from this history too.
        let generation_count = generation - self.get_generation_number();
        (self.index, self.restart_seal) = (generation * GENERATION_SPAN, None);
        (self.is_migrated, self.is_converted, self.history.released_commit_time_ms) = (false, false, None);
        self.next_epoch += generation_count * SKIPPED_EPOCH_COUNT;
        self.generation_epoch = self.next_epoch;
        self.attempt += generation_count * SKIPPED_NUMBER_COUNT;
        self.abort_attempt();
        if let Some(saved) = &mut self.saved {
            saved.stages[0].holders.retain(|holder| survivors.contains(holder));
        }
        for lost in self.replace_replicas(0, survivors.clone()).difference(&survivors) {
            self.deactivate_lost_replica(*lost);
        }
        // The entry that activated a survivor may have been lost too.
        survivors.iter().for_each(|survivor| self.activate_member(*survivor));
        self.admission.recoveries.push(proposal.clone());
        self.admission.draw = Draw::new(self.admission.draw.round + generation_count * SKIPPED_NUMBER_COUNT);
        self.ratifications = Ratifications::new(voters, self.ratifications.get_member_count());
        Ok(())
    }

    /// Follows every abort, and thereby every change of the schedule, so that a fold into an epoch of this generation
    /// precedes its first update.
    pub(crate) fn begin_generation_rotation(&mut self) {
        let has_updates = !self.is_paused && self.get_saved_step() < self.total_steps;
        if let Some(saved) =
            self.get_saved_position().filter(|saved| has_updates && saved.epoch < self.generation_epoch)
        {
            self.begin_rotation(self.next_epoch, saved.step).expect("an abort leaves no unsaved rotation");
        }
    }
}
