//! When a node that was asked to leave may exit, and why a removal waits.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use super::{LEAVE_TIMEOUT, Participant};
use crate::context::{Context, Environment};
use crate::control::{VoterSurvey, describe_handover_wait, describe_removal_wait, list_removal_targets};
use crate::held_copies::{HeldDatasets, describe_sourceless_dataset};
use crate::io::{SettledVoters, StoredContents};
use crate::ledger::MemberId;
use crate::ledger::admission::Proposal;

/// A learner that has caught up waits this long, because an entry in flight may make it a replica.
const PROMOTION_TIMEOUT: Duration = Duration::from_secs(1);
/// `status` explains a submitted removal for this long after its last repetition.
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(60);
/// Why a leaving node waits that has kept its stage or a dataset, and lost its ledger.
pub(crate) const REJOIN_WAIT_REASON: &str =
    "this node has not rejoined the run, and has no ledger that shows who else holds its copies";

#[derive(Default)]
pub(super) struct Departure {
    /// Whether this process started with a checkpoint or another archived version on disk.
    had_archives: bool,
    /// A copy of `Environment::held_datasets`.
    held_datasets: HeldDatasets,
    /// Whether a ledger of this process has named it as a voter, so that consensus may still count on it.
    was_voter: bool,
    voter_survey: VoterSurvey,
    /// The targets of the last removal of a member that was submitted through this node, and when.
    submitted_removal: Option<(BTreeSet<MemberId>, Instant)>,
}

impl Departure {
    pub fn new(contents: &StoredContents) -> Self {
        Self { had_archives: !contents.archives.is_empty(), ..Self::default() }
    }

    pub fn record_proposal(&mut self, context: &Context, proposal: &Proposal) {
        let targets = list_removal_targets(context.ledger, proposal);
        if !targets.is_empty() {
            self.submitted_removal = Some((targets, context.now));
        }
    }
}

impl Participant {
    /// Returns whether this node is leaving and may exit now.
    pub(super) fn advance_departure(&mut self, environment: &mut Environment) -> bool {
        self.departure.held_datasets.clone_from(&environment.held_datasets);
        let context = &mut self.process.get_context(environment);
        let Context { ledger, now, member_id, .. } = *context;
        self.departure.was_voter |= ledger.is_consensus_member(member_id);
        let Some(deadline) = self.leave_deadline else { return false };
        if self.departure.was_voter && ledger.saved.is_some() {
            self.departure.voter_survey.send_due_request(context);
        }
        let is_voter =
            self.departure.voter_survey.get_result(now).is_some_and(|it| it.contains_member(ledger, member_id));
        let is_promotable = self.replica.follows_saved_version() && ledger.admission.is_active(member_id);
        // The entry that has replaced a set is confirmed only with that set's members.
        let is_witness = ledger.get_witness_sets().list_members(context.stage_index).contains(&member_id);
        let has_waited = match (ledger.is_replica(member_id) || is_voter || is_witness, is_promotable) {
            (true, _) => now >= deadline,
            (false, true) => now + LEAVE_TIMEOUT >= deadline + PROMOTION_TIMEOUT,
            (false, false) => true,
        };
        has_waited && self.describe_handover_wait(now).is_none()
    }

    pub(super) fn record_settled_voters(&mut self, environment: &mut Environment, voters: Option<SettledVoters>) {
        let context = &self.process.get_context(environment);
        self.coordinator.iter_mut().for_each(|coordinator| coordinator.record_settled_voters(context, voters.clone()));
        self.departure.voter_survey.record_result(context, voters);
    }

    pub(super) fn describe_handover_wait(&self, now: Instant) -> Option<String> {
        let held_datasets = &self.departure.held_datasets;
        let is_ledger_current = self.departure_barrier.is_passed;
        let copies = self.replica.list_held_copies(self.get_ledger(), self.process.stage_index);
        // A first voter without a ledger starts from the genesis, which lists no checkpoint.
        let has_copies =
            copies.may_hold_saved_version || self.departure.had_archives || held_datasets.had_shards_without_ledger;
        if !self.is_registered && self.get_ledger().saved.is_none() && has_copies {
            return Some(REJOIN_WAIT_REASON.to_owned());
        }
        self.describe_charge_wait()
            .or_else(|| describe_handover_wait(self.get_ledger(), self.process.member_id, &copies, is_ledger_current))
            .or_else(|| self.describe_dataset_wait(held_datasets))
            .or_else(|| self.describe_vote_wait(now))
            .or_else(|| self.describe_retirement_wait())
    }

    /// Covers the shards that the ledger does not record, because this node is evicted or has not reported them yet.
    fn describe_dataset_wait(&self, held_datasets: &HeldDatasets) -> Option<String> {
        let (ledger, member_id) = (self.get_ledger(), self.process.member_id);
        ledger.saved.as_ref().filter(|_| self.process.stage_index == 0 && ledger.is_quorum_member(member_id))?;
        if held_datasets.had_shards_without_ledger && held_datasets.digests.is_none() {
            return Some("this node has not yet listed its datasets".to_owned());
        }
        let digests = held_datasets.list_irreplaceable_digests(ledger, member_id);
        digests.first().map(|digest| format!("without this node, {}", describe_sourceless_dataset(*digest)))
    }

    /// Whether this node reports its departure. The eviction that follows would delete a gateway's expired reservations,
    /// so its charges commit first.
    pub(super) fn is_departure_reported(&self) -> bool {
        self.leave_deadline.is_some() && self.describe_charge_wait().is_none()
    }

    fn describe_charge_wait(&self) -> Option<String> {
        let lease = self.get_ledger().serving.leases.get(&self.process.member_id)?;
        let charge_count = self.serving.count_pending_charges(lease);
        (charge_count > 0).then(|| format!("the ledger has not committed the charges of {charge_count} answers"))
    }

    /// Says why the confirmation that retires a replaced set may still need this node.
    fn describe_retirement_wait(&self) -> Option<String> {
        let ledger = self.get_ledger();
        let sets = ledger.get_witness_sets();
        let retirement_index = sets.find_retirement_index().filter(|_| ledger.saved.is_some())?;
        sets.list_members(self.process.stage_index).contains(&self.process.member_id).then(|| {
            format!("too few replicas have confirmed the change of a replica set at ledger index {retirement_index}")
        })
    }

    /// Says why consensus may still need this node's vote.
    fn describe_vote_wait(&self, now: Instant) -> Option<String> {
        let (ledger, member_id) = (self.get_ledger(), self.process.member_id);
        ledger.saved.as_ref().filter(|_| self.departure.was_voter)?;
        let Some(settled) = self.departure.voter_survey.get_result(now) else {
            return Some(
                "no majority of the voters confirms that the ledger can continue without this node".to_owned(),
            );
        };
        let is_voter = ledger.is_consensus_member(member_id) || settled.contains_member(ledger, member_id);
        let (vote_count, majority_size) =
            settled.count_remaining_votes(ledger, |id| id != member_id && ledger.is_live(id));
        (is_voter && vote_count < majority_size).then(|| {
            format!(
                "without this node, the ledger has {vote_count} of the {majority_size} reachable voters that it needs"
            )
        })
    }

    /// Explains the removals that this node withholds as coordinator, and the one that was submitted through it.
    pub(super) fn list_removal_waits(&self, now: Instant) -> BTreeSet<String> {
        let submitted = self.departure.submitted_removal.iter().filter(|(_, time)| now - *time < SUBMISSION_TIMEOUT);
        let withheld = self.coordinator.iter().flat_map(|coordinator| coordinator.list_removal_targets());
        let targets = withheld.chain(submitted.map(|(targets, _)| targets));
        targets.filter_map(|targets| describe_removal_wait(self.get_ledger(), targets)).collect()
    }
}
