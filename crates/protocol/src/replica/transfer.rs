//! The source side of state transfer: pinned snapshots and recent operations for members of the same stage.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use shapeshift_model::Seed;

use super::ReplicaJobResult;
use super::blob::Blob;
use super::chain::{Chain, Operation};
use super::chunk_compression::CompressedChunk;
use crate::context::Context;
use crate::event::Event;
use crate::io::{JobLane, JobOutput, JobPriority};
use crate::ledger::MemberId;
use crate::message::Message;
use crate::version::{Digest, Position, Version, VersionRecord};

/// A pin ends this long after its learner's last request, which leaves the learner time to restart.
const PIN_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_SNAPSHOT_COUNT: usize = 2;
/// History that is kept without a pin, for a replica that missed a broadcast.
const UNPINNED_HISTORY_LIMIT: HistoryLimit = HistoryLimit { operation_count: 4, byte_count: 64 << 20 };
/// A learner that falls further behind loses its pin.
const PINNED_HISTORY_LIMIT: HistoryLimit = HistoryLimit { operation_count: 1024, byte_count: 512 << 20 };

/// At least one operation is kept, however large.
struct HistoryLimit {
    operation_count: usize,
    byte_count: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TransferMessage {
    /// Asks for the operation that follows `parent`.
    SuccessorRequest {
        parent: Version,
    },
    Successor {
        record: VersionRecord,
        operation: OperationOffer,
    },
    /// Asks the source to pin `version`, or its saved version if that is newer.
    SnapshotRequest {
        version: Version,
    },
    Snapshot {
        version: Version,
        chunk_digests: Vec<Digest>,
    },
    /// The source cannot answer the request that named `version`.
    Unavailable {
        version: Version,
    },
    ChunkRequest {
        blob_id: Digest,
        chunk_index: usize,
    },
    /// `bytes` is `None` if the source does not have the blob.
    Chunk {
        blob_id: Digest,
        chunk_index: usize,
        bytes: Option<CompressedChunk>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OperationOffer {
    Update { learning_rate_scale: f32, chunk_digests: Vec<Digest> },
    Fold { seeds: Vec<Seed>, is_frozen: bool },
}

pub(crate) struct PinnedSnapshot {
    version: Version,
    blob: Option<Blob>,
}

/// Keeps the history after `position` for one learner, and the snapshot that it is downloading.
struct Pin {
    position: Position,
    snapshot: Option<Version>,
    request_time: Instant,
}

#[derive(Default)]
pub(super) struct TransferSource {
    history: VecDeque<(VersionRecord, Operation)>,
    pins: BTreeMap<MemberId, Pin>,
    /// `None` while the snapshot is being encoded.
    snapshots: BTreeMap<Version, Option<Blob>>,
}

impl TransferSource {
    pub fn record_operation(&mut self, record: VersionRecord, operation: Operation) {
        self.history.push_back((record, operation));
    }

    /// Ends idle pins and drops what no pin needs. The seeds of a committed rotation survive only under a pin.
    pub fn release_expired(&mut self, context: &Context) {
        self.pins.retain(|learner, pin| {
            let has_caught_up = pin.snapshot.is_none() && context.ledger.is_available(*learner);
            !has_caught_up && context.now - pin.request_time < PIN_TIMEOUT
        });
        let pinned_position = self.pins.values().map(|pin| pin.position).min();
        let is_pinned = |record: &VersionRecord| pinned_position.is_some_and(|pinned| record.version.position > pinned);
        self.history.retain(|(record, operation)| is_pinned(record) || get_gradient(operation).is_some());
        while let Some((oldest, _)) = self.history.front().filter(|_| self.history.len() > 1) {
            let limit = if is_pinned(oldest) { PINNED_HISTORY_LIMIT } else { UNPINNED_HISTORY_LIMIT };
            let blobs = self.history.iter().filter_map(|(_, operation)| get_gradient(operation));
            let byte_count: usize = blobs.map(|blob| blob.bytes.len()).sum();
            if self.history.len() <= limit.operation_count && byte_count <= limit.byte_count {
                break;
            }
            self.pins.retain(|_, pin| pin.position >= oldest.version.position);
            self.history.pop_front();
        }
        self.snapshots.retain(|version, _| self.pins.values().any(|pin| pin.snapshot == Some(*version)));
    }

    fn get_operations<'a>(&'a self, chain: &'a Chain) -> impl Iterator<Item = (&'a VersionRecord, &'a Operation)> {
        let unsaved = chain.iter().filter_map(|held| held.record.as_ref().zip(held.operation.as_ref()));
        self.history.iter().map(|(record, operation)| (record, operation)).chain(unsaved)
    }

    pub fn offer_successor(&mut self, context: &mut Context, chain: &Chain, recipient: MemberId, parent: Version) {
        let successor = self.get_operations(chain).filter(|(record, _)| record.parent == Some(parent)).last();
        let Some((record, operation)) = successor else {
            return context.send(recipient, Message::Transfer(TransferMessage::Unavailable { version: parent }));
        };
        let operation = match operation.clone() {
            Operation::Update { learning_rate_scale, gradient } => {
                OperationOffer::Update { learning_rate_scale, chunk_digests: gradient.chunk_digests }
            }
            Operation::Fold { seeds, is_frozen } => OperationOffer::Fold { seeds, is_frozen },
        };
        send_offer(
            context,
            recipient,
            record.version,
            TransferMessage::Successor { record: record.clone(), operation },
        );
        self.pins.insert(recipient, Pin { position: parent.position, snapshot: None, request_time: context.now });
    }

    pub fn offer_snapshot(&mut self, context: &mut Context, chain: &Chain, recipient: MemberId, requested: Version) {
        let newer_base = chain.get_base_version().filter(|base| base.position > requested.position);
        let choice = if self.snapshots.contains_key(&requested) {
            Some(requested)
        } else if self.snapshots.len() >= MAX_SNAPSHOT_COUNT {
            self.snapshots.keys().next_back().copied()
        } else {
            chain.find(requested).map(|held| held.version).or(newer_base.filter(|_| chain.is_anchored(context)))
        };
        let Some(version) = choice else {
            return context.send(recipient, Message::Transfer(TransferMessage::Unavailable { version: requested }));
        };
        self.pins
            .insert(recipient, Pin { position: version.position, snapshot: Some(version), request_time: context.now });
        match (self.snapshots.get(&version), chain.find(version)) {
            (Some(Some(blob)), _) => offer_blob(context, recipient, version, blob),
            (None, Some(held)) => {
                self.snapshots.insert(version, None);
                context.submit_job(
                    JobLane::Transfer,
                    JobPriority::Deferred,
                    held.create_snapshot_job(),
                    move |result| {
                        let blob = result.ok().map(Blob::new);
                        JobOutput::Replica(ReplicaJobResult::Pinned(PinnedSnapshot { version, blob }))
                    },
                );
            }
            _ => {}
        }
    }

    pub fn finish_pin(&mut self, context: &mut Context, PinnedSnapshot { version, blob }: PinnedSnapshot) {
        let Some(blob) = blob else { return drop(self.snapshots.remove(&version)) };
        let Some(slot) = self.snapshots.get_mut(&version) else { return };
        for (learner, _) in self.pins.iter().filter(|(_, pin)| pin.snapshot == Some(version)) {
            offer_blob(context, *learner, version, &blob);
        }
        *slot = Some(blob);
    }

    pub fn send_chunk(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        recipient: MemberId,
        blob_id: Digest,
        chunk_index: usize,
    ) {
        let gradients = self.get_operations(chain).filter_map(|(_, operation)| get_gradient(operation));
        let blob = self.snapshots.values().flatten().chain(gradients).find(|blob| blob.id == blob_id);
        let bytes = blob.and_then(|blob| blob.get_chunk(chunk_index)).map(|chunk| CompressedChunk::compress(&chunk));
        if let Some(pin) = self.pins.get_mut(&recipient).filter(|_| bytes.is_some()) {
            pin.request_time = context.now;
        }
        context.send(recipient, Message::Transfer(TransferMessage::Chunk { blob_id, chunk_index, bytes }));
    }
}

fn get_gradient(operation: &Operation) -> Option<&Blob> {
    match operation {
        Operation::Update { gradient, .. } => Some(gradient),
        Operation::Fold { .. } => None,
    }
}

fn offer_blob(context: &mut Context, recipient: MemberId, version: Version, blob: &Blob) {
    let offer = TransferMessage::Snapshot { version, chunk_digests: blob.chunk_digests.clone() };
    send_offer(context, recipient, version, offer);
}

fn send_offer(context: &mut Context, recipient: MemberId, version: Version, offer: TransferMessage) {
    if let Some(member) = context.ledger.members.get(&recipient) {
        context.emit_event(Event::StateSent { peer: member.public_key, version });
        context.send(recipient, Message::Transfer(offer));
    }
}
