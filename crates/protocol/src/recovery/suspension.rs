//! Whether a restart has stopped this node's generation.
//!
//! | Cause | Duration |
//! | --- | --- |
//! | A *lease*, while the first voter checks the founders' conditions | Seconds, so that a refusal costs only a pause |
//! | A *promise* to that restart, or a sealed document | Until the node has a ledger of that generation or a later one |
//! | Two documents of one generation, or a replaced founder's restart | Until a later generation |

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::context::{Context, Environment};
use crate::encoding::{decode_versioned, encode_versioned};
use crate::event::Event;
use crate::io::{StorageRequest, StoredContents};
use crate::ledger::Ledger;
use crate::ledger::admission::Proposal;
use crate::ledger::recovery::RestartDocument;
use crate::status::UPGRADE_WAIT_REASON;
use crate::stored_records::{CHECKED_AT_START, RecordError};
use crate::version::Digest;

pub(crate) const PROMISE_LOG_NAME: &str = "promise.log";
/// Without a promise, a member resumes its generation this long after the first voter's last request.
const LEASE_DURATION: Duration = Duration::from_secs(4);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Promise {
    /// The last generation that the member has ended.
    generation_number: u64,
    /// The only restart that the member helps to begin the generation after `generation_number`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    proposal: Option<Proposal>,
    /// The restart that the member had promised before `proposal`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    previous_proposal: Option<Proposal>,
    /// At most two sealed restarts of one generation, which the member has received from peers.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    documents: Vec<RestartDocument>,
    /// The first digest of a restart that the member does not follow, and the history digest of the ledger that it keeps.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    refusal: Option<(Digest, Digest)>,
    /// See [`Suspension::ledger_time`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    ledger_time: Option<(Digest, u64)>,
    /// A generation, and the replacements of founders because of which another history rejects it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    revocation: Option<(u64, Vec<Proposal>)>,
}

pub(super) fn read_stored_promise(contents: &StoredContents) -> Result<Option<Promise>, RecordError> {
    Ok(contents.decode_records(PROMISE_LOG_NAME, decode_versioned::<Promise>)?.pop())
}

/// Of two concurrent restarts, only the one with the higher rank continues.
pub(super) fn get_restart_rank(proposal: &Proposal) -> (Option<u64>, u64, [u8; 16], Digest) {
    (
        proposal.get_recovery_generation(),
        proposal.terms.expires_at,
        proposal.terms.id,
        proposal.compute_restart_digest(),
    )
}

#[derive(Clone, Copy, PartialEq)]
enum WriteState {
    Pending { request_id: u64 },
    Failed,
    Durable,
}

pub(super) struct Suspension {
    /// The restart, and the end of its lease.
    lease: Option<(Proposal, Instant)>,
    promise: Option<(Promise, WriteState)>,
    /// The documents of the highest generation in `promise` and in the ledger.
    documents: Vec<RestartDocument>,
    /// The document of the ledger at its last change.
    ledger_restart: Option<RestartDocument>,
    /// The ledger's history digest, and a Unix time in milliseconds at which this node had it. That bounds the time of
    /// its last entry if it has no endorsement.
    ledger_time: (Digest, u64),
}

fn read_ledger_time(context: &Context) -> (Digest, u64) {
    (context.ledger.history_digest, context.environment.get_unix_time().as_millis() as u64)
}

fn create_refusal(document: &RestartDocument, ledger: &Ledger) -> Option<(Digest, Digest)> {
    Some((document.seal.as_ref()?.first_digest, ledger.history_digest))
}

impl Suspension {
    pub fn new(context: &mut Context, contents: &StoredContents) -> Self {
        let promise = read_stored_promise(contents).expect(CHECKED_AT_START);
        context.environment.promised_generation = promise.as_ref().map(|promise| promise.generation_number);
        let ledger_time = promise.as_ref().and_then(|it| it.ledger_time).unwrap_or_else(|| read_ledger_time(context));
        let documents = promise.as_ref().map(|promise| promise.documents.clone()).unwrap_or_default();
        // The previous process may have stopped before its sync, so the promise is written again.
        let promise = promise.map(|it| (it, WriteState::Failed));
        Self { lease: None, promise, documents, ledger_restart: None, ledger_time }
    }

    pub fn get_ledger_time_ms(&self) -> u64 {
        self.ledger_time.1
    }

    pub fn has_refused(&self, document: &RestartDocument, ledger: &Ledger) -> bool {
        let refusal = self.promise.as_ref().and_then(|(promise, _)| promise.refusal);
        refusal.is_some() && refusal == create_refusal(document, ledger)
    }

    /// Records that the history of `document` lacks entries of the ledger, if that is the known document.
    pub fn refuse_document(&mut self, context: &mut Context, document: &RestartDocument) {
        if self.documents.iter().any(|it| it.is_same_restart(document)) && !self.has_refused(document, context.ledger) {
            self.get_promise_mut().refusal = create_refusal(document, context.ledger);
            self.store_promise(context.environment, context.ledger.get_generation_number(), None);
        }
    }

    pub fn get_revoking_changes(&self, ledger: &Ledger) -> &[Proposal] {
        let revocation = self.promise.as_ref().and_then(|(promise, _)| promise.revocation.as_ref());
        revocation.filter(|(number, _)| *number == ledger.get_generation_number()).map_or(&[], |(_, changes)| changes)
    }

    /// Permanently stops the ledger's generation, whose restart needs a founder that `changes` replace.
    pub fn revoke_generation(&mut self, context: &mut Context, changes: &[Proposal]) {
        let generation_number = context.ledger.get_generation_number();
        if self.get_revoking_changes(context.ledger).is_empty() {
            self.get_promise_mut().revocation = Some((generation_number, changes.to_vec()));
            self.store_promise(context.environment, generation_number, None);
            context.emit_event(Event::ForkDetected { saved: context.ledger.get_saved_position(), other_saved: None });
        }
    }

    /// The caller stores the change.
    fn get_promise_mut(&mut self) -> &mut Promise {
        &mut self.promise.get_or_insert((Promise::default(), WriteState::Failed)).0
    }

    pub fn get_documents(&self) -> &[RestartDocument] {
        &self.documents
    }

    /// Whether `document` is of a later generation than the known ones, or is the first that conflicts with them.
    pub fn is_new_document(&self, document: &RestartDocument) -> bool {
        match &self.documents[..] {
            [] => true,
            [known] if known.get_generation_number() == document.get_generation_number() => {
                !known.is_same_restart(document)
            }
            [known, ..] => known.get_generation_number() < document.get_generation_number(),
        }
    }

    fn insert_document(&mut self, context: &mut Context, document: RestartDocument) {
        self.documents.retain(|known| known.get_generation_number() == document.get_generation_number());
        self.documents.push(document);
        if self.has_conflicting_documents() {
            context.emit_event(Event::ForkDetected { saved: context.ledger.get_saved_position(), other_saved: None });
        }
    }

    /// Stops permanently every generation before that of the authentic `document`, which must be new.
    pub fn follow_document(&mut self, context: &mut Context, document: RestartDocument) {
        let generation_number = document.get_generation_number() - 1;
        self.insert_document(context, document);
        self.store_promise(context.environment, generation_number, None);
    }

    /// Adds the document of a ledger that has arrived without a handshake. Returns whether that is new.
    pub fn handle_ledger_change(&mut self, context: &mut Context) -> bool {
        let ledger = context.ledger;
        if self.ledger_time.0 != ledger.history_digest {
            self.ledger_time = read_ledger_time(context);
        }
        if self.ledger_restart.as_ref().and_then(|document| document.seal.as_ref()) == ledger.restart_seal.as_ref() {
            return false;
        }
        self.ledger_restart = RestartDocument::from_ledger(ledger);
        let document = self.ledger_restart.clone().filter(|document| self.is_new_document(document));
        document.map(|document| self.insert_document(context, document)).is_some()
    }

    /// Returns the restarts of the highest generation that this node has promised or seen.
    pub fn list_restarts(&self, ledger: &Ledger) -> Vec<Proposal> {
        self.list_newest_restarts(ledger, self.get_promised_restart())
    }

    /// Returns what [`Self::list_restarts`] would without the last promise, while that restart is being carried out. A
    /// repeated attempt finds in it that it skips no generation.
    pub fn list_preceding_restarts(&self, ledger: &Ledger, now: Instant) -> Vec<Proposal> {
        match (&self.promise, self.get_lease(ledger, now)) {
            (Some((Promise { proposal: Some(promised), previous_proposal, .. }, _)), Some(leased))
                if promised.has_same_restart(leased) =>
            {
                self.list_newest_restarts(ledger, previous_proposal.as_ref())
            }
            _ => Vec::new(),
        }
    }

    fn list_newest_restarts(&self, ledger: &Ledger, promised: Option<&Proposal>) -> Vec<Proposal> {
        let documents = self.documents.iter().map(|document| &document.proposal);
        let mut restarts = Vec::from_iter(documents.chain(ledger.admission.find_last_recovery()).chain(promised));
        let generation = restarts.iter().map(|proposal| proposal.get_recovery_generation()).max();
        restarts.retain(|proposal| Some(proposal.get_recovery_generation()) == generation);
        restarts.dedup_by(|proposal, other| proposal.has_same_restart(other));
        restarts.into_iter().cloned().collect()
    }

    pub fn get_promised_restart(&self) -> Option<&Proposal> {
        self.promise.as_ref()?.0.proposal.as_ref()
    }

    /// Suspends this member for the authentic restart `proposal`, and with `requires_promise` permanently. Returns false
    /// if its generation is used or another restart outranks it.
    pub fn prepare_restart(&mut self, context: &mut Context, proposal: &Proposal, requires_promise: bool) -> bool {
        let (ledger, generation) = (context.ledger, proposal.get_recovery_generation().unwrap_or(0));
        let is_rival =
            |other: &Proposal| !other.has_same_restart(proposal) && other.get_recovery_generation() >= Some(generation);
        if generation <= ledger.get_generation_number()
            || self.list_restarts(ledger).iter().any(is_rival)
            || self.get_lease(ledger, context.now).is_some_and(|it| get_restart_rank(it) > get_restart_rank(proposal))
        {
            return false;
        }
        self.lease = Some((proposal.clone(), context.now + LEASE_DURATION));
        if requires_promise && self.get_promised_restart().is_none_or(|promised| promised.terms != proposal.terms) {
            self.store_promise(context.environment, generation - 1, Some(proposal.clone()));
        }
        true
    }

    fn store_promise(&mut self, environment: &mut Environment, generation_number: u64, proposal: Option<Proposal>) {
        let mut previous = self.promise.take().map(|(promise, _)| promise).unwrap_or_default();
        let replaced = previous.proposal.take_if(|old| proposal.as_ref().is_some_and(|new| !new.has_same_restart(old)));
        let promise = Promise {
            generation_number: generation_number.max(previous.generation_number),
            proposal: proposal.or(previous.proposal),
            previous_proposal: replaced.or(previous.previous_proposal),
            documents: self.documents.clone(),
            ledger_time: Some(self.ledger_time),
            ..previous
        };
        let (name, records) = (PROMISE_LOG_NAME.to_owned(), vec![encode_versioned(&promise).into()]);
        let request_id = environment.store(StorageRequest::ReplaceLog { name, records });
        environment.promised_generation = Some(promise.generation_number);
        self.promise = Some((promise, WriteState::Pending { request_id }));
    }

    /// Repeats a failed write, if it still stops this node.
    pub fn retry_write(&mut self, context: &mut Context) {
        if matches!(self.promise, Some((_, WriteState::Failed))) && self.has_ended_generation(context.ledger) {
            self.store_promise(context.environment, 0, None);
        }
    }

    pub fn handle_storage_result(&mut self, request_id: u64, is_durable: bool) {
        if let Some((_, state)) = &mut self.promise
            && *state == (WriteState::Pending { request_id })
        {
            *state = if is_durable { WriteState::Durable } else { WriteState::Failed };
        }
    }

    pub fn is_promise_durable(&self) -> bool {
        matches!(self.promise, Some((_, WriteState::Durable)))
    }

    pub fn has_conflicting_documents(&self) -> bool {
        self.documents.len() > 1
    }

    pub fn has_ended_generation(&self, ledger: &Ledger) -> bool {
        self.promise.as_ref().is_some_and(|(promise, _)| promise.generation_number >= ledger.get_generation_number())
            || self.has_conflicting_documents()
    }

    /// Returns the restart for which this member is suspended.
    pub fn get_lease(&self, ledger: &Ledger, now: Instant) -> Option<&Proposal> {
        let (proposal, deadline) = self.lease.as_ref()?;
        (now < *deadline && proposal.get_recovery_generation() > Some(ledger.get_generation_number()))
            .then_some(proposal)
    }

    pub fn describe_wait(&self, ledger: &Ledger, now: Instant) -> Option<String> {
        if self.has_conflicting_documents() {
            return Some(format!(
                "the ledger has forked: two recoveries have begun generation {}; the run is stopped until the founders \
                 choose one history with `shapeshift propose recover --accept-loss`",
                self.documents[0].get_generation_number()
            ));
        }
        if !self.get_revoking_changes(ledger).is_empty() {
            return Some(format!(
                "the ledger has forked: another history has replaced a founder without whom generation {} is not \
                 signed; this one is stopped until the present founders choose with `shapeshift propose recover \
                 --accept-loss`",
                ledger.get_generation_number()
            ));
        }
        if self.get_lease(ledger, now).is_some() {
            return Some("a founders' recovery has stopped the run; its first voter's status says more".to_owned());
        }
        if ledger.awaits_upgrade() && !self.has_ended_generation(ledger) {
            return Some(UPGRADE_WAIT_REASON.to_owned());
        }
        self.has_ended_generation(ledger).then(|| {
            format!(
                "a founders' recovery has ended generation {}, and the next has not reached this node; start the \
                 recovery's voters, or use `shapeshift propose recover` again",
                ledger.get_generation_number()
            )
        })
    }
}
