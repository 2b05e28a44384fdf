//! The founders' recovery, as a signed restart. No node chooses between two histories.
//!
//! 1. A [`query`] shows the founders which histories the reachable members hold, and who is silent.
//! 2. They sign a generation, a ledger, the voters, and whether they accept a loss.
//! 3. The first voter checks those conditions, collects promises, and seals the generation's first ledger ([`restart`]).
//!    Validators countersign that ledger if the founders have named them ([`verification`]).
//! 4. [`handshakes`] carry the sealed document. A node that sees it stops ([`suspension`]), archives its ledger
//!    ([`superseded`]) and follows. Two documents of one generation halt it, and so does a history of its own that the
//!    restart lacks, unless the founders have accepted that loss ([`succession`]).
//!
//! The validator signs nothing while [`RecoveryRole::is_generation_suspended`]. The same procedure starts the first chain of
//! a run that an earlier release has stored.

mod base;
mod comparison;
mod countersignatures;
mod handshakes;
mod query;
mod reports;
mod restart;
mod results_time;
mod succession;
mod superseded;
mod suspension;
mod verification;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

pub(crate) use self::handshakes::CoordinatorContact;
use self::handshakes::{HandshakeSchedule, select_ledger_sources};
use self::query::LedgerQuery;
pub(crate) use self::reports::exceeds_fault_tolerance;
use self::restart::{Restart, RestartOutcome};
use self::results_time::{ResultsTime, read_stored_results_time};
use self::superseded::{SupersededHistory, read_lost_proposals, read_revoked_keys};
pub(crate) use self::suspension::PROMISE_LOG_NAME;
use self::suspension::{Suspension, get_restart_rank, read_stored_promise};
use crate::context::Context;
use crate::feed::EndorsedLedger;
use crate::identity::PublicKey;
use crate::io::StoredContents;
use crate::ledger::Ledger;
use crate::ledger::admission::Proposal;
use crate::ledger::recovery::{LedgerId, LedgerSummary, RestartDocument, RestartWitness};
use crate::message::{LedgerReport, RecoveryMessage, RecoveryRefusal, RestartDraft};
use crate::status::{HALTED_ACTIVITY, LedgerQueryResult, Status};
use crate::stored_records::RecordError;
use crate::version::Version;

/// A refusal answers the submissions of this long after it, so that one in transit starts no further attempt.
const REFUSAL_DURATION: Duration = Duration::from_secs(3);
/// `status` mentions a submission or a refusal for this long.
const NOTICE_DURATION: Duration = Duration::from_secs(60);
const HISTORY_CHOICE: &str = "that history is stopped and kept until the founders choose one with `shapeshift propose \
                              recover --accept-loss`, whose --dry-run lists both";

pub(crate) fn check_recovery_records(contents: &StoredContents) -> Result<(), RecordError> {
    read_stored_promise(contents)?;
    read_stored_results_time(contents)?;
    read_revoked_keys(contents)?;
    read_lost_proposals(contents).map(drop)
}

/// What the rest of the node must do after the role has handled an input.
pub(crate) enum RecoveryOutcome {
    /// Archive `version`, and call [`RecoveryRole::send_report`].
    SendReport { peer: PublicKey, version: Option<Version>, named_ledger: Box<LedgerId> },
    /// The first voter of a restart asks for the present or the archived ledger.
    SendLedger { peer: PublicKey, is_archived: bool },
    /// Call [`RecoveryRole::countersign_draft`] for the first voter `peer`.
    VerifyDraft { peer: PublicKey, draft: Box<RestartDraft> },
    /// `peer` claims a ledger with `index`, which supersedes this node's.
    RequestLedger { peer: PublicKey, index: u64 },
    /// `peer` claims another history of this generation.
    RequestForkProof { peer: PublicKey },
    /// This node has sealed the first ledger of a generation.
    InstallLedger(Box<Ledger>),
    /// A generation that lacks this node's admission has saved a version.
    AdmissionLost,
}

/// A restart that this node has passed to its first voter.
struct Submission {
    proposal: Proposal,
    time: Instant,
    refusal: Option<(RecoveryRefusal, Instant)>,
    /// When the first voter has last sent `RecoveryMessage::AwaitsReplay`.
    replay_time: Option<Instant>,
}

/// A vetted member that has recently claimed another history than that of this node's generation.
struct HaltedPeer {
    generation_number: u64,
    /// It does not follow the restart that has begun that generation.
    has_refused: bool,
    time: Instant,
}

pub(crate) struct RecoveryRole {
    query: Option<LedgerQuery>,
    query_result: Option<LedgerQueryResult>,
    submission: Option<Submission>,
    restart: Option<Restart>,
    /// The node that has last submitted `restart`.
    submitter: Option<PublicKey>,
    /// The last restart that this node has refused as its first voter.
    refusal: Option<(RecoveryRefusal, Instant)>,
    suspension: Suspension,
    handshakes: HandshakeSchedule,
    pub superseded: SupersededHistory,
    /// The ledger of a later generation that replaces this node's once that is archived.
    pub successor: Option<EndorsedLedger>,
    /// This process is the first voter of `successor`. It publishes that document only with a durable ledger.
    pub has_sealed_successor: bool,
    /// The peers that have sent a conflicting ledger which this node cannot authenticate.
    pub fork_witnesses: BTreeSet<PublicKey>,
    /// A peer has reported that this generation, which is later than the ledger's, lacks this node's admission.
    excluding_generation: u64,
    /// This node does not follow the known document, and keeps its ledger and its stage until a later one arrives.
    exceeds_accepted_loss: bool,
    pub results_time: ResultsTime,
    halted_peers: BTreeMap<PublicKey, HaltedPeer>,
    /// The vetted members that reject this generation because of a replaced founder.
    revoking_peers: BTreeSet<PublicKey>,
}

impl RecoveryRole {
    pub fn new(context: &mut Context, contents: &StoredContents) -> Self {
        Self {
            query: None,
            query_result: None,
            submission: None,
            restart: None,
            submitter: None,
            refusal: None,
            suspension: Suspension::new(context, contents),
            handshakes: HandshakeSchedule::new(context.now),
            superseded: SupersededHistory::new(context.ledger, contents),
            successor: None,
            has_sealed_successor: false,
            fork_witnesses: BTreeSet::new(),
            excluding_generation: 0,
            exceeds_accepted_loss: false,
            results_time: ResultsTime::new(contents),
            halted_peers: BTreeMap::new(),
            revoking_peers: BTreeSet::new(),
        }
    }

    /// Whether this node must not help to make any further entry of its generation final.
    pub fn is_generation_suspended(&self, ledger: &Ledger, now: Instant) -> bool {
        self.suspension.get_lease(ledger, now).is_some()
            || self.suspension.has_ended_generation(ledger)
            || self.successor.is_some()
    }

    /// Whether a restart has stopped this node until the founders choose a history.
    fn is_halted(&self, ledger: &Ledger) -> bool {
        self.exceeds_accepted_loss
            || self.suspension.has_conflicting_documents()
            || !self.suspension.get_revoking_changes(ledger).is_empty()
    }

    /// Forgets the claims of other histories, which a new generation has resolved.
    pub fn clear_witnesses(&mut self) {
        (self.fork_witnesses, self.revoking_peers) = Default::default();
    }

    /// Starts a query unless one is running.
    pub fn start_query(&mut self, context: &Context) {
        self.query_result = None;
        self.query.get_or_insert_with(|| LedgerQuery::new(context));
    }

    pub fn get_query_result(&self) -> Option<&LedgerQueryResult> {
        self.query_result.as_ref()
    }

    /// Passes a restart to its first voter. It may be lost, so the submitter repeats it.
    pub fn submit_restart(&mut self, context: &mut Context, proposal: Box<Proposal>) {
        let Some(&first_voter) = proposal.get_recovery_voters().and_then(<[_]>::first) else { return };
        let previous = self.submission.take().filter(|previous| previous.proposal.terms == proposal.terms);
        let replay_time = previous.as_ref().and_then(|previous| previous.replay_time);
        let refusal = previous.and_then(|it| it.refusal).filter(|(_, time)| context.now - *time < REFUSAL_DURATION);
        self.submission = Some(Submission { proposal: (*proposal).clone(), time: context.now, refusal, replay_time });
        context.environment.send_public_message(first_voter, RecoveryMessage::Submit(proposal));
    }

    /// `peer` acts as a member that the ledger lacks, so an ended generation may have admitted it.
    pub fn record_unknown_sender(&mut self, peer: PublicKey) {
        self.handshakes.record_unknown_sender(peer);
    }

    /// Whether the running restart has asked `peer` for its ledger.
    pub fn is_ledger_source(&self, peer: &PublicKey) -> bool {
        self.restart.as_ref().is_some_and(|restart| restart.is_ledger_source(peer))
    }

    /// Handles a message from any peer that is not removed, or a handshake from any peer.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        peer: PublicKey,
        message: RecoveryMessage,
    ) -> Option<RecoveryOutcome> {
        let (ledger, now) = (context.ledger, context.now);
        let is_member = ledger.find_member_id(&peer).is_some();
        let is_first_voter = |proposal: &Proposal| proposal.get_recovery_voters().and_then(<[_]>::first) == Some(&peer);
        match message {
            RecoveryMessage::Query(named_ledger) if is_member => {
                return Some(RecoveryOutcome::SendReport { peer, version: None, named_ledger });
            }
            RecoveryMessage::Submit(proposal) if is_member => self.handle_submission(context, peer, *proposal),
            RecoveryMessage::Refused(refusal) => {
                let submission = self.submission.as_mut()?;
                if is_first_voter(&submission.proposal)
                    && submission.proposal.compute_restart_digest() == refusal.restart_digest
                {
                    submission.refusal = Some((refusal, now));
                }
            }
            RecoveryMessage::AwaitsReplay => {
                self.submission.as_mut().filter(|it| is_first_voter(&it.proposal))?.replay_time = Some(now)
            }
            RecoveryMessage::Prepare { document, version, named_ledger, requires_promise }
                if is_first_voter(&document.proposal) =>
            {
                // Without a lease, the report shows which restart has used the generation.
                let has_lease = self.handle_preparation(context, &document, requires_promise)?;
                return Some(RecoveryOutcome::SendReport {
                    peer,
                    version: version.filter(|_| has_lease),
                    named_ledger,
                });
            }
            RecoveryMessage::Report(report) => {
                self.query
                    .iter_mut()
                    .for_each(|query| query.reports.insert_report(ledger, now, peer, (*report).clone()));
                self.restart.as_mut()?.insert_report(context, peer, *report);
            }
            RecoveryMessage::LedgerRequest { is_archived }
                if self.suspension.get_lease(ledger, now).is_some_and(is_first_voter) =>
            {
                return Some(RecoveryOutcome::SendLedger { peer, is_archived });
            }
            RecoveryMessage::Ledger(snapshot) if self.is_ledger_source(&peer) => {
                self.restart.as_mut()?.handle_snapshot(context, peer, &snapshot)
            }
            RecoveryMessage::Draft(draft) if self.find_unverified_restart(ledger, &peer).is_some() => {
                return Some(RecoveryOutcome::VerifyDraft { peer, draft });
            }
            RecoveryMessage::Countersignature(signature) => {
                self.restart.as_mut()?.add_countersignature(context, peer, signature)
            }
            RecoveryMessage::Handshake(handshake) => return self.handle_handshake(context, peer, &handshake),
            _ => {}
        }
        None
    }

    fn handle_submission(&mut self, context: &mut Context, peer: PublicKey, proposal: Proposal) {
        let restart_digest = proposal.compute_restart_digest();
        if let Some((refusal, time)) = &self.refusal
            && refusal.restart_digest == restart_digest
            && context.now - *time < REFUSAL_DURATION
        {
            return context.environment.send_public_message(peer, RecoveryMessage::Refused(refusal.clone()));
        }
        if proposal.get_recovery_generation() > Some(context.ledger.get_generation_number())
            && self.successor.is_none()
            && self.restart.as_ref().is_none_or(|restart| restart.is_replaceable_by(&proposal))
        {
            let archived = self.superseded.get_archived_ledger().map(|archived| &archived.ledger);
            let promised = self.suspension.get_promised_restart();
            self.restart = Restart::start(context, proposal, archived, promised).or(self.restart.take());
        }
        if self
            .restart
            .as_ref()
            .is_some_and(|restart| restart.get_proposal().compute_restart_digest() == restart_digest)
        {
            self.submitter = Some(peer);
            if self.restart.as_ref().is_some_and(|restart| restart.awaits_replay(context.now)) {
                context.environment.send_public_message(peer, RecoveryMessage::AwaitsReplay);
            }
        }
    }

    /// Returns whether the restart has suspended this node, or `None` if it gets no answer.
    fn handle_preparation(
        &mut self,
        context: &mut Context,
        document: &RestartDocument,
        requires_promise: bool,
    ) -> Option<bool> {
        let proposal = &document.proposal;
        // This node's own restart holds no lease until its first request arrives.
        let is_outranked = |restart: &Restart| get_restart_rank(restart.get_proposal()) > get_restart_rank(proposal);
        if self.restart.as_ref().is_some_and(is_outranked)
            || context.environment.get_unix_time().as_secs() > proposal.terms.expires_at
            || !document.verify_proposal(context.ledger)
        {
            return None;
        }
        let has_lease = self.suspension.prepare_restart(context, proposal, requires_promise);
        self.restart.take_if(|restart| has_lease && !restart.get_proposal().has_same_restart(proposal));
        Some(has_lease)
    }

    /// Returns a report that compares with `named_ledger`, without what only the other roles know.
    pub fn create_report(&self, context: &Context, named_ledger: &LedgerId) -> LedgerReport {
        let (ledger, suspension) = (context.ledger, &self.suspension);
        let promised = suspension.get_promised_restart();
        let promised = promised.filter(|_| suspension.is_promise_durable() && suspension.has_ended_generation(ledger));
        let archived = self.superseded.get_archived_ledger();
        LedgerReport {
            ledger: LedgerSummary::from_comparison(ledger, named_ledger),
            archived_ledger: archived.map(|it| LedgerSummary::from_comparison(&it.ledger, named_ledger)),
            restarts: [suspension.list_restarts(ledger), suspension.list_preceding_restarts(ledger, context.now)]
                .concat(),
            locked_entry: None,
            is_settled: true,
            retained_version: None,
            is_loading_version: false,
            promised_id: promised.map(Proposal::compute_restart_digest),
            witness: promised.map(|proposal| RestartWitness::sign_promise(proposal, &context.environment.signer)),
            final_state: None,
            base_digests: [None; 2],
            is_halted: self.is_halted(ledger),
            has_lost_votes: false,
            unix_time: context.environment.get_unix_time(),
        }
    }

    pub fn handle_tick(&mut self, context: &mut Context, contact: CoordinatorContact) -> Option<RecoveryOutcome> {
        let generation_number = context.ledger.get_generation_number();
        self.halted_peers
            .retain(|_, it| it.generation_number == generation_number && context.now - it.time < NOTICE_DURATION);
        if self.handshakes.start_round(context.now) {
            self.suspension.retry_write(context);
            self.send_due_handshakes(context, contact);
            self.superseded.repeat_revocations(context);
        }
        if let Some(result) = self.query.as_mut().and_then(|query| query.poll_result(context, self.halted_peers.keys()))
        {
            (self.query, self.query_result) = (None, Some(result));
        }
        let outcome = self.restart.as_mut()?.poll_outcome(context)?;
        let restart = self.restart.take()?;
        let (proposal_id, restart_digest) =
            (restart.get_proposal().terms.id, restart.get_proposal().compute_restart_digest());
        match outcome {
            RestartOutcome::Sealed(ledger) => return Some(RecoveryOutcome::InstallLedger(ledger)),
            RestartOutcome::Refused(reason) => {
                let refusal = RecoveryRefusal { proposal_id, restart_digest, reason };
                self.refusal = Some((refusal.clone(), context.now));
                context.environment.send_public_message(self.submitter?, RecoveryMessage::Refused(refusal));
            }
            RestartOutcome::Abandoned => {}
        }
        None
    }

    fn send_due_handshakes(&mut self, context: &mut Context, contact: CoordinatorContact) {
        let ledger = context.ledger;
        let mut peers = BTreeSet::from_iter(self.handshakes.select_absent_members(context, contact));
        if self.suspension.has_ended_generation(ledger) || ledger.awaits_upgrade() {
            peers.extend(select_ledger_sources(context));
            let restarts = self.suspension.list_restarts(ledger);
            peers.extend(restarts.iter().filter_map(|proposal| proposal.get_recovery_voters()?.first()));
        }
        if !self.suspension.get_documents().is_empty() {
            let is_removed =
                |peer: &PublicKey| ledger.find_member_id(peer).is_some_and(|it| ledger.admission.is_removed(it));
            peers.extend(self.handshakes.take_new_peers(context).into_iter().filter(|peer| !is_removed(peer)));
        }
        peers.remove(&context.environment.public_key);
        if !peers.into_iter().all(|peer| self.send_handshake(context, peer)) {
            self.handshakes.handle_new_document();
        }
    }

    pub fn handle_ledger_change(&mut self, context: &mut Context) {
        let generation_number = Some(context.ledger.get_generation_number());
        self.restart.take_if(|restart| restart.get_proposal().get_recovery_generation() <= generation_number);
        self.superseded.handle_ledger_change(context.ledger);
        if self.suspension.handle_ledger_change(context) {
            self.handshakes.handle_new_document();
        }
    }

    pub fn handle_storage_result(&mut self, request_id: u64, is_durable: bool) {
        self.suspension.handle_storage_result(request_id, is_durable);
        self.superseded.handle_storage_result(request_id, is_durable);
    }

    pub fn describe_activity(&self, ledger: &Ledger, now: Instant, status: &mut Status) {
        let admission_loss = (self.excluding_generation > ledger.get_generation_number()).then(|| {
            "a recovery has continued a history that lacks this admission; unless the founders return to this node's \
             history, join with a new key and invitation"
                .to_owned()
        });
        let restart_wait = self.restart.as_ref().and_then(|restart| restart.describe_wait(now));
        let excess_loss = self.exceeds_accepted_loss.then(|| {
            let has_removed_voter = self.suspension.get_documents().iter().any(|it| it.has_removed_voter(ledger));
            let cause = if has_removed_voter {
                "has removed the first voter of a recovery, and follows only one with another first --voter"
            } else {
                "has continued after a recovery that lacks it"
            };
            format!("this node's history, with saved step {}, {cause}; {HISTORY_CHOICE}", ledger.get_saved_step())
        });
        let wait_reason = restart_wait.or(excess_loss).or_else(|| self.superseded.describe_wait());
        let wait_reason = wait_reason.or_else(|| self.suspension.describe_wait(ledger, now));
        let reasons = admission_loss.filter(|_| !self.exceeds_accepted_loss).into_iter().chain(wait_reason);
        status.wait_reasons.splice(..0, reasons);
        if self.is_halted(ledger) {
            HALTED_ACTIVITY.clone_into(&mut status.activity);
        }
        if let Some((peer, HaltedPeer { has_refused, .. })) = self.halted_peers.iter().next() {
            let cause =
                if *has_refused { "has continued after the last recovery" } else { "conflicts with this node's" };
            status.warnings.push(format!("member {peer} holds another history, which {cause}; {HISTORY_CHOICE}"));
        }
        status.warnings.extend(self.superseded.list_warnings(ledger));
        let is_pending =
            |proposal: &Proposal| proposal.get_recovery_generation() > Some(ledger.get_generation_number());
        let submission =
            self.submission.as_ref().filter(|it| now - it.time < NOTICE_DURATION && is_pending(&it.proposal));
        match submission {
            Some(Submission { refusal: Some((refusal, time)), .. }) => {
                status.warnings.push(format!("the last recovery was refused: {refusal}"));
                status.recovery_refusal = (now - *time < REFUSAL_DURATION).then(|| refusal.clone());
            }
            Some(Submission { replay_time: Some(time), .. }) if now - *time < NOTICE_DURATION => {
                status.wait_reasons.insert(0, crate::status::REPLAY_WAIT_REASON.to_owned())
            }
            Some(Submission { proposal, .. }) if self.restart.is_none() => {
                let first_voter = proposal.get_recovery_voters().and_then(<[_]>::first);
                status.wait_reasons.extend(first_voter.map(|voter| {
                    format!(
                        "the recovery waits for its first voter {voter}; if that node is running, its status says why"
                    )
                }));
            }
            _ => {}
        }
    }
}
