//! A validator's votes on disk. Nothing that depends on a vote leaves before that vote is synced: neither a message, nor a
//! decision whose certificate may contain it.
//!
//! The log continues a durable state of `ledger.log`, and repeats the later entries. A block therefore costs two syncs of
//! this log, and none of the other.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use shapeshift_bft::{self as bft, NodeId, Record};

use crate::context::Environment;
use crate::encoding::encode_versioned;
use crate::feed::VOTE_LOG_NAME;
use crate::identity::PublicKey;
use crate::io::{StorageRequest, StoredContents};
use crate::message::{Endorsement, EntryBatch};
use crate::stored_records::RecordError;

/// After this many appended bytes, a write replaces the log.
const MAX_APPENDED_BYTES: usize = 1 << 20;
/// It does so earlier on a disk that has less than this many times as much free space, which a stage's snapshot may need.
const FREE_SPACE_DIVISOR: u64 = 16;
/// With more entries that `ledger.log` lacks, the validator waits for that log.
const MAX_BATCH_COUNT: usize = 256;
/// Peers request the dropped messages again.
const MAX_WAITING_MESSAGE_COUNT: usize = 1024;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// A record of the log, and also the sum of its records. `feed` reads `batches`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct VoteRecord {
    batches: Vec<EntryBatch>,
    /// The index of the ledger that `tip` and `inputs` continue.
    pub ledger_index: u64,
    /// The last decided block, unless it is that of the ledger's last entry.
    pub tip: Option<Endorsement>,
    /// What has happened at the height after that block.
    pub inputs: Vec<Record>,
}

impl VoteRecord {
    fn append_record(&mut self, mut later: Self) {
        if later.ledger_index != self.ledger_index || later.tip.is_some() {
            (self.ledger_index, self.tip) = (later.ledger_index, later.tip);
            self.inputs.clear();
        }
        self.batches.append(&mut later.batches);
        self.inputs.append(&mut later.inputs);
    }
}

pub(crate) fn read_stored_votes(contents: &StoredContents) -> Result<VoteRecord, RecordError> {
    let mut state = VoteRecord::default();
    contents.read_records(VOTE_LOG_NAME)?.into_iter().for_each(|record| state.append_record(record));
    Ok(state)
}

enum Effect {
    Message(Vec<NodeId>, bft::Message),
    Decision(Box<EntryBatch>),
    Tip(PublicKey, Box<Endorsement>),
}

pub(super) struct VoteLog {
    state: VoteRecord,
    /// The part of `state` that no write contains. `None` if the next write must replace the log.
    unwritten: Option<VoteRecord>,
    appended_byte_count: usize,
    /// No write starts before `ledger.log` durably has this index.
    base_index: u64,
    /// Each write has the next number. An effect waits for the write with its number.
    effects: VecDeque<(u64, Effect)>,
    required_number: u64,
    started_number: u64,
    synced_number: u64,
    request_id: Option<u64>,
    retry_time: Option<Instant>,
    /// The error of the last write, if it failed.
    pub failure: Option<String>,
}

impl VoteLog {
    pub fn new(stored: VoteRecord) -> Self {
        Self {
            base_index: stored.ledger_index,
            state: VoteRecord { batches: Vec::new(), ..stored },
            unwritten: None,
            appended_byte_count: 0,
            effects: VecDeque::new(),
            required_number: 0,
            started_number: 0,
            synced_number: 0,
            request_id: None,
            retry_time: None,
            failure: None,
        }
    }

    pub fn get_state(&self) -> &VoteRecord {
        &self.state
    }

    pub fn has_waiting_decisions(&self) -> bool {
        self.effects.iter().any(|(_, effect)| matches!(effect, Effect::Decision(_)))
    }

    /// Continues from a later ledger, which has come from the feed.
    pub fn skip_to_ledger(&mut self, ledger_index: u64) {
        self.state = VoteRecord { ledger_index, ..VoteRecord::default() };
        (self.unwritten, self.base_index) = (None, ledger_index);
        self.effects.retain(|(_, effect)| !matches!(effect, Effect::Decision(_)));
    }

    fn append_record(&mut self, record: VoteRecord) {
        self.unwritten.iter_mut().for_each(|unwritten| unwritten.append_record(record.clone()));
        self.state.append_record(record);
    }

    /// Records a decided block that has no entry.
    pub fn append_tip(&mut self, tip: Endorsement) {
        self.append_record(VoteRecord { ledger_index: tip.state.index, tip: Some(tip), ..VoteRecord::default() });
    }

    /// Records a decided entry, which [`Self::flush_log`] returns once the earlier votes are synced.
    pub fn append_batch(&mut self, batch: EntryBatch) {
        let (ledger_index, batches) = (batch.endorsement.state.index, vec![batch.clone()]);
        self.append_record(VoteRecord { ledger_index, batches, ..VoteRecord::default() });
        self.effects.push_back((self.required_number, Effect::Decision(Box::new(batch))));
    }

    pub fn append_inputs(&mut self, inputs: Vec<Record>) {
        self.append_record(VoteRecord { ledger_index: self.state.ledger_index, inputs, ..VoteRecord::default() });
    }

    /// Makes all later effects wait for a write that has not started yet.
    pub fn require_sync(&mut self) {
        self.required_number = self.started_number + 1;
    }

    pub fn queue_message(&mut self, recipients: Vec<NodeId>, message: bft::Message) {
        self.queue_effect(Effect::Message(recipients, message));
    }

    pub fn queue_tip(&mut self, peer: PublicKey, tip: Endorsement) {
        self.queue_effect(Effect::Tip(peer, Box::new(tip)));
    }

    fn queue_effect(&mut self, effect: Effect) {
        if self.failure.is_none() && self.effects.len() < MAX_WAITING_MESSAGE_COUNT {
            self.effects.push_back((self.required_number, effect));
        }
    }

    pub fn handle_storage_result(&mut self, now: Instant, request_id: u64, result: &Result<(), String>) {
        if self.request_id.take_if(|id| *id == request_id).is_none() {
            return;
        }
        self.failure = result.clone().err();
        if result.is_ok() {
            self.synced_number = self.started_number;
        } else {
            (self.unwritten, self.retry_time) = (None, Some(now + RETRY_INTERVAL));
            self.effects.retain(|(_, effect)| matches!(effect, Effect::Decision(_)));
        }
    }

    /// Starts a required write, sends the messages that wait for none, and returns such decisions.
    pub fn flush_log(&mut self, environment: &mut Environment, ledger_index: u64) -> Vec<EntryBatch> {
        let durable_index = environment.ledger_log.durable_index;
        self.state.batches.retain(|batch| batch.endorsement.state.index > durable_index);
        if self.state.batches.len() > MAX_BATCH_COUNT {
            (self.unwritten, self.base_index) = (None, ledger_index);
            self.state.batches.retain(|batch| batch.endorsement.state.index > ledger_index);
        }
        if self.required_number > self.synced_number && self.request_id.is_none() {
            let required_index = &mut environment.ledger_log.required_index;
            *required_index = self.base_index.max(*required_index);
            if durable_index >= self.base_index && self.retry_time.is_none_or(|time| environment.now >= time) {
                self.start_write(environment);
            }
        }
        let is_known = |batch: &EntryBatch| batch.endorsement.state.index <= ledger_index;
        self.effects.retain(|(_, effect)| !matches!(effect, Effect::Decision(batch) if is_known(batch)));
        let mut decisions = Vec::new();
        while let Some((_, effect)) = self.effects.pop_front_if(|(number, _)| *number <= self.synced_number) {
            match effect {
                Effect::Message(peers, message) => {
                    peers.iter().for_each(|peer| environment.send_public_message(PublicKey(peer.0), message.clone()))
                }
                Effect::Tip(peer, tip) => environment.send_public_message(peer, crate::message::FeedMessage::Tip(tip)),
                Effect::Decision(batch) => decisions.push(*batch),
            }
        }
        decisions
    }

    fn start_write(&mut self, environment: &mut Environment) {
        let name = VOTE_LOG_NAME.to_owned();
        let next = VoteRecord { ledger_index: self.state.ledger_index, ..VoteRecord::default() };
        let max_byte_count = (environment.free_disk_bytes / FREE_SPACE_DIVISOR).min(MAX_APPENDED_BYTES as u64) as usize;
        let request = match self.unwritten.replace(next).filter(|_| self.appended_byte_count <= max_byte_count) {
            Some(unwritten) => {
                let record = encode_versioned(&unwritten);
                self.appended_byte_count += record.len();
                StorageRequest::AppendLog { name, record: record.into(), sync: true }
            }
            None => {
                self.appended_byte_count = 0;
                StorageRequest::ReplaceLog { name, records: vec![encode_versioned(&self.state).into()] }
            }
        };
        self.started_number += 1;
        self.request_id = Some(environment.store_votes(self.started_number, request));
    }
}
