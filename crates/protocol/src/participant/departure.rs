//! When a node that was asked to leave may exit, and why a removal waits.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use super::{LEAVE_TIMEOUT, Participant};
use crate::context::{Context, Environment};
use crate::control::{describe_handover_wait, describe_removal_wait, list_removal_targets};
use crate::held_copies::{HeldDatasets, describe_sourceless_dataset};
use crate::io::StoredContents;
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
        let (ledger, now, member_id) = (self.get_ledger(), environment.now, self.process.member_id);
        let Some(deadline) = self.leave_deadline else { return false };
        let is_promotable = self.replica.follows_saved_version() && ledger.admission.is_active(member_id);
        let is_signer = ledger.ratifications.awaits_signer(environment.public_key);
        let has_waited = match (ledger.is_replica(member_id) || is_signer, is_promotable) {
            (true, _) => now >= deadline,
            (false, true) => now + LEAVE_TIMEOUT >= deadline + PROMOTION_TIMEOUT,
            (false, false) => true,
        };
        has_waited && self.describe_handover_wait().is_none()
    }

    pub(super) fn describe_handover_wait(&self) -> Option<String> {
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
            .or_else(|| self.describe_vote_wait())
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

    /// Says why the validators still need this node's vote.
    fn describe_vote_wait(&self) -> Option<String> {
        let (ledger, member_id) = (self.get_ledger(), self.process.member_id);
        ledger.saved.as_ref().filter(|_| ledger.is_validator(member_id))?;
        let (vote_count, quorum) = ledger.count_validator_votes(|id| id != member_id && ledger.is_live(id));
        (vote_count < quorum).then(|| {
            format!("without this node, the ledger has {vote_count} of the {quorum} reachable validators that it needs")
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
