//! What a node keeps of a history whose last entries the run has given up.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use crate::context::{Context, Environment};
use crate::encoding::decode_versioned;
use crate::event::Event;
use crate::feed::{EndorsedLedger, LedgerFeed, read_last_copy, store_copy};
use crate::io::StoredContents;
use crate::ledger::Ledger;
use crate::ledger::admission::AdmissionCommand;
use crate::ledger::metering::KeyHash;
use crate::ledger::recovery::{AcceptedLoss, Ancestry, LostProposal, LostRevocation};
use crate::message::LedgerStateId;
use crate::stored_records::{CHECKED_AT_START, RecordError};

/// Each ledger that this node has replaced with one that lacks some of its entries, in the format of `ledger.log`.
const SUPERSEDED_LEDGER_LOG_NAME: &str = "superseded-ledger.log";
const LOST_PROPOSAL_LOG_NAME: &str = "lost-proposals.log";
const REVOKED_KEY_LOG_NAME: &str = "revoked-keys.log";
/// Bounds the size of a status.
const MAX_LISTED_PROPOSAL_COUNT: usize = 100;
/// Bounds the commands that a node proposes at once.
const MAX_REPEATED_REVOCATION_COUNT: usize = 16;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(super) fn read_lost_proposals(contents: &StoredContents) -> Result<Option<Vec<LostProposal>>, RecordError> {
    Ok(contents.decode_records(LOST_PROPOSAL_LOG_NAME, decode_versioned::<Vec<LostProposal>>)?.pop())
}

pub(super) fn read_revoked_keys(contents: &StoredContents) -> Result<BTreeSet<KeyHash>, RecordError> {
    Ok(contents.read_records(REVOKED_KEY_LOG_NAME)?.pop().unwrap_or_default())
}

/// The copy of a ledger that is on its way to the disk.
struct ArchiveWrite {
    /// The states of that ledger and of its successor.
    states: [LedgerStateId; 2],
    pending_request_ids: Vec<u64>,
    start_time: Instant,
    has_failed: bool,
}

pub(crate) struct SupersededHistory {
    /// The founders can restart from it until the present generation has saved a version, which frees its weights.
    archived: Option<EndorsedLedger>,
    write: Option<ArchiveWrite>,
    /// Describes the last ledger that this process has set aside.
    notice: Option<String>,
    /// In commit order. The founders may have repeated some of them since.
    lost_proposals: Vec<LostProposal>,
    /// See [`Ledger::list_lost_key_revocations`].
    revoked_keys: BTreeSet<KeyHash>,
    /// A loss whose history excludes this node, and the IDs of the own ledger's proposals that it may lack.
    unconfirmed: Option<(AcceptedLoss, BTreeSet<[u8; 16]>)>,
}

impl SupersededHistory {
    pub(super) fn new(ledger: &Ledger, contents: &StoredContents) -> Self {
        let is_reversible = ledger.get_generation_number() > 0 && !ledger.has_saved_in_generation();
        let archived = is_reversible.then(|| read_last_copy(contents, SUPERSEDED_LEDGER_LOG_NAME)).flatten();
        Self {
            archived: archived.filter(|archived| ledger.compare_generation(archived.ledger.index).is_gt()),
            write: None,
            notice: None,
            lost_proposals: read_lost_proposals(contents).expect(CHECKED_AT_START).unwrap_or_default(),
            revoked_keys: read_revoked_keys(contents).expect(CHECKED_AT_START),
            unconfirmed: None,
        }
    }

    pub fn get_archived_ledger(&self) -> Option<&EndorsedLedger> {
        self.archived.as_ref()
    }

    /// Stores the ledger in `feed`, and `locked`, which is that ledger after its locked entry. Returns true once both are
    /// durable, and `successor` must then replace them.
    pub fn archive_ledger(
        &mut self,
        environment: &mut Environment,
        (feed, locked): (&LedgerFeed, Option<Ledger>),
        successor: &Ledger,
    ) -> bool {
        let (ledger, now) = (feed.get_ledger(), environment.now);
        let copy_ledger = || EndorsedLedger { ledger: ledger.clone(), endorsement: feed.get_endorsement().cloned() };
        let states = [ledger, successor].map(LedgerStateId::from_ledger);
        self.write
            .take_if(|write| write.states != states || (write.has_failed && now - write.start_time >= RETRY_INTERVAL));
        let Some(write) = &self.write else {
            let newest = locked.as_ref().unwrap_or(ledger);
            self.store_lost_proposals(environment, newest.list_lost_proposals(successor));
            let known_count = self.revoked_keys.len();
            self.revoked_keys.extend(newest.list_lost_key_revocations(successor));
            if self.revoked_keys.len() > known_count {
                environment.store_record(REVOKED_KEY_LOG_NAME, &self.revoked_keys);
            }
            // The next process reads the last copy, which needs an endorsement.
            let copies = locked.map(EndorsedLedger::from).into_iter().chain([copy_ledger()]);
            let pending_request_ids =
                copies.map(|it| store_copy(environment, SUPERSEDED_LEDGER_LOG_NAME, &it)).collect();
            self.write = Some(ArchiveWrite { states, pending_request_ids, start_time: now, has_failed: false });
            return false;
        };
        if write.has_failed
            || !write.pending_request_ids.is_empty()
            || [LOST_PROPOSAL_LOG_NAME, REVOKED_KEY_LOG_NAME].iter().any(|name| environment.is_record_pending(name))
        {
            return false;
        }
        if successor.compare_history(&ledger.compute_id()) == Ancestry::Conflict {
            let (saved, other_saved) = (ledger.get_saved_position(), successor.get_saved_position());
            environment.emit_event(Event::HistorySetAside { saved, other_saved });
            self.notice = Some(format!(
                "a recovery has given up the last entries of this node's ledger, which had index {} and saved step {}; \
                 state/{SUPERSEDED_LEDGER_LOG_NAME} has a copy",
                ledger.index,
                ledger.get_saved_step()
            ));
        }
        (self.archived, self.write) = (Some(copy_ledger()), None);
        true
    }

    fn store_lost_proposals(&mut self, environment: &mut Environment, mut lost_proposals: Vec<LostProposal>) {
        let known_ids = BTreeSet::from_iter(self.lost_proposals.iter().map(|it| it.0));
        lost_proposals.retain(|it| !known_ids.contains(&it.0));
        if !lost_proposals.is_empty() {
            self.lost_proposals.extend(lost_proposals);
            environment.store_record(LOST_PROPOSAL_LOG_NAME, &self.lost_proposals);
        }
    }

    /// Proposes the lost revocations that the ledger lacks. Those may be lost again, so the caller polls.
    pub(super) fn repeat_revocations(&self, context: &mut Context) {
        let ledger = context.ledger;
        let revocations = self.lost_proposals.iter().filter_map(|LostProposal(.., revocation)| revocation.clone());
        let identity = context.environment.public_key;
        let is_awaited = |revocation: &LostRevocation| ledger.awaits_revocation_claim(revocation, &identity);
        let mut proposals = revocations.map(LostRevocation::Proposal).filter(is_awaited).peekable();
        // A key needs the claims of several operators, and the proposals usually revoke all of them.
        let awaits_proposal = proposals.peek().is_some();
        let keys = self.revoked_keys.iter().filter(|_| !awaits_proposal).copied().map(LostRevocation::Key);
        for revocation in proposals.chain(keys.filter(is_awaited)).take(MAX_REPEATED_REVOCATION_COUNT) {
            let claim = Box::new(revocation.sign_claim(ledger, &context.environment.signer));
            context.propose(AdmissionCommand::RepeatRevocation(claim).into());
        }
    }

    pub fn has_listed_loss(&self, loss: &AcceptedLoss) -> bool {
        self.unconfirmed.as_ref().is_some_and(|(listed, _)| listed == loss)
    }

    /// Lists the proposals of `ledger`, which this node keeps, that `loss` may have given up.
    pub fn record_unconfirmed_proposals(
        &mut self,
        environment: &mut Environment,
        ledger: &Ledger,
        loss: &AcceptedLoss,
    ) {
        let proposals = loss.list_unconfirmed_proposals(ledger);
        self.unconfirmed = Some((loss.clone(), proposals.iter().map(|it| it.0).collect()));
        self.store_lost_proposals(environment, proposals);
    }

    pub fn clear_unconfirmed_proposals(&mut self) {
        self.unconfirmed = None;
    }

    pub(super) fn handle_storage_result(&mut self, request_id: u64, is_durable: bool) {
        if let Some(write) = self.write.as_mut().filter(|write| write.pending_request_ids.contains(&request_id)) {
            write.pending_request_ids.retain(|id| *id != request_id);
            write.has_failed |= !is_durable;
        }
    }

    pub(super) fn handle_ledger_change(&mut self, ledger: &Ledger) {
        self.archived.take_if(|_| ledger.has_saved_in_generation());
    }

    pub(super) fn describe_wait(&self) -> Option<String> {
        self.write.as_ref().filter(|write| write.has_failed).map(|_| {
            format!(
                "this node follows the recovery once it can write state/{SUPERSEDED_LEDGER_LOG_NAME}; check the disk"
            )
        })
    }

    pub(super) fn list_warnings(&self, ledger: &Ledger) -> impl Iterator<Item = String> {
        self.notice.clone().into_iter().chain(self.describe_lost_proposals(ledger))
    }

    pub fn describe_lost_proposals(&self, ledger: &Ledger) -> impl Iterator<Item = String> + use<> {
        let is_unconfirmed = |id: [u8; 16]| self.unconfirmed.as_ref().is_some_and(|(_, ids)| ids.contains(&id));
        let is_lost = |it: &&LostProposal| is_unconfirmed(it.0) || !ledger.has_repeated_proposal(it);
        let lost = Vec::from_iter(self.lost_proposals.iter().filter(is_lost));
        let listed = lost.iter().take(MAX_LISTED_PROPOSAL_COUNT);
        let commands = listed.clone().map(|LostProposal(id, reference, ..)| match reference {
            Some(reference) => format!("top-up --id {}", hex::encode(reference)),
            None => format!("propose --id {}", hex::encode(id)),
        });
        let commands = (!lost.is_empty()).then(|| {
            format!(
                "a recovery has lost {} deposits or other proposals, so revoked keys may be valid again; repeat each \
                 command with its --id, in this order. `treasury` and `revoke-machine` take none. To dismiss the list, \
                 delete state/{LOST_PROPOSAL_LOG_NAME} and restart this node (at most {MAX_LISTED_PROPOSAL_COUNT} are \
                 listed): {}",
                lost.len(),
                Vec::from_iter(commands).join(", ")
            )
        });
        let effects = Vec::from_iter(listed.filter_map(|LostProposal(id, reference, effect, _)| {
            Some(format!("{} {}", hex::encode(reference.unwrap_or(*id)), effect.as_ref()?.describe_effect()?))
        }));
        let effects = (!effects.is_empty()).then(|| format!("of the lost commands, {}", effects.join("; ")));
        commands.into_iter().chain(effects)
    }
}
