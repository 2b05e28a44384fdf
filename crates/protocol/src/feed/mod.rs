//! Keeps a node's copy of the ledger current and on its disk.
//!
//! The coordinator pushes committed entries to the stage leads, and each lead pushes them to its stage. A node that
//! sees a gap, or receives a higher index from any peer, pulls what it lacks. Everything travels with an [`Endorsement`].

mod claims;
mod committee_changes;
mod endorsement;
mod relays;
mod stored;
mod transfer;
mod writer;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use self::claims::IndexClaims;
use self::endorsement::EndorsementError;
pub(crate) use self::endorsement::{are_signers_trusted, create_chain_tip};
pub use self::endorsement::{compute_chain_id, hash_endorsed_state};
pub(crate) use self::relays::{
    distribute_batch, forward_batch, forward_batch_to_leads, send_batch, send_through_relays,
};
pub use self::stored::{
    LEDGER_LOG_NAME, StoredLedger, StoredRecord, VOTE_LOG_NAME, read_saved_versions, read_stored_index,
    read_stored_ledger,
};
pub(crate) use self::stored::{read_endorsed_ledger, read_last_copy, store_copy};
pub(crate) use self::transfer::{SnapshotDownloads, SnapshotUploads, create_offer};
use self::writer::LedgerWriter;
use crate::context::Environment;
use crate::identity::PublicKey;
use crate::io::ExitReason;
use crate::ledger::{Command, Entry, Ledger};
use crate::message::{Endorsement, EntryBatch, FeedMessage, LedgerStateId, Snapshot, SnapshotKind};

const MAX_RECENT_STATE_COUNT: usize = 1024;
/// The approximate size of one validator's part of an endorsement that changes the committee.
const ENDORSEMENT_BYTES_PER_VOTE: usize = 200;
/// A peer that is further behind than this gets a snapshot.
const MAX_TAIL_BYTES: usize = 256 << 10;
/// The tail must cover the time in which a peer copies the ledger, so it grows to an eighth of that, up to this size.
const MAX_EXTENDED_TAIL_BYTES: usize = 12 << 20;
/// An answer from an extended tail is not repeated before a link of this rate could have delivered it.
const MIN_LINK_BYTES_PER_SECOND: usize = 256 << 10;

/// A ledger, with an endorsement of its present state unless that is the first of its generation or comes from a migration.
pub(crate) struct EndorsedLedger {
    pub ledger: Ledger,
    pub endorsement: Option<Endorsement>,
}

impl From<Ledger> for EndorsedLedger {
    fn from(ledger: Ledger) -> Self {
        Self { ledger, endorsement: None }
    }
}

pub(crate) struct LedgerFeed {
    /// The validator has a reference only while it handles an input, so an entry changes the ledger in place.
    ledger: Arc<Ledger>,
    endorsement: Option<Endorsement>,
    /// The latest entries, each with its endorsement if it changes the committee.
    tail: VecDeque<(Entry, Option<Box<Endorsement>>)>,
    tail_byte_count: usize,
    /// The latest states of the ledger, oldest first.
    recent_states: VecDeque<LedgerStateId>,
    pub writer: LedgerWriter,
    claims: IndexClaims,
    /// When each recipient of an extended tail may get another.
    resend_times: BTreeMap<PublicKey, Instant>,
    /// Whether the last entries came through a relay, which the lead's heartbeats can overtake.
    pub is_relayed: bool,
}

fn count_tail_bytes((entry, endorsement): &(Entry, Option<Box<Endorsement>>)) -> usize {
    entry.bytes.len() + endorsement.as_ref().map_or(0, |it| it.certificate.votes.len() * ENDORSEMENT_BYTES_PER_VOTE)
}

impl LedgerFeed {
    pub fn new(environment: &mut Environment, endorsed: EndorsedLedger) -> Self {
        let mut feed = Self {
            recent_states: [LedgerStateId::from_ledger(&endorsed.ledger)].into(),
            ledger: endorsed.ledger.into(),
            endorsement: endorsed.endorsement,
            tail: VecDeque::new(),
            tail_byte_count: 0,
            writer: LedgerWriter::default(),
            claims: IndexClaims::default(),
            resend_times: BTreeMap::new(),
            is_relayed: false,
        };
        feed.flush_log(environment);
        feed
    }

    pub fn get_ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub fn share_ledger(&self) -> Arc<Ledger> {
        self.ledger.clone()
    }

    /// Whether the ledger has recently passed the index of `state` without being in that state.
    pub fn contradicts_state(&self, state: LedgerStateId) -> bool {
        (self.recent_states[0].index..=self.ledger.index).contains(&state.index)
            && self.ledger.compare_generation(state.index).is_eq()
            && self.recent_states.binary_search(&state).is_err()
    }

    /// Drops the entries of `batch` that this node has, and returns the rest if they are next and endorsed.
    pub fn verify_batch(
        &mut self,
        environment: &mut Environment,
        peer: PublicKey,
        mut batch: EntryBatch,
    ) -> Option<EntryBatch> {
        batch.entries.retain(|entry| entry.index > self.ledger.index);
        let peer_index = batch.entries.last()?.index;
        if batch.entries[0].previous_index > self.ledger.index {
            self.observe_peer_index(environment, peer, peer_index);
            return None;
        }
        let result = batch.check_history(&self.ledger);
        match result.and_then(|()| batch.endorsement.verify_successor(environment, &self.ledger)) {
            Ok(()) => return Some(batch),
            Err(error) => environment.reject_message(peer, error),
        }
        self.request_from_peer(environment, peer, peer_index, true);
        None
    }

    /// Applies `batch`, which follows the ledger, and passes each successful command to `observe_command`.
    pub fn append_entries(
        &mut self,
        environment: &mut Environment,
        batch: &EntryBatch,
        mut observe_command: impl FnMut(&Ledger, &Command),
    ) -> Result<(), ExitReason> {
        let (ledger, endorsement) = (Arc::make_mut(&mut self.ledger), &batch.endorsement);
        // After a power loss, a node needs the validators and their addresses.
        let mut requires_sync = endorsement.previous_committee.is_some();
        for entry in &batch.entries {
            let commands = ledger.decode_entry(&entry.bytes);
            let commands = commands.map_err(|error| ExitReason::from_decode_error(entry.index, error))?;
            // The rest of an entry can change whose copies count, so each command is observed in the state that accepts it.
            let results =
                ledger.apply_filtered_commands(entry.index, &entry.bytes, commands, |ledger, command, apply| {
                    apply(ledger).inspect(|()| observe_command(ledger, command))
                });
            requires_sync |= results.iter().any(|(command, result)| result.is_ok() && command.changes_voters(ledger));
            let changes_committee = entry.index == endorsement.state.index && endorsement.previous_committee.is_some();
            let item = (entry.clone(), changes_committee.then(|| Box::new(endorsement.clone())));
            self.tail_byte_count += count_tail_bytes(&item);
            self.tail.push_back(item);
            self.recent_states.push_back(LedgerStateId::from_ledger(ledger));
        }
        self.endorsement = Some(endorsement.inherit_committee_changes(self.endorsement.take(), ledger));
        self.recent_states.drain(..self.recent_states.len().saturating_sub(MAX_RECENT_STATE_COUNT));
        let max_tail_bytes = (self.writer.snapshot_byte_count / 8).clamp(MAX_TAIL_BYTES, MAX_EXTENDED_TAIL_BYTES);
        while self.tail_byte_count > max_tail_bytes {
            self.tail_byte_count -= self.tail.pop_front().as_ref().map_or(0, count_tail_bytes);
        }
        self.claims.remove_fulfilled(self.ledger.index);
        self.writer.append_batch(environment, &self.ledger, batch, requires_sync);
        self.flush_log(environment);
        Ok(())
    }

    /// Decodes `snapshot`, and returns its ledger if that is newer than this node's or conflicts with it.
    pub fn verify_snapshot(
        &self,
        environment: &Environment,
        snapshot: Snapshot,
    ) -> Result<Option<EndorsedLedger>, EndorsementError> {
        let ledger = Ledger::from_bytes(&snapshot.bytes)?;
        if ledger.index <= self.ledger.index && !self.conflicts_with(&ledger) {
            return Ok(None);
        }
        snapshot.verify(environment, &ledger, self.ledger.get_run_id(), Some(&self.ledger))?;
        Ok(Some(EndorsedLedger { ledger, endorsement: snapshot.endorsement }))
    }

    /// Whether `other` has another history of this generation.
    pub fn conflicts_with(&self, other: &Ledger) -> bool {
        other.conflicts_with(&self.ledger) || self.contradicts_state(LedgerStateId::from_ledger(other))
    }

    /// Replaces the ledger with an authentic one if that is newer, and returns whether it did.
    pub fn install_ledger(&mut self, environment: &mut Environment, endorsed: EndorsedLedger) -> bool {
        let is_newer = endorsed.ledger.index > self.ledger.index;
        if is_newer {
            let claims = std::mem::take(&mut self.claims);
            *self = Self { claims, ..Self::new(environment, endorsed) };
            self.claims.remove_fulfilled(self.ledger.index);
        }
        is_newer
    }

    /// See [`LedgerWriter::flush_log`].
    pub fn flush_log(&mut self, environment: &mut Environment) {
        self.writer.flush_log(environment, (&self.ledger, &self.endorsement));
    }

    /// Returns the endorsement of the last entry.
    pub fn get_endorsement(&self) -> Option<&Endorsement> {
        self.endorsement.as_ref()
    }

    /// Whether a peer can verify a snapshot of the ledger.
    pub fn is_relayable(&self) -> bool {
        self.ledger.index > 0 && !self.ledger.awaits_upgrade()
    }

    pub fn create_snapshot(&self) -> Option<Box<Snapshot>> {
        self.is_relayable().then(|| Box::new(Snapshot::new(&self.ledger, self.get_endorsement())))
    }

    /// Pulls from `peer` if it claims a newer ledger.
    pub fn observe_peer_index(&mut self, environment: &mut Environment, peer: PublicKey, peer_index: u64) {
        // A validator may hear of a commit before its relay has forwarded the precommits.
        let is_awaited = self.is_relayed || Some(peer_index) <= environment.commit_pace.proposed_index;
        if peer_index > self.ledger.index && !(is_awaited && self.claims.defer_claim(environment.now, peer_index)) {
            self.request_from_peer(environment, peer, peer_index, false);
        }
    }

    fn request_from_peer(
        &mut self,
        environment: &mut Environment,
        peer: PublicKey,
        peer_index: u64,
        requires_snapshot: bool,
    ) {
        let indices = (self.ledger.index, peer_index);
        if let Some(request) = self.claims.record_claim(environment.now, peer, indices, requires_snapshot) {
            environment.send_public_message(peer, request);
        }
    }

    /// Returns whether `peer` may get the tail from `start_index` now.
    fn reserve_tail_answer(&mut self, now: Instant, peer: PublicKey, start_index: usize) -> bool {
        let byte_count: usize = self.tail.range(start_index..).map(count_tail_bytes).sum();
        self.resend_times.retain(|_, time| *time > now);
        let is_repeated = self.resend_times.contains_key(&peer);
        if byte_count > MAX_TAIL_BYTES && !is_repeated {
            self.resend_times.insert(peer, now + Duration::from_secs((byte_count / MIN_LINK_BYTES_PER_SECOND) as u64));
        }
        byte_count <= MAX_TAIL_BYTES || !is_repeated
    }

    /// Sends the entries after `peer_index`, or a snapshot if they are not retained or `peer_index` is `None`.
    pub fn answer_request(&mut self, environment: &mut Environment, peer: PublicKey, peer_index: Option<u64>) {
        match self.tail.iter().position(|(entry, _)| Some(entry.previous_index) == peer_index) {
            Some(start) if !self.reserve_tail_answer(environment.now, peer, start) => {}
            Some(start) => {
                let mut entries = Vec::new();
                for (entry, endorsement) in self.tail.range(start..) {
                    entries.push(entry.clone());
                    let last_endorsement = self.get_endorsement().filter(|it| it.state.index == entry.index);
                    if let Some(endorsement) = endorsement.as_deref().or(last_endorsement).cloned() {
                        let batch = EntryBatch { entries: std::mem::take(&mut entries), endorsement };
                        environment.send_public_message(peer, FeedMessage::Entries(Box::new(batch)));
                    }
                }
            }
            None if peer_index < Some(self.ledger.index) && self.is_relayable() => {
                match create_offer(&self.ledger, SnapshotKind::Feed) {
                    Some(offer) => environment.send_public_message(peer, offer),
                    None => {
                        let snapshot = Box::new(Snapshot::new(&self.ledger, self.get_endorsement()));
                        environment.send_public_message(peer, FeedMessage::Snapshot(snapshot))
                    }
                }
            }
            None => {}
        }
    }
}
