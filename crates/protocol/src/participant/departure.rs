//! When a node that was asked to leave may exit, and why a removal waits.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use super::{LEAVE_TIMEOUT, Participant};
use crate::context::{Context, Environment, SurveyStart};
use crate::control::{
    DepartureCheck, DepartureKind, describe_removal_wait, is_signing_member, list_removal_targets, list_successors,
};
use crate::held_copies::{HeldCopies, describe_sourceless_dataset};
use crate::io::StoredContents;
use crate::ledger::MemberId;
use crate::ledger::admission::Proposal;
use crate::ledger::committee::VALIDATOR_STAGE_COUNT;
use crate::message::Health;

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
    /// Why the run still needs this leaving node.
    pub wait_reason: Option<String>,
    /// Present once the ledger is known to be current.
    pub survey_start: Option<SurveyStart>,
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
    /// Handles `Input::Leave`.
    pub(super) fn request_departure(&mut self, environment: &mut Environment) {
        self.pause = None;
        self.leave_deadline.get_or_insert(environment.now + LEAVE_TIMEOUT);
        self.departure.wait_reason = self.describe_handover_wait(&self.process.get_context(environment), &|_| false);
    }

    /// Returns whether this node is leaving and may exit now.
    pub(super) fn advance_departure(&mut self, environment: &mut Environment) -> bool {
        let Some(deadline) = self.leave_deadline else { return false };
        let context = &mut self.process.get_context(environment);
        let Context { ledger, now, member_id, .. } = *context;
        if self.departure_barrier.is_passed && ledger.is_quorum_member(member_id) {
            let start = *self.departure.survey_start.get_or_insert(SurveyStart::new(ledger, now));
            context.request_presence(start, list_successors(ledger, &[member_id].into()));
            let (copies, is_source) = (self.list_departing_copies(context), |id| context.may_be_source(start, id));
            let copies = copies.list_scarce_copies(ledger, &[member_id].into(), true, &is_source);
            context.request_copy_checks(start, copies);
        }
        self.departure.wait_reason = self.describe_handover_wait(context, &|_| false);
        let public_key = context.environment.public_key;
        // A signature that the ratification could do without still widens its margin.
        let can_sign = ledger.ratifications.list_missing_signers().any(|signer| signer == public_key)
            && context.environment.ledger_log.failure.is_none()
            && !self.group.own_report.health.has_storage_failed;
        let is_promotable = self.replica.follows_saved_version() && ledger.admission.is_active(member_id);
        let has_waited = match (ledger.is_replica(member_id) || is_signing_member(ledger, member_id), is_promotable) {
            (true, _) => now >= deadline && !can_sign,
            (false, true) => now + LEAVE_TIMEOUT >= deadline + PROMOTION_TIMEOUT,
            (false, false) => true,
        };
        has_waited && self.departure.wait_reason.is_none()
    }

    pub(super) fn answer_presence_request(&self, environment: &mut Environment, sender: MemberId, ledger_index: u64) {
        // A gateway reports its departure only after its charges.
        let is_leaving = self.leave_deadline.is_some();
        let health = Health { is_leaving, ..self.group.own_report.health };
        self.process.get_context(environment).answer_presence_request(sender, ledger_index, health);
    }

    fn list_departing_copies<'a>(&self, context: &Context<'a>) -> HeldCopies<'a> {
        let (ledger, held_datasets) = (context.ledger, &context.environment.held_datasets);
        let datasets =
            &held_datasets.list_needed_digests(ledger, context.member_id) - &held_datasets.unverified_digests;
        HeldCopies { datasets, ..self.replica.list_held_copies(ledger, context.stage_index) }
    }

    /// An exit permits the deletion of the directory, so for it no member `is_lost`: that member may yet return.
    pub(super) fn describe_handover_wait(
        &self,
        context: &Context,
        is_lost: &dyn Fn(MemberId) -> bool,
    ) -> Option<String> {
        let Context { ledger, member_id, stage_index, .. } = *context;
        let mut copies = self.list_departing_copies(context);
        // A first voter without a ledger starts from the genesis, which lists no checkpoint.
        let has_copies = copies.may_hold_saved_version
            || self.departure.had_archives
            || context.environment.held_datasets.had_shards_without_ledger;
        if !self.is_registered && ledger.saved.is_none() && has_copies {
            return Some(REJOIN_WAIT_REASON.to_owned());
        }
        if let Some(reason) = self.describe_charge_wait() {
            return Some(reason);
        }
        // A save in flight may count this node's acknowledgement, although the ledger has no saved version yet.
        let has_initial_weights = ledger.saved.is_none() && self.replica.get_held_position().is_some();
        if has_initial_weights && ledger.rotation.is_some() && ledger.is_quorum_replica(member_id) {
            return Some(format!("the run is saving this node's copy of the initial weights of stage {stage_index}"));
        }
        let is_vetted = ledger.is_quorum_member(member_id);
        copies.may_hold_saved_version =
            ledger.is_quorum_replica(member_id) || (is_vetted && copies.may_hold_saved_version);
        // An entry in flight may promote this node, or start the run with it.
        let may_become_validator = stage_index < VALIDATOR_STAGE_COUNT
            && ledger.admission.is_active(member_id)
            && (ledger.saved.is_none() || self.replica.follows_saved_version());
        if is_vetted && !self.departure_barrier.is_passed {
            if ledger.saved.is_some() && (copies.may_hold_saved_version || !copies.checkpoints.is_empty()) {
                let step = ledger.get_saved_step();
                return Some(format!(
                    "no coordinator confirms that other replicas hold step {step} of stage {stage_index}"
                ));
            } else if is_signing_member(ledger, member_id) || may_become_validator {
                return Some("no coordinator confirms that the other validators can do without this node".to_owned());
            }
        }
        let find_presence = |id| context.find_presence(self.departure.survey_start?, id);
        let check = DepartureCheck {
            ledger,
            kind: DepartureKind::Exit,
            member_ids: &[member_id].into(),
            copies,
            // No save relies on an open member, so it asks nobody.
            is_source: &|id| !is_vetted || find_presence(id).is_some_and(|health| health.is_source()),
            has_intact_copy: &|id, copy| {
                !is_vetted || self.departure.survey_start.is_some_and(|start| context.has_intact_copy(start, id, copy))
            },
            is_signer: &|id| find_presence(id).is_some_and(|health| !health.is_leaving),
            is_lost,
        };
        let shortage = check.describe_shortage().map(|shortage| format!("without this node, {shortage}"));
        shortage.or_else(|| describe_dataset_wait(context, &check))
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

    /// Explains the removals that this node withholds as coordinator, and the one that was submitted through it.
    pub(super) fn list_removal_waits(&self, now: Instant) -> BTreeSet<String> {
        let submitted = self.departure.submitted_removal.iter().filter(|(_, time)| now - *time < SUBMISSION_TIMEOUT);
        let withheld = self.coordinator.iter().flat_map(|coordinator| coordinator.list_removal_targets());
        let targets = withheld.chain(submitted.map(|(targets, _)| targets));
        targets.filter_map(|targets| describe_removal_wait(self.get_ledger(), targets)).collect()
    }
}

/// Covers the shards that the ledger does not record, because this node is evicted or has not reported them yet.
fn describe_dataset_wait(context: &Context, check: &DepartureCheck) -> Option<String> {
    let (ledger, member_id, held_datasets) = (context.ledger, context.member_id, &context.environment.held_datasets);
    if context.stage_index != 0 || !ledger.is_quorum_member(member_id) {
        return None;
    }
    if held_datasets.had_shards_without_ledger && held_datasets.digests.is_none() {
        return Some("this node has not yet listed its datasets".to_owned());
    }
    let digests = held_datasets.list_irreplaceable_digests(ledger, member_id, |id| check.keeps_datasets(id));
    digests.first().map(|digest| format!("without this node, {}", describe_sourceless_dataset(*digest)))
}
