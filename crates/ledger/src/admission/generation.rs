//! Generations: the consensus groups of a run, of which each recovery begins a new one.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use super::command::AdmissionRefusal;
use super::draw::Draw;
use super::proposal::{FounderAction, Proposal};
use super::state::AdmissionStatus;
use super::voter_chain::{ChangeAuthority, VoterSetChange};
use crate::identity::PublicKey;
use crate::{Ledger, MemberId, extend_history};

/// A generation's first ledger index and consensus term are its number times this.
const GENERATION_SPAN: u64 = 1 << 40;
/// The lost voters may have committed entries that no witness saw. Skipping this many attempts and rounds ensures
/// that no number has two meanings.
const SKIPPED_NUMBER_COUNT: u64 = 100;
/// The same for epochs. It is larger, because a partitioned majority may keep rotating.
const SKIPPED_EPOCH_COUNT: u64 = 1_000_000;

/// The consensus group that orders a ledger's entries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Generation {
    /// 0 from the genesis; each recovery adds 1.
    pub number: u64,
    /// The first voters.
    pub voters: Vec<PublicKey>,
    /// The index of the first ledger, and a term above those of all earlier generations.
    pub first_index: u64,
}

impl Ledger {
    /// Returns the number of recoveries that precede this ledger.
    pub fn get_generation_number(&self) -> u64 {
        self.index / GENERATION_SPAN
    }

    /// Compares this ledger's generation with that of the entry at `index`.
    pub fn compare_generation(&self, index: u64) -> Ordering {
        self.get_generation_number().cmp(&(index / GENERATION_SPAN))
    }

    /// Returns the generation that this ledger belongs to.
    pub fn get_generation(&self) -> Generation {
        let recovered_voters =
            self.admission.voter_set_changes.iter().rev().find_map(|change| match &change.authority {
                ChangeAuthority::Founders(proposal) => proposal.get_recovery_voters().map(<[_]>::to_vec),
                ChangeAuthority::Voters(_) => None,
            });
        let number = self.get_generation_number();
        let voters = recovered_voters.unwrap_or_else(|| self.genesis.get_voter_keys());
        Generation { number, voters, first_index: number * GENERATION_SPAN }
    }

    /// Withdraws work and access from a replica that did not answer a recovery. It may return.
    pub fn deactivate_lost_replica(&mut self, member_id: MemberId) {
        self.set_availability(member_id, false);
        self.deactivate_member(member_id, AdmissionStatus::Inactive);
    }

    /// Restores the access of a replica that has answered a recovery, unless it is removed or suspended.
    pub fn activate_returned_replica(&mut self, member_id: MemberId) {
        let status = self.admission.get_status(member_id);
        if matches!(status, Some(AdmissionStatus::Inactive | AdmissionStatus::Waiting))
            && self.get_suspension_end(member_id).is_none()
        {
            self.activate_member(member_id);
        }
    }

    /// Turns this ledger into the first one of `generation`, in which `voters` are the replicas of stage 0.
    pub fn begin_generation(
        &mut self,
        proposal: &Proposal,
        generation: u64,
        voters: &[PublicKey],
    ) -> Result<(), AdmissionRefusal> {
        let expected_generation = self.get_generation_number() + 1;
        if generation != expected_generation {
            let requirement = format!("{expected_generation}, which follows the run's current generation");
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

        self.index = generation.saturating_mul(GENERATION_SPAN);
        self.next_epoch += SKIPPED_EPOCH_COUNT;
        self.generation_epoch = self.next_epoch;
        self.attempt += SKIPPED_NUMBER_COUNT;
        self.abort_attempt();
        if let Some(saved) = &mut self.saved {
            saved.stages[0].holders.retain(|holder| survivors.contains(holder));
        }
        for lost in self.replace_replicas(0, survivors.clone()).difference(&survivors) {
            self.deactivate_lost_replica(*lost);
        }
        // The entry that activated a survivor may have been lost too.
        survivors.iter().for_each(|survivor| self.activate_member(*survivor));
        let toggled = self.get_toggled_voters(&self.replicas[0]);
        let admission = &mut self.admission;
        admission.voter_set = admission.voter_set.derive_next(&toggled);
        admission
            .voter_set_changes
            .push(VoterSetChange { toggled, authority: ChangeAuthority::Founders(proposal.clone()) });
        (admission.pending_change, admission.proposed_voters) = Default::default();
        admission.draw = Draw::new(admission.draw.round + SKIPPED_NUMBER_COUNT);
        Ok(())
    }

    /// Completes a generation's first ledger. Its digest covers the whole state, so that two recoveries from one ledger
    /// conflict.
    pub fn seal_generation(&mut self) {
        self.reset_witness_sets();
        self.history_digest = extend_history(self.history_digest, self.index, &self.to_bytes());
        self.extend_lineage();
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

impl Proposal {
    /// Returns the new voters if this is a recovery. The first of them carries it out.
    pub fn get_recovery_voters(&self) -> Option<&[PublicKey]> {
        self.get_recovery_terms().map(|(_, voters)| voters)
    }

    /// Returns the number of the generation that this proposal starts, if it is a recovery.
    pub(super) fn get_recovery_generation(&self) -> Option<u64> {
        self.get_recovery_terms().map(|(generation, _)| generation)
    }

    fn get_recovery_terms(&self) -> Option<(u64, &[PublicKey])> {
        match &self.terms.action {
            FounderAction::Recover { generation, voters }
            | FounderAction::RecoverAcceptingLoss { generation, voters } => Some((*generation, voters)),
            _ => None,
        }
    }
}
