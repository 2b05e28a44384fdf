//! How a member stops its generation for a founders' recovery.
//!
//! While a survey asks, the member is suspended by a lease, so that a refused recovery costs the run only a pause. Once
//! the survey has succeeded, the member syncs a *promise*: it sends no report, `Durable` or witness report in that
//! generation again, so the generation can confirm nothing with it. Only a later generation ends the promise.

use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use super::role::take_timeout;
use crate::context::Context;
use crate::encoding::{decode_versioned, encode_versioned};
use crate::io::{StorageRequest, StoredContents};
use crate::ledger::admission::Proposal;
use crate::ledger::{Ledger, MemberId};
use crate::message::AdmissionMessage;
use crate::status::{RecoveryRefusal, Status};
use crate::stored_records::{CHECKED_AT_START, RecordError};

const PROMISE_LOG_NAME: &str = "promise.log";
/// Without a promise, a member resumes its generation this long after the last request of a survey.
const LEASE_DURATION: Duration = Duration::from_secs(4);
/// How often a member that has promised asks peers for the next generation.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Describes a recovery that may discard confirmed entries, which is refused without `accepts_loss`.
pub(super) fn describe_possible_loss(accepts_loss: bool) -> String {
    let consequence = if accepts_loss {
        "would give those up; to keep them, interrupt the submission now and start the missing nodes"
    } else {
        "is refused; start the missing nodes, or if they are permanently lost, sign `propose recover --accept-loss`"
    };
    format!(
        "the recovery cannot rule out that silent nodes, or restarted ones with an old disk, have confirmed later \
         saves, deposits or charges, and {consequence}"
    )
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Promise {
    /// The generation that the member has stopped.
    generation_number: u64,
}

pub(crate) fn read_stored_promise(contents: &StoredContents) -> Result<Option<Promise>, RecordError> {
    Ok(contents.decode_records(PROMISE_LOG_NAME, decode_versioned::<Promise>)?.pop())
}

/// Of two concurrent recoveries, only the one with the later expiry continues.
pub(super) fn get_recovery_rank(proposal: &Proposal) -> (u64, [u8; 16]) {
    (proposal.terms.expires_at, proposal.terms.id)
}

struct Lease {
    generation_number: u64,
    rank: (u64, [u8; 16]),
    deadline: Instant,
    may_lose_entries: bool,
    accepts_loss: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum WriteState {
    Pending { request_id: u64 },
    Failed,
    Durable,
}

pub(super) struct Suspension {
    lease: Option<Lease>,
    promise: Option<(Promise, WriteState)>,
    poll_time: Option<Instant>,
    /// When this member last refused the request of a survey.
    refusal_time: Option<Instant>,
}

impl Suspension {
    pub fn new(context: &mut Context, contents: &StoredContents) -> Self {
        let promise = read_stored_promise(contents).expect(CHECKED_AT_START);
        context.environment.promised_generation = promise.map(|promise| promise.generation_number);
        // The previous process may have stopped before its sync, so the next request writes the promise again.
        Self {
            lease: None,
            promise: promise.map(|promise| (promise, WriteState::Failed)),
            poll_time: None,
            refusal_time: None,
        }
    }

    /// Suspends this member for the valid recovery `proposal`. Returns false if another recovery outranks that.
    pub fn renew_lease(&mut self, context: &Context, proposal: &Proposal, may_lose_entries: bool) -> bool {
        let (ledger, now, rank) = (context.ledger, context.now, get_recovery_rank(proposal));
        if self.get_lease(ledger, now).is_some_and(|lease| lease.rank > rank) {
            return false;
        }
        let (generation_number, deadline) = (ledger.get_generation_number(), now + LEASE_DURATION);
        let accepts_loss = proposal.terms.action.accepts_loss();
        self.lease = Some(Lease { generation_number, rank, deadline, may_lose_entries, accepts_loss });
        true
    }

    /// Stops the present generation permanently.
    pub fn store_promise(&mut self, context: &mut Context) {
        if self.get_promise_state(context.ledger).is_none_or(|state| state == WriteState::Failed) {
            let promise = Promise { generation_number: context.ledger.get_generation_number() };
            let (name, records) = (PROMISE_LOG_NAME.to_owned(), vec![encode_versioned(&promise).into()]);
            let request_id = context.environment.store(StorageRequest::ReplaceLog { name, records });
            self.promise = Some((promise, WriteState::Pending { request_id }));
            context.environment.promised_generation = Some(promise.generation_number);
        }
    }

    pub fn handle_storage_result(&mut self, request_id: u64, is_durable: bool) {
        if let Some((_, state)) = &mut self.promise
            && *state == (WriteState::Pending { request_id })
        {
            *state = if is_durable { WriteState::Durable } else { WriteState::Failed };
        }
    }

    pub fn has_durable_promise(&self, ledger: &Ledger) -> bool {
        self.get_promise_state(ledger) == Some(WriteState::Durable)
    }

    pub fn record_refusal(&mut self, now: Instant) {
        self.refusal_time = Some(now);
    }

    /// After its promise a member receives no entries, so its ledger may lack a voter that a later recovery names.
    /// After a recovery that has warned, it may also lack confirmed entries. A restarted process assumes a warning.
    pub fn needs_newer_ledger(&self, ledger: &Ledger, now: Instant) -> bool {
        self.get_promise_state(ledger).is_some()
            && self.get_lease(ledger, now).is_none()
            && (self.lease.as_ref().is_none_or(|lease| lease.may_lose_entries)
                || self.refusal_time.is_some_and(|time| now - time < LEASE_DURATION))
    }

    pub fn is_active(&self, ledger: &Ledger, now: Instant) -> bool {
        self.get_lease(ledger, now).is_some() || self.get_promise_state(ledger).is_some()
    }

    /// Asks some members that may send this one the ledger whether the next generation has started.
    pub fn poll_generation(&mut self, context: &mut Context) {
        let Context { ledger, now, stage_index, .. } = *context;
        if self.get_promise_state(ledger).is_none() || !take_timeout(&mut self.poll_time, now, POLL_INTERVAL) {
            return;
        }
        let rng = &mut context.environment.rng;
        let replicas = [0, stage_index].map(|index| ledger.replicas[index].iter().choose(rng));
        let members = ledger.members.iter().filter(|(_, member)| [0, stage_index].contains(&member.stage_index));
        let member: Option<&MemberId> = members.map(|(member_id, _)| member_id).choose(rng);
        for recipient in replicas.into_iter().flatten().chain(member) {
            context.send(*recipient, AdmissionMessage::LedgerIndexRequest.into());
        }
    }

    /// `is_surveying` is true on the recovery's first voter, whose survey describes its own wait.
    pub fn describe_wait(&self, ledger: &Ledger, now: Instant, is_surveying: bool, status: &mut Status) {
        let reason = match self.get_lease(ledger, now) {
            Some(lease) => {
                let is_refused = lease.may_lose_entries && !lease.accepts_loss;
                // After a promise the recovery can still complete without a further submission.
                status.recovery_refusal = (is_refused && self.get_promise_state(ledger).is_none())
                    .then(|| RecoveryRefusal { proposal_id: lease.rank.1, reason: describe_possible_loss(false) });
                status.warnings.extend(lease.may_lose_entries.then(|| describe_possible_loss(lease.accepts_loss)));
                "a founders' recovery has stopped the run; its first voter's status says more".to_owned()
            }
            None if self.get_promise_state(ledger).is_some() => format!(
                "a founders' recovery has ended generation {}, and the next has not reached this node; start the \
                 recovery's voters, or submit a recovery again",
                ledger.get_generation_number()
            ),
            None => return,
        };
        status.wait_reasons.extend((!is_surveying).then_some(reason));
    }

    fn get_lease(&self, ledger: &Ledger, now: Instant) -> Option<&Lease> {
        self.lease
            .as_ref()
            .filter(|lease| lease.generation_number == ledger.get_generation_number() && now < lease.deadline)
    }

    fn get_promise_state(&self, ledger: &Ledger) -> Option<WriteState> {
        let (promise, state) = self.promise?;
        (promise.generation_number >= ledger.get_generation_number()).then_some(state)
    }
}
