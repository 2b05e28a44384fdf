//! Keeps a node's copy of the ledger current and on its disk.
//!
//! The coordinator pushes committed entries to the stage leads, and each lead pushes them to its stage. A node that
//! sees a gap, or receives a higher index from any peer, pulls what it lacks. Whatever does not come from this node's
//! own consensus member needs a voter's [`Endorsement`].

mod claims;
mod endorsement;
mod stored;
mod transfer;
mod writer;

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use self::claims::IndexClaims;
use self::endorsement::EndorsementError;
pub use self::stored::{LEDGER_LOG_NAME, StoredLedger, StoredRecord, read_stored_index, read_stored_ledger};
pub(crate) use self::stored::{read_endorsed_ledger, read_last_copy, store_copy};
pub(crate) use self::transfer::{SnapshotDownloads, SnapshotUploads, create_offer};
use self::writer::LedgerWriter;
use crate::context::Environment;
use crate::identity::PublicKey;
use crate::io::ExitReason;
use crate::ledger::{Command, Entry, Ledger, MemberId};
use crate::message::{Endorsement, EntryBatch, FeedMessage, Snapshot, SnapshotKind};

/// A peer that is further behind than this gets a snapshot.
const MAX_TAIL_BYTES: usize = 256 << 10;
/// The tail must cover the time in which a peer copies the ledger, so it grows to an eighth of that, up to this size.
const MAX_EXTENDED_TAIL_BYTES: usize = 12 << 20;
/// An answer from an extended tail is not repeated before a link of this rate could have delivered it.
const MIN_LINK_BYTES_PER_SECOND: usize = 256 << 10;

/// A ledger, with an endorsement of its present state unless that state came from consensus, the genesis or a migration.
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
    ledger: Ledger,
    endorsement: Option<Endorsement>,
    member_id: MemberId,
    /// Whether this node was a voter before the last entries, so that it can endorse its own departure.
    was_voter: bool,
    tail: VecDeque<Entry>,
    tail_byte_count: usize,
    pub writer: LedgerWriter,
    claims: IndexClaims,
    /// When each recipient of an extended tail may get another.
    resend_times: BTreeMap<PublicKey, Instant>,
}

impl LedgerFeed {
    pub fn new(environment: &mut Environment, member_id: MemberId, endorsed: EndorsedLedger) -> Self {
        let mut feed = Self {
            ledger: endorsed.ledger,
            endorsement: endorsed.endorsement,
            member_id,
            was_voter: false,
            tail: VecDeque::new(),
            tail_byte_count: 0,
            writer: LedgerWriter::default(),
            claims: IndexClaims::default(),
            resend_times: BTreeMap::new(),
        };
        feed.flush_log(environment);
        feed
    }

    pub fn get_ledger(&self) -> &Ledger {
        &self.ledger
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
        match batch.verify(&self.ledger) {
            Ok(()) => return Some(batch),
            Err(EndorsementError::UnknownVoter { .. }) => {}
            Err(error) => environment.reject_message(peer, error),
        }
        self.request_from_peer(environment, peer, peer_index, true);
        None
    }

    /// Applies `entries`, which follow the ledger, and passes each successful command to `observe_command`. With
    /// `sync`, this node stays a witness of them across a power loss.
    pub fn append_entries(
        &mut self,
        environment: &mut Environment,
        (entries, endorsement): (&[Entry], Option<Endorsement>),
        sync: bool,
        mut observe_command: impl FnMut(&Ledger, &Command),
    ) -> Result<(), ExitReason> {
        (self.was_voter, self.endorsement) = (self.ledger.is_voter(self.member_id), endorsement);
        let mut has_voter_change = false;
        for entry in entries {
            let results = self.ledger.apply_entry(entry.index, &entry.bytes);
            let results = results.map_err(|error| ExitReason::from_decode_error(entry.index, error))?;
            for (command, _) in results.iter().filter(|(_, result)| result.is_ok()) {
                has_voter_change |= command.changes_voters(&self.ledger);
                observe_command(&self.ledger, command);
            }
            self.tail_byte_count += entry.bytes.len();
            self.tail.push_back(entry.clone());
        }
        let max_tail_bytes = (self.writer.snapshot_byte_count / 8).clamp(MAX_TAIL_BYTES, MAX_EXTENDED_TAIL_BYTES);
        while self.tail_byte_count > max_tail_bytes {
            self.tail_byte_count -= self.tail.pop_front().map_or(0, |oldest| oldest.bytes.len());
        }
        self.claims.remove_fulfilled(self.ledger.index);
        // A sync must not delay the writes that a commit waits for, unless a restart would need the entry.
        let sync = (sync && environment.get_storage_backlog() == 0) || has_voter_change;
        self.writer.append_entries(environment, &self.ledger, (entries, &self.endorsement), sync);
        self.flush_log(environment);
        Ok(())
    }

    /// Decodes `snapshot`, and returns its ledger if that is newer than this node's or conflicts with it.
    pub fn verify_snapshot(&self, snapshot: &Snapshot) -> Result<Option<EndorsedLedger>, EndorsementError> {
        let ledger = Ledger::from_bytes(&snapshot.bytes)?;
        if ledger.index <= self.ledger.index && !ledger.conflicts_with(&self.ledger) {
            return Ok(None);
        }
        snapshot.verify(&ledger, self.ledger.get_run_id(), Some(&self.ledger))?;
        Ok(Some(EndorsedLedger { ledger, endorsement: Some(snapshot.endorsement.clone()) }))
    }

    /// Replaces the ledger with an authentic one if that is newer, and returns whether it did.
    pub fn install_ledger(&mut self, environment: &mut Environment, endorsed: EndorsedLedger) -> bool {
        let is_newer = endorsed.ledger.index > self.ledger.index;
        if is_newer {
            let claims = std::mem::take(&mut self.claims);
            *self = Self { claims, ..Self::new(environment, self.member_id, endorsed) };
            self.claims.remove_fulfilled(self.ledger.index);
        }
        is_newer
    }

    /// See [`LedgerWriter::flush_log`].
    pub fn flush_log(&mut self, environment: &mut Environment) {
        self.writer.flush_log(environment, (&self.ledger, &self.endorsement));
    }

    /// Returns an endorsement of the present state. A voter signs one unless it has another voter's.
    pub fn get_endorsement(&mut self, environment: &Environment) -> Option<Endorsement> {
        let ledger = &self.ledger;
        let should_sign = match &self.endorsement {
            Some(endorsement) => !ledger.is_voter(endorsement.signer) && ledger.is_voter(self.member_id),
            None => self.was_voter || ledger.is_voter(self.member_id),
        };
        if should_sign {
            self.endorsement = Some(Endorsement::new(ledger, self.member_id, &environment.signer));
        }
        self.endorsement.clone()
    }

    pub fn create_snapshot(&mut self, environment: &Environment) -> Option<Box<Snapshot>> {
        let endorsement = self.get_endorsement(environment)?;
        Some(Box::new(Snapshot::new(&self.ledger, endorsement)))
    }

    /// Pulls from `peer` if it claims a newer ledger.
    pub fn observe_peer_index(&mut self, environment: &mut Environment, peer: PublicKey, peer_index: u64) {
        if peer_index > self.ledger.index {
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
        let byte_count: usize = self.tail.range(start_index..).map(|entry| entry.bytes.len()).sum();
        self.resend_times.retain(|_, time| *time > now);
        let is_repeated = self.resend_times.contains_key(&peer);
        if byte_count > MAX_TAIL_BYTES && !is_repeated {
            self.resend_times.insert(peer, now + Duration::from_secs((byte_count / MIN_LINK_BYTES_PER_SECOND) as u64));
        }
        byte_count <= MAX_TAIL_BYTES || !is_repeated
    }

    /// Sends the entries after `peer_index`, or a snapshot if they are not retained or `peer_index` is `None`.
    pub fn answer_request(&mut self, environment: &mut Environment, peer: PublicKey, peer_index: Option<u64>) {
        let answer = match self.tail.iter().position(|entry| Some(entry.previous_index) == peer_index) {
            Some(start) if !self.reserve_tail_answer(environment.now, peer, start) => None,
            Some(start) => self.get_endorsement(environment).map(|endorsement| {
                let entries = self.tail.range(start..).cloned().collect();
                FeedMessage::Entries(Box::new(EntryBatch { entries, endorsement }))
            }),
            None if peer_index < Some(self.ledger.index) => {
                if let Some(offer) = create_offer(&self.ledger, SnapshotKind::Feed) {
                    return environment.send_public_message(peer, offer);
                }
                self.create_snapshot(environment).map(FeedMessage::Snapshot)
            }
            None => None,
        };
        answer.into_iter().for_each(|answer| environment.send_public_message(peer, answer));
    }
}
