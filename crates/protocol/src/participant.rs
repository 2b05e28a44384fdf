//! An admitted node: routes inputs to its roles (replica, stage group, coordinator) and tells them when the ledger
//! changes.

mod address_book;
mod consensus;
mod control_messages;
mod departure;
mod departure_barrier;
mod fork;
mod ledger_updates;
mod pause;
mod recovery;
mod status;
mod voter_search;

use std::any::Any;
use std::time::{Duration, Instant};

use rand::Rng;
use shapeshift_model::compute::StateId;

use self::address_book::AddressBook;
use self::departure::Departure;
pub(crate) use self::departure::REJOIN_WAIT_REASON;
use self::departure_barrier::DepartureBarrier;
use self::fork::Fork;
pub(crate) use self::fork::read_stored_fork;
use self::voter_search::VoterSearch;
use crate::admission::{AdmissionOutcome, AdmissionRole};
use crate::context::{Context, Environment};
use crate::control::{
    BottleneckRelay, BrokenLinks, CloneDetector, Coordinator, CoordinatorRelay, DelayMonitor, MetricsPoller,
    OmissionMonitor, ProposalRouter, ReportMonitor, StageGroup, StandbyLinks, StandbyReports, Subscribers,
    check_evictions, notify_validators,
};
use crate::event::Event;
use crate::feed::{EndorsedLedger, LedgerFeed};
use crate::identity::PublicKey;
use crate::io::{ExitReason, Input, StoredContents};
use crate::ledger::admission::Redemption;
use crate::ledger::serving::FinalCharges;
use crate::ledger::{Ledger, MemberId, Registration};
use crate::message::{AdmissionMessage, Message};
use crate::recovery::RecoveryRole;
use crate::replica::{Replica, ReplicaJobResult};
use crate::serving::{Serving, handle_final_charges};
use crate::validator::{Validator, detect_empty_disk};
use crate::version::Version;

/// A leaving node that cannot leave its replica set exits after this long, once others hold the saved version.
const LEAVE_TIMEOUT: Duration = Duration::from_secs(5);

/// Who this process is. It is separate from the roles so that a context can borrow the ledger while they change.
struct Process {
    feed: LedgerFeed,
    member_id: MemberId,
    stage_index: usize,
    incarnation: u64,
}

impl Process {
    fn get_context<'a>(&'a self, environment: &'a mut Environment) -> Context<'a> {
        let Self { member_id, stage_index, incarnation, .. } = *self;
        Context {
            now: environment.now,
            environment,
            ledger: self.feed.get_ledger(),
            member_id,
            stage_index,
            incarnation,
        }
    }
}

pub(crate) struct Participant {
    process: Process,
    validator: Validator,
    admission: AdmissionRole,
    recovery: RecoveryRole,
    replica: Replica,
    serving: Serving,
    group: StageGroup,
    broken_links: BrokenLinks,
    report_monitor: ReportMonitor,
    standby_links: StandbyLinks,
    coordinator: Option<Coordinator>,
    subscribers: Subscribers,
    coordinator_relay: CoordinatorRelay,
    standby_reports: StandbyReports,
    is_registered: bool,
    registration: Option<Registration>,
    /// The process registers again until its `registration_count` has reached this.
    required_registration_count: u64,
    address_book: AddressBook,
    voter_search: VoterSearch,
    /// The ledger index before the last proposal that this validator has refused, and the reason.
    refused_proposal: Option<(u64, String)>,
    fork: Option<Fork>,
    /// See `Status::history_id`.
    history_id: u32,
    /// When this process started or last reached the coordinator.
    contact_time: Instant,
    /// The number of committed rotations, and when this process saw it change.
    last_rotation: (Option<u64>, Instant),
    delay_monitor: DelayMonitor,
    metrics_poller: MetricsPoller,
    bottleneck_relay: BottleneckRelay,
    proposal_router: ProposalRouter,
    omission_monitor: OmissionMonitor,
    clone_detector: CloneDetector,
    leave_deadline: Option<Instant>,
    pause: Option<pause::PendingPause>,
    departure: Departure,
    departure_barrier: DepartureBarrier,
    has_exited: bool,
}

impl Participant {
    /// Returns `None` if the ledger in `endorsed` does not name this node.
    pub fn new(
        environment: &mut Environment,
        endorsed: EndorsedLedger,
        contents: StoredContents,
        redemption: Option<Redemption>,
    ) -> Option<Self> {
        let ledger = &endorsed.ledger;
        let member_id = ledger.find_member_id(&environment.public_key)?;
        let stage_index = ledger.members[&member_id].stage_index;
        environment.outbox.report_admission(ledger.genesis.clone(), stage_index);
        let incarnation = environment.rng.random_range(1..=u64::MAX);
        detect_empty_disk(environment, &contents);
        let process = Process { feed: LedgerFeed::new(environment, endorsed), member_id, stage_index, incarnation };
        let group = StageGroup::new(environment.now);
        let mut participant = Self {
            validator: Validator::new(environment.now, &contents, process.feed.get_ledger()),
            admission: AdmissionRole::new(&mut process.get_context(environment), redemption, &contents),
            fork: Fork::load_unresolved(&contents, process.feed.get_ledger()),
            recovery: RecoveryRole::new(&mut process.get_context(environment), &contents),
            serving: Serving::new(&contents),
            departure: Departure::new(&contents),
            history_id: incarnation as u32,
            replica: Replica::new(contents),
            process,
            group,

            broken_links: BrokenLinks::default(),
            report_monitor: ReportMonitor::default(),
            standby_links: StandbyLinks::default(),
            coordinator: None,
            subscribers: Subscribers::default(),
            coordinator_relay: CoordinatorRelay::default(),
            standby_reports: StandbyReports::default(),
            is_registered: false,
            registration: None,
            required_registration_count: 0,
            address_book: AddressBook::default(),
            voter_search: VoterSearch::default(),
            refused_proposal: None,
            contact_time: environment.now,
            last_rotation: (None, environment.now),
            delay_monitor: DelayMonitor::default(),
            metrics_poller: MetricsPoller::default(),
            bottleneck_relay: BottleneckRelay::default(),
            proposal_router: ProposalRouter::default(),
            omission_monitor: OmissionMonitor::default(),
            clone_detector: CloneDetector::default(),
            leave_deadline: None,
            pause: None,
            departure_barrier: DepartureBarrier::default(),
            has_exited: false,
        };
        participant.handle_ledger_change(environment);
        Some(participant)
    }

    pub fn get_ledger(&self) -> &Ledger {
        self.process.feed.get_ledger()
    }

    /// Whether this node is a current replica outside stage 0 and the committee, and has a working lead other than itself.
    pub fn is_follower(&self, environment: &Environment) -> bool {
        self.process.stage_index != 0
            && !self.validator.is_running()
            && self.replica.is_current()
            && self.group.has_punctual_lead(environment.now, environment.timeout_margin)
    }

    pub fn get_stage_margin(&self) -> Duration {
        self.group.get_stage_margin()
    }

    pub fn get_saved_state(&self) -> Option<(Version, StateId)> {
        let version = self.get_ledger().get_saved_version(self.process.stage_index)?;
        Some((version, self.replica.find_state(version)?))
    }

    pub fn sign_final_charges(&self, environment: &Environment) -> Vec<FinalCharges> {
        self.serving.sign_final_charges(self.get_ledger(), environment, self.process.incarnation)
    }

    pub fn verify_peer_stage(&self, environment: &mut Environment, peer: &PublicKey) -> Option<usize> {
        let context = &mut self.process.get_context(environment);
        let ledger = context.ledger;
        context.request_certificate(
            ledger.find_member_id(peer).filter(|member_id| ledger.admission.is_active(*member_id))?,
        );
        context.environment.gate.get_certified_stage(ledger, peer)
    }

    pub fn handle(&mut self, environment: &mut Environment, input: Input) {
        if self.has_exited {
            if let Input::Serving { request_id, request } = input {
                self.serving.handle_request_after_exit(&mut self.process.get_context(environment), request_id, request);
            }
            return;
        }
        if let Input::StorageFinished { request_id, result } = &input {
            self.process.feed.writer.handle_storage_result(environment, *request_id, result);
            self.validator.handle_storage_result(environment.now, *request_id, result);
        }
        let context = &mut self.process.get_context(environment);
        match input {
            Input::Tick => {
                self.validator.handle_tick(context.environment, &self.process.feed);
                let ledger = context.ledger;
                let is_voter = |peer: &PublicKey| ledger.find_member_id(peer).is_some_and(|id| ledger.is_voter(id));
                if let Err(error) = context.environment.check_peer_versions(is_voter) {
                    return self.request_exit(environment, error.into());
                }
                let has_contact = self.group.has_coordinator_contact(context.now);
                if self.clone_detector.check_supersession(context, has_contact) {
                    return self.request_exit(environment, ExitReason::Fenced);
                }
                if has_contact {
                    self.contact_time = context.now;
                    if let Some(announcement) = self.group.announcements.get_announcement() {
                        self.standby_links.refresh_connections(context, announcement.member_id);
                    }
                }
                self.group.announcements.renew_announcement(context);
                context.remove_expired_presence();
                if context.stage_index == 0 {
                    context.environment.unavailability_log.sample_ledger(ledger, context.now);
                    context.environment.withholding_log.sample_ledger(ledger, context.now);
                }
                self.delay_monitor.handle_tick(context, self.last_rotation.1, has_contact);
                self.serving.handle_tick(context, |version| self.replica.find_weights(version));
                self.replica.handle_tick(context, self.group.is_established_lead(context.now));
                self.subscribers.send_due_batch(context);
                self.broadcast_bottleneck(environment);
                self.advance_voter_search(environment);
                self.advance_recovery(environment);
                let context = &mut self.process.get_context(environment);
                let outcome = self.admission.handle_tick(context, self.leave_deadline.is_some());
                self.handle_admission_outcome(environment, outcome);
                self.advance_control(environment);
            }
            Input::Message { peer, message } => self.handle_message(environment, peer, message),
            Input::JobFinished(result) => match result.output.map(|it| (it as Box<dyn Any>).downcast()) {
                None => {}
                Some(Ok::<Box<ReplicaJobResult>, _>(output)) => {
                    self.replica.handle_job_result(context, *output, result.duration)
                }
                Some(Err(output)) => self.serving.handle_job_result(context, output),
            },
            Input::StorageFinished { request_id, result } => {
                self.recovery.handle_storage_result(request_id, result.is_ok());
                self.replica.handle_storage_result(context, request_id, result);
            }
            Input::FileRead(result) => self.replica.handle_file_contents(context, result),
            Input::ContentsRead(result) => self.replica.handle_directory_contents(context, result),
            Input::Consensus(event) => self.handle_consensus_event(environment, event),
            Input::Proposal { ledger_index, submissions } => {
                self.validator.set_pending_entry(ledger_index, submissions)
            }
            Input::SendCredit(_) => self.replica.handle_send_credit(context),
            Input::Datasets(datasets) => {
                self.serving.set_datasets(datasets.clone());
                self.replica.set_datasets(context, datasets);
            }
            Input::PartialDatasets(digests) => self.replica.set_partial_datasets(digests),
            Input::Spool(spool) => self.replica.set_spool(spool),
            Input::InitialWeights(weights) => self.replica.set_initial_weights(weights),
            Input::QueryLedgers => self.recovery.start_query(context),
            Input::SubmitProposal(proposal) if proposal.get_recovery_voters().is_some() => {
                self.recovery.submit_restart(context, proposal)
            }
            Input::SubmitProposal(proposal) => {
                self.departure.record_proposal(context, &proposal);
                self.admission.submit_proposal(context, proposal);
            }
            Input::Serving { request_id, request } => self.serving.handle_request(context, request_id, request),
            Input::Leave => self.request_departure(environment),
            Input::Pause => self.request_pause(environment, false),
            Input::GatewayPause => self.request_pause(environment, true),
            Input::HttpStopped => self.finish_draining(environment),
            Input::RefreshStageMetrics => self.metrics_poller.send_due_request(context, &self.group),
            Input::Links { .. } | Input::MemoryLimits(_) | Input::AddressesChanged(_) => {}
        }
        if self.replica.take_urgent_change() || !environment.proposals.is_empty() {
            self.advance_control(environment);
        }
        self.advance_consensus(environment);
        if !self.has_exited {
            self.process.feed.flush_log(environment);
        }
    }

    fn handle_message(&mut self, environment: &mut Environment, peer: PublicKey, message: Message) {
        let context = &mut self.process.get_context(environment);
        if AdmissionRole::refuse_removed_peer(context, peer, &message) {
            return;
        }
        if let Message::Admission(AdmissionMessage::FinalCharges(charges)) = message {
            return handle_final_charges(context, peer, *charges);
        }
        let Some(message) = self.handle_search_message(environment, peer, message) else { return };
        let context = &mut self.process.get_context(environment);
        if let Message::Admission(message) = message {
            let outcome = self.admission.handle_message(context, peer, message);
            return self.handle_admission_outcome(environment, outcome);
        }
        if let Message::Recovery(message) = message {
            let outcome = self.recovery.handle_message(context, peer, message);
            return self.handle_recovery_outcome(environment, outcome);
        }
        // The sender may have joined after this node's newest entry. It will retry.
        let Some(sender) = context.ledger.find_member_id(&peer) else {
            return self.recovery.record_unknown_sender(peer);
        };
        if matches!(&message, Message::Consensus(message) if message.get_votes().is_some()) {
            context.environment.vote_monitor.record_vote(peer, context.now);
        }
        match message {
            _ if self.fork.is_some() => self.handle_message_after_fork(environment, (peer, sender), message),
            _ if self.recovery.exceeds_accepted_loss() => {}
            Message::Consensus(message) => {
                self.validator.handle_message(environment, &self.process.feed, peer, message)
            }
            Message::Control(message) => self.handle_control_message(environment, peer, sender, message),
            Message::Feed(message) => self.handle_feed_message(environment, peer, message),
            Message::Step(message) => self.replica.handle_step_message(context, sender, message),
            Message::Serving(message) => self.serving.handle_message(context, sender, message),
            Message::Verification(message) => self.replica.handle_verification_message(context, sender, message),
            Message::Seed(message) => self.replica.handle_seed_message(context, sender, message),
            Message::Transfer(message) => self.replica.handle_transfer_message(context, sender, message),
            Message::Admission(_) | Message::Recovery(_) => {}
        }
    }

    fn handle_admission_outcome(&mut self, environment: &mut Environment, outcome: Option<AdmissionOutcome>) {
        match outcome {
            Some(AdmissionOutcome::Removed(accepted_loss)) => {
                accepted_loss.iter().for_each(|loss| self.record_unconfirmed_proposals(environment, loss));
                self.request_exit(environment, ExitReason::Removed)
            }
            Some(AdmissionOutcome::SendSnapshot(recipient)) => {
                if let Some(snapshot) = self.process.feed.create_snapshot() {
                    self.process.get_context(environment).send(recipient, AdmissionMessage::Ledger(snapshot).into());
                }
            }
            None => {}
        }
    }

    /// Refreshes this node's report, and lets the lead and the coordinator act.
    fn advance_control(&mut self, environment: &mut Environment) {
        if self.has_exited {
            return;
        }
        self.advance_pause(environment);
        self.advance_departure_barrier(environment);
        if self.advance_departure(environment) {
            return self.request_exit(environment, ExitReason::Left);
        }
        let context = &mut self.process.get_context(environment);
        if let Some(fork) = &mut self.fork {
            context.environment.proposals.clear();
            return fork.send_notices(context);
        }
        if self.recovery.is_generation_suspended(context.ledger, context.now) {
            return context.environment.proposals.clear();
        }
        self.admission.run_validator_tasks(context);
        refresh_registration(context, &mut self.registration, self.required_registration_count);
        let mut report = self.replica.get_report(context);
        report.registration.clone_from(&self.registration);
        if !self.admission.has_access(context.ledger, context.member_id) {
            (report.health.is_current, report.health.missing_input) = (false, None);
        }
        report.health.is_leaving = self.is_departure_reported();
        let has_contact = self.group.has_coordinator_contact(context.now);
        let late_term = self.group.announcements.get_overdue_term(context, self.contact_time);
        notify_validators(context, report.health, self.group.get_process_age(context.now), late_term);
        let coordinator_id = self.group.announcements.get_consensus_leader();
        check_evictions(context, report.health, has_contact, coordinator_id);
        self.omission_monitor.check_omissions(context, coordinator_id);
        report.unreachable_members = self.broken_links.find_unreachable_members(context, has_contact);
        let announcement = self.group.announcements.get_announcement().filter(|_| has_contact);
        self.report_monitor.check_own_state(context, report.health, announcement.map(|it| it.member_id));
        if announcement.is_some() {
            self.metrics_poller.poll_while_stalled(context, &self.group);
        }
        self.group.set_own_report(context, report);
        let proposals = std::mem::take(&mut context.environment.proposals);
        match &mut self.coordinator {
            Some(coordinator) => coordinator.queue_commands(proposals),
            None => self.proposal_router.route_proposals(context, &self.group, proposals),
        }
        self.advance_coordinator(environment);
    }

    fn advance_coordinator(&mut self, environment: &mut Environment) {
        let is_suspended = self.recovery.is_generation_suspended(self.get_ledger(), environment.now);
        if let Some(coordinator) = self.coordinator.as_mut().filter(|_| !is_suspended) {
            let held_step = self.replica.get_held_position().map_or(0, |position| position.step);
            // Joiners that wait for the next epoch trigger a rotation, so that churn cannot outpace it.
            let has_waiting_members = self.process.feed.get_ledger().admission.get_waiting_count() > 0;
            coordinator.propose_next_entry(&mut self.process.get_context(environment), held_step, has_waiting_members);
        }
    }

    /// See `Node::request_read_barrier`.
    pub fn request_read_barrier(&mut self) -> Option<u64> {
        let recorded_count = self.get_ledger().members.get(&self.process.member_id)?.registration_count;
        // A registration that is already signed may have committed long ago.
        let signed_count = self.registration.as_ref().map_or(0, |registration| registration.registration_count);
        // A replaced history can lower both counts while an earlier barrier is pending.
        self.required_registration_count = self.required_registration_count.max(recorded_count.max(signed_count) + 1);
        Some(self.required_registration_count)
    }

    fn request_exit(&mut self, environment: &mut Environment, reason: ExitReason) {
        self.has_exited = true;
        if matches!(reason, ExitReason::Removed | ExitReason::RemovedByVerdict(_) | ExitReason::AdmissionLost) {
            let warnings = self.recovery.superseded.describe_lost_proposals(self.get_ledger());
            warnings.for_each(|warning| environment.emit_event(Event::ProposalsLost { warning }));
        }
        environment.outbox.request_exit(reason);
    }
}

/// Keeps a signed registration ready for as long as the ledger lacks this process or its addresses.
fn refresh_registration(context: &Context, registration: &mut Option<Registration>, required_count: u64) {
    let Context { ledger, member_id, incarnation, .. } = *context;
    let Environment { addresses, signer, .. } = &*context.environment;
    let is_current =
        |member: &crate::ledger::Member| member.addresses == *addresses && member.registration_count >= required_count;
    if context.is_registered() && is_current(&ledger.members[&member_id]) {
        *registration = None;
    } else if registration.as_ref().is_none_or(|next| !next.is_next(ledger) || next.addresses != *addresses) {
        *registration = Some(Registration::new(ledger, member_id, incarnation, addresses, signer));
    }
}
