//! How the first voter carries out a signed restart. It checks the founders' conditions, and chooses nothing.
//!
//! In the first round, the members suspend the run, report their ledgers and archive the saved version. A refusal ends
//! the restart there, and the run resumes. In the second round they promise to end every earlier generation, and the
//! conditions are checked again with only the members that have promised. A verified restart then collects countersignatures.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use super::base::{RestartBase, announce_newer_addresses};
use super::countersignatures::{CountersignatureRound, describe_missing_verifiers};
use super::reports::{LedgerReports, exceeds_fault_tolerance, has_other_history, is_vetted_member, list_recipients};
use super::suspension::get_restart_rank;
use crate::context::Context;
use crate::identity::{PublicKey, Signature};
use crate::ledger::admission::{Proposal, get_majority_size};
use crate::ledger::recovery::{LedgerId, RestartDocument, RestartTerms};
use crate::ledger::{Ledger, MemberId};
use crate::message::{LedgerReport, RecoveryMessage, Snapshot};
use crate::version::Digest;

/// The lost voters' last entries may still be in transit, so the first round lasts at least this long.
const MIN_ROUND_DURATION: Duration = Duration::from_secs(3);
/// With reports from only a majority of some stage, a round waits this long for the rest.
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(5);
/// With reports from only a minority of some stage, the restart waits this long, which covers a redial of every peer.
const MINORITY_TIMEOUT: Duration = Duration::from_secs(12);
/// A member that does not supply the ledger that it claims within this time counts as silent.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(10);
/// Replaces `DELIVERY_TIMEOUT` for a vetted member that may be the last holder of a final entry. After it, the holder
/// of a checkpoint also substitutes for a holder of the saved version.
const HOLDER_TIMEOUT: Duration = Duration::from_secs(40);
const ROUND_TIMEOUT: Duration = Duration::from_secs(50);
/// Replaces `HOLDER_TIMEOUT` and `ROUND_TIMEOUT` for a stage whose only possible holders are replaying their logs.
const REPLAY_TIMEOUT: Duration = Duration::from_secs(3600);
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);
const PROMISE_REQUEST_INTERVAL: Duration = Duration::from_millis(250);

pub(super) enum RestartOutcome {
    /// The new generation's first ledger.
    Sealed(Box<Ledger>),
    /// No member has promised anything to this attempt.
    Refused(String),
    /// Some members may have promised, so the run may stay stopped until the next submission.
    Abandoned,
}

/// Why the restart cannot continue yet.
enum Obstacle {
    /// Further reports may remove it.
    Wait(String),
    Refusal(String),
}

struct PromiseRound {
    start_time: Instant,
    /// The members that have answered the first round.
    expected_members: BTreeSet<PublicKey>,
}

pub(super) struct Restart {
    document: RestartDocument,
    /// See [`Proposal::compute_restart_digest`].
    digest: Digest,
    /// This node had promised the restart before this attempt, so its disk is as new as an earlier attempt.
    has_earlier_promise: bool,
    /// Only other members know of an earlier attempt, so this node may have sealed it and lost that ledger.
    has_lost_attempt: bool,
    terms: RestartTerms,
    start_time: Instant,
    next_request_time: Instant,
    next_fetch_time: Instant,
    reports: LedgerReports,
    base: RestartBase,
    promise_round: Option<PromiseRound>,
    countersignature_round: Option<CountersignatureRound>,
}

impl Restart {
    /// Returns `None` unless `proposal` is an authentic restart that this node has to carry out. `promised` is the
    /// last restart that this node has promised.
    pub fn start(
        context: &Context,
        proposal: Proposal,
        archived: Option<&Ledger>,
        promised: Option<&Proposal>,
    ) -> Option<Self> {
        let (ledger, now) = (context.ledger, context.now);
        let terms = proposal.terms.action.get_restart_terms()?;
        let document = RestartDocument::from_proposal(ledger, proposal);
        if document.get_first_voter() != Some(context.environment.public_key) || !document.verify_proposal(ledger) {
            return None;
        }
        let mut base = RestartBase::new(terms.ledger.clone().unwrap_or_else(|| ledger.compute_id()));
        let _ = base.offer_ledger(ledger) || archived.is_some_and(|archived| base.offer_ledger(archived));
        let (reports, promise_round) = (LedgerReports::default(), None);
        let (start_time, next_request_time, next_fetch_time) = (now, now, now);
        Some(Self {
            digest: document.proposal.compute_restart_digest(),
            has_earlier_promise: promised.is_some_and(|promised| promised.has_same_restart(&document.proposal)),
            has_lost_attempt: false,
            document,
            terms,
            start_time,
            next_request_time,
            next_fetch_time,
            reports,
            base,
            promise_round,
            countersignature_round: None,
        })
    }

    pub fn get_proposal(&self) -> &Proposal {
        &self.document.proposal
    }

    /// A later proposal may correct one that names a voter which never answers. Once promises are requested, that takes a
    /// higher generation, because the members that have promised help no other restart of this one.
    pub fn is_replaceable_by(&self, other: &Proposal) -> bool {
        let own = self.get_proposal();
        get_restart_rank(other) > get_restart_rank(own)
            && (self.promise_round.is_none() || other.get_recovery_generation() > own.get_recovery_generation())
    }

    pub fn is_ledger_source(&self, peer: &PublicKey) -> bool {
        self.base.is_source(peer)
    }

    pub fn insert_report(&mut self, context: &Context, peer: PublicKey, report: LedgerReport) {
        let base = self.base.get_ledger().filter(|base| base.find_member_id(&peer).is_some());
        self.reports.insert_report(base.unwrap_or(context.ledger), context.now, peer, report);
        // The first round has a quorum, which shares a correct member with the one that has promised a sealed attempt.
        self.has_lost_attempt |=
            self.promise_round.is_none() && !self.has_earlier_promise && self.reports.has_restart(&self.digest);
    }

    /// Returns the digest of this restart, if no earlier attempt of it can have begun the generation.
    fn get_unsealed_digest(&self) -> Option<Digest> {
        (!self.has_lost_attempt).then_some(self.digest)
    }

    pub fn add_countersignature(&mut self, context: &Context, peer: PublicKey, signature: Signature) {
        if let Some(round) = &mut self.countersignature_round {
            round.add_countersignature(context.environment, &self.document.proposal, peer, signature);
        }
    }

    pub fn handle_snapshot(&mut self, context: &mut Context, peer: PublicKey, snapshot: &Snapshot) {
        let (own, environment) = (context.ledger, &mut *context.environment);
        let ledger = match Ledger::from_bytes(&snapshot.bytes) {
            Ok(ledger) => ledger,
            Err(error) => return environment.reject_message(peer, error),
        };
        let base = self.base.get_committed_ledger();
        let is_named = |is_same: fn(&LedgerId, &LedgerId) -> bool| {
            self.terms.ledger.as_ref().is_some_and(|named| is_same(named, &ledger.compute_id()))
        };
        let result = if ledger.awaits_upgrade() {
            // No certificate covers a converted ledger. The earlier release has trusted each voter, and the founders
            // choose whether to trust another vetted member.
            let known = base.unwrap_or(own);
            let is_voter = known.awaits_upgrade() && known.find_member_id(&peer).is_some_and(|id| known.is_voter(id));
            let is_trusted = is_voter || (is_vetted_member(known, &peer) && is_named(LedgerId::eq));
            if !is_trusted || ledger.genesis.get_run_id() != own.get_run_id() {
                return;
            }
            Ok(())
        } else {
            // This node's validators may be those of another history. The founders have then vouched for the signers.
            let is_vouched = base.is_none() && is_named(LedgerId::has_same_validators);
            snapshot.verify(environment, &ledger, own.get_run_id(), (!is_vouched).then(|| base.unwrap_or(own)))
        };
        match result {
            Err(error) => environment.reject_message(peer, error),
            // This node follows that generation through its handshakes.
            Ok(()) if ledger.get_generation_number() >= self.terms.generation => {}
            Ok(()) if self.base.offer_ledger(&ledger) => announce_newer_addresses(environment, own, &ledger),
            Ok(()) => {}
        }
    }

    pub fn poll_outcome(&mut self, context: &mut Context) -> Option<RestartOutcome> {
        let now = context.now;
        self.base.offer_ledger(context.ledger);
        for locked in self.reports.list_reports().filter_map(|(_, report)| report.locked_entry.as_ref()) {
            self.base.offer_locked_entry(context.environment, locked);
        }
        // A locked entry may save a version whose holders are all lost, while the survivors hold its parent.
        let elapsed = now - self.start_time;
        if self.terms.accepts_loss
            && self.promise_round.is_none()
            && elapsed >= MINORITY_TIMEOUT
            && !self.awaits_replay(now)
            && self.base.get_ledger().is_some_and(|base| self.describe_missing_version(base, elapsed).is_some())
        {
            self.base.discard_locked_entry();
        }
        self.send_requests(context);
        let is_expired = now - self.promise_round.as_ref().map_or(self.start_time, |it| it.start_time) > ROUND_TIMEOUT
            && !self.awaits_replay(now);
        let is_current = |round: &CountersignatureRound| {
            self.check_conditions(now).is_ok_and(|base| {
                round.is_current(base, self.list_answers().filter_map(|(peer, _)| base.find_member_id(peer)).count())
            })
        };
        if self.countersignature_round.as_ref().is_some_and(is_current) {
            let first_ledger =
                self.countersignature_round.as_mut()?.poll_first_ledger(context, &self.document.proposal);
            let outcome = first_ledger.map(|ledger| RestartOutcome::Sealed(Box::new(ledger)));
            return outcome.or(is_expired.then_some(RestartOutcome::Abandoned));
        }
        let result = self.check_conditions(now).and_then(|base| {
            let has_answered = |id| self.has_answered(&base.members[&id].public_key);
            // One clock that is ahead must not extend an accepted loss.
            let unix_time = self.reports.compute_median_time(base, now).unwrap_or(context.environment.get_unix_time());
            let (excluded_members, signer) = (self.list_unobtained_holders(base, now), &context.environment.signer);
            let promises = self.list_answers().filter_map(|(_, report)| report.witness.clone()).collect();
            let first_ledger = base.create_first_ledger(
                self.get_proposal(),
                unix_time,
                has_answered,
                excluded_members,
                promises,
                signer,
            );
            first_ledger.map(|ledger| (ledger, unix_time)).map_err(|refusal| Obstacle::Refusal(refusal.to_string()))
        });
        match (result, &self.promise_round) {
            (Ok(first), Some(_)) if self.get_proposal().get_verifying_committee().is_some() => {
                self.countersignature_round =
                    CountersignatureRound::new(context, (self.get_proposal(), &self.base), self.list_answers(), first);
                is_expired.then_some(RestartOutcome::Abandoned)
            }
            (Ok((ledger, _)), Some(_)) => Some(RestartOutcome::Sealed(Box::new(ledger))),
            (Ok(_), None) => {
                let expected_members = self.list_answers().map(|(peer, _)| *peer).collect();
                self.promise_round = Some(PromiseRound { start_time: now, expected_members });
                self.next_request_time = now;
                None
            }
            (Err(Obstacle::Refusal(reason)), None) => Some(RestartOutcome::Refused(reason)),
            (Err(Obstacle::Wait(reason)), None) => is_expired.then_some(RestartOutcome::Refused(reason)),
            (Err(_), Some(_)) => is_expired.then_some(RestartOutcome::Abandoned),
        }
    }

    pub fn describe_wait(&self, now: Instant) -> Option<String> {
        let reason = match self.check_conditions(now) {
            Err(Obstacle::Wait(reason) | Obstacle::Refusal(reason)) => reason,
            Ok(_) => self.countersignature_round.as_ref().map(|_| "the validators verify the new ledger".to_owned())?,
        };
        Some(format!("the recovery waits: {reason}"))
    }

    fn send_requests(&mut self, context: &mut Context) {
        let now = context.now;
        if now >= self.next_fetch_time {
            self.next_fetch_time = now + REQUEST_INTERVAL;
            self.base.request_ledgers(context, &self.reports);
        }
        if now < self.next_request_time {
            return;
        }
        self.next_request_time =
            now + if self.awaits_promises(now) { PROMISE_REQUEST_INTERVAL } else { REQUEST_INTERVAL };
        let base = self.base.get_ledger();
        let mut recipients = list_recipients(context.environment, context.ledger);
        recipients.extend(base.into_iter().flat_map(|base| list_recipients(context.environment, base)));
        recipients.extend(self.terms.voters.iter().map(|voter| (*voter, 0)));
        for (peer, stage_index) in recipients {
            let request = RecoveryMessage::Prepare {
                document: Box::new(self.document.clone()),
                version: base.and_then(|base| base.get_saved_version(stage_index)),
                named_ledger: Box::new(self.base.get_named_ledger().clone()),
                requires_promise: self.promise_round.is_some(),
            };
            context.environment.send_public_message(peer, request);
        }
    }

    /// Whether the base has everything that `peer` claims, and in the second round, `peer` has promised.
    fn has_answered(&self, peer: &PublicKey) -> bool {
        self.reports.get_report(peer).is_some_and(|report| {
            report.is_settled
                && self.base.find_missing_ledger(report).is_none()
                && (self.promise_round.is_none() || report.promised_id == Some(self.digest))
        })
    }

    fn list_answers(&self) -> impl Iterator<Item = (&PublicKey, &LedgerReport)> {
        self.reports.list_reports().filter(|(peer, _)| self.has_answered(peer))
    }

    fn awaits_promises(&self, now: Instant) -> bool {
        self.promise_round.as_ref().is_some_and(|round| {
            now - round.start_time < MAJORITY_TIMEOUT && !round.expected_members.iter().all(|it| self.has_answered(it))
        })
    }

    /// Returns the base once the restart may continue from it.
    fn check_conditions(&self, now: Instant) -> Result<&Ledger, Obstacle> {
        let check_wait = |reason: Option<String>| reason.map_or(Ok(()), |reason| Err(Obstacle::Wait(reason)));
        let (elapsed, own_digest) = (now - self.start_time, self.get_unsealed_digest());
        let used_generation = self.reports.find_used_generation(Some(self.digest));
        if used_generation >= self.terms.generation {
            return Err(Obstacle::Refusal(format!(
                "another recovery has used generation {used_generation}; sign this one with --generation {}",
                used_generation.saturating_add(1)
            )));
        }
        self.base.describe_conflict().map_or(Ok(()), |reason| Err(Obstacle::Refusal(reason)))?;
        check_wait((elapsed < MIN_ROUND_DURATION).then(|| "the members report their ledgers".to_owned()))?;
        check_wait(self.awaits_promises(now).then(|| "the members end the previous generation".to_owned()))?;
        let base = self.base.get_ledger().ok_or_else(|| Obstacle::Wait(self.base.describe_missing_ledger()))?;
        // A locked entry may change the committee, so both committees must rule out an entry that the base lacks.
        let mut bases = self.base.get_committed_ledger().into_iter().chain([base]);
        let possible_loss =
            bases.find_map(|it| self.reports.describe_possible_loss(it, own_digest, |peer| self.has_answered(peer)));
        check_wait(self.describe_missing_ledger(base, now, possible_loss.is_some()))?;
        let holders = self.list_unobtained_holders(base, now);
        if exceeds_fault_tolerance(base, &holders) {
            return Err(Obstacle::Refusal(format!(
                "{} running members, such as {}, have a newer ledger that the first voter cannot verify or download; \
                 name one of them as the first --voter",
                holders.len(),
                holders[0]
            )));
        }
        let next_generation = used_generation.max(base.get_generation_number()) + 1;
        let possible_loss = possible_loss.or((self.terms.generation > next_generation).then(|| {
            format!(
                "it skips generation {next_generation}, which silent nodes may have begun (if no such recovery has taken \
                 effect, sign --generation {next_generation})"
            )
        }));
        if let Some(cause) = possible_loss.filter(|_| !self.terms.accepts_loss) {
            check_wait((elapsed < MAJORITY_TIMEOUT).then(|| cause.clone()))?;
            check_wait(self.describe_pending_writes(base, now))?;
            return Err(Obstacle::Refusal(format!(
                "the recovery cannot rule out a loss, because {cause}; start the missing nodes, or to give those \
                 entries up, sign `propose recover --accept-loss`"
            )));
        }
        check_wait(self.describe_missing_answer(base, elapsed))?;
        check_wait(self.describe_missing_version(base, elapsed))?;
        check_wait(describe_missing_verifiers(
            self.get_proposal(),
            (&self.base, &self.reports),
            &self.terms.voters[0],
        ))?;
        Ok(base)
    }

    fn is_running(&self, peer: &PublicKey, now: Instant) -> bool {
        self.reports.get_report_time(peer).is_some_and(|time| now - time <= DELIVERY_TIMEOUT)
    }

    /// Returns the running vetted members whose present ledger continues the named one beyond the base. They are not
    /// silent, so the founders have not accepted the loss of their entries.
    fn list_unobtained_holders(&self, base: &Ledger, now: Instant) -> Vec<PublicKey> {
        let is_holder = |(peer, report): &(&PublicKey, &LedgerReport)| {
            matches!(self.base.find_missing_ledger(report), Some((_, false)))
                && self.is_running(peer, now)
                && is_vetted_member(base, peer)
        };
        self.reports.list_reports().filter(is_holder).map(|(peer, _)| *peer).collect()
    }

    /// Names the running members that would make a loss impossible, if they could write their votes and promises.
    fn describe_pending_writes(&self, base: &Ledger, now: Instant) -> Option<String> {
        let is_writing = |peer: &PublicKey| {
            self.is_running(peer, now)
                && !self.has_answered(peer)
                && self.reports.get_report(peer).is_some_and(|it| self.base.find_missing_ledger(it).is_none())
        };
        let own_digest = self.get_unsealed_digest();
        let remaining_loss =
            self.reports.describe_possible_loss(base, own_digest, |it| self.has_answered(it) || is_writing(it));
        let peers = Vec::from_iter(self.reports.list_reports().map(|(peer, _)| peer).filter(|peer| is_writing(peer)));
        let (count, peer) = (peers.len(), peers.first().filter(|_| remaining_loss.is_none())?);
        Some(format!("{count} running members, such as {peer}, have not stored their answer; check their disks"))
    }

    fn describe_missing_ledger(&self, base: &Ledger, now: Instant, may_lose_entries: bool) -> Option<String> {
        let is_awaited = |(peer, report): &(&PublicKey, &LedgerReport)| {
            let is_needed = may_lose_entries && self.is_running(peer, now) && is_vetted_member(base, peer);
            self.base.find_missing_ledger(report).is_some()
                && self.base.get_wait_duration(peer, now) <= if is_needed { HOLDER_TIMEOUT } else { DELIVERY_TIMEOUT }
        };
        self.reports.list_reports().find(is_awaited).map(|(peer, _)| format!("{peer} has not supplied its ledger"))
    }

    fn describe_missing_answer(&self, base: &Ledger, elapsed: Duration) -> Option<String> {
        if let Some(voter) = self.terms.voters.iter().find(|voter| !self.has_answered(voter)) {
            return Some(format!("its voter {voter} has not answered"));
        }
        let answered_ids = BTreeSet::from_iter(self.list_answers().filter_map(|(peer, _)| base.find_member_id(peer)));
        // A forming run may have empty stages. Such a base could be an old disk's, so its loss covers no trained step.
        let needs_answers = base.saved.is_some() || elapsed < MAJORITY_TIMEOUT;
        (1..base.get_stage_count()).filter(|_| needs_answers).find_map(|stage_index| {
            let replica_count = base.get_quorum_replicas(stage_index).count();
            // The ledger's digest authenticates the copy of an open replica, if no vetted member has answered for long.
            let is_last_holder = |id: &MemberId| {
                let retained_version =
                    self.reports.get_report(&base.members[id].public_key).and_then(|it| it.retained_version);
                elapsed >= HOLDER_TIMEOUT
                    && retained_version.is_some()
                    && retained_version == base.get_saved_version(stage_index)
            };
            let is_witness = |id: &MemberId| {
                base.get_member_stage(*id) == Some(stage_index) && (base.is_quorum_member(*id) || is_last_holder(id))
            };
            let replica_answer_count = base.count_answering_replicas(stage_index, |id| answered_ids.contains(&id));
            // Without any answer the stage could not continue, and the base may be arbitrarily old. A learner or a
            // secondary machine has no vote, but suffices as the last one.
            let (answer_count, required_count) = match elapsed {
                _ if elapsed < MAJORITY_TIMEOUT => (replica_answer_count, replica_count.max(1)),
                _ if elapsed < MINORITY_TIMEOUT => (replica_answer_count, get_majority_size(replica_count)),
                _ => (answered_ids.iter().filter(|id| is_witness(id)).count(), 1),
            };
            (answer_count < required_count).then(|| {
                format!("stage {stage_index} has {answer_count} of the {required_count} answers that it needs")
            })
        })
    }

    /// Returns the stages in which no member has retained the saved version, but a vetted one is still loading it.
    fn list_replaying_stages(&self, base: &Ledger, now: Instant) -> BTreeSet<usize> {
        let (mut loading_stages, mut held_stages) = (BTreeSet::new(), BTreeSet::new());
        for (peer, report) in self.list_answers().filter(|(peer, _)| is_vetted_member(base, peer)) {
            let Some(stage_index) = base.find_member_id(peer).and_then(|id| base.get_member_stage(id)) else {
                continue;
            };
            let is_running = self.reports.get_report_time(peer).is_some_and(|time| now - time <= DELIVERY_TIMEOUT);
            if stage_index == 0 && !self.terms.voters.contains(peer) {
                continue;
            } else if report.retained_version == base.get_saved_version(stage_index) {
                held_stages.insert(stage_index);
            } else if report.is_loading_version && is_running && now - self.start_time < REPLAY_TIMEOUT {
                loading_stages.insert(stage_index);
            }
        }
        &loading_stages - &held_stages
    }

    pub fn awaits_replay(&self, now: Instant) -> bool {
        self.base.get_ledger().is_some_and(|base| !self.list_replaying_stages(base, now).is_empty())
    }

    fn describe_missing_version(&self, base: &Ledger, elapsed: Duration) -> Option<String> {
        let position = base.get_saved_position()?;
        if let Some(stage_index) = self.list_replaying_stages(base, self.start_time + elapsed).first() {
            return Some(format!("a replica of stage {stage_index} is still replaying step {}", position.step));
        }
        let has_other_history = self.reports.list_reports().any(|(_, report)| has_other_history(base, &report.ledger));
        let accepts_checkpoint = !has_other_history && elapsed >= HOLDER_TIMEOUT;
        let get_held_stage = |(peer, report): (&PublicKey, &LedgerReport)| {
            let member_id = base.find_member_id(peer)?;
            let stage_index = base.get_member_stage(member_id)?;
            // The claim of an open replica must not supersede another history.
            let is_source = match stage_index {
                0 => self.terms.voters.contains(peer),
                _ => base.is_quorum_member(member_id) || (base.is_replica(member_id) && !has_other_history),
            };
            let is_holder = report.retained_version == base.get_saved_version(stage_index)
                || (accepts_checkpoint && base.may_hold_complete_checkpoint(member_id));
            (is_source && is_holder).then_some(stage_index)
        };
        let held_stages = BTreeSet::from_iter(self.list_answers().filter_map(get_held_stage));
        let stage_index = (0..base.get_stage_count()).find(|stage_index| !held_stages.contains(stage_index))?;
        let holder = if stage_index == 0 { "named voter" } else { "running replica" };
        let alternative = if has_other_history {
            ", or choose another history".to_owned()
        } else {
            format!("; after {HOLDER_TIMEOUT:?} the holder of a checkpoint suffices, and a rollback must follow")
        };
        Some(format!(
            "no {holder} of stage {stage_index} has retained step {} of epoch {}; add one that holds it{alternative}",
            position.step, position.epoch
        ))
    }
}
