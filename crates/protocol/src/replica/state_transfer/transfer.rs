//! The source side of state transfer: pins, offers and chunks for members of the same stage.

use std::collections::BTreeMap;
use std::iter::successors;
use std::time::{Duration, Instant};

use super::transfer_store::TransferStore;
use crate::blob::{Blob, BlobId};
use crate::context::Context;
use crate::download::MAX_REQUEST_COUNT;
use crate::event::Event;
use crate::io::{JobLane, JobOutput, JobPriority};
use crate::ledger::MemberId;
use crate::message::{MAX_OFFER_COUNT, Message, OperationOffer, PUSH_CREDIT_BYTES, TransferMessage};
use crate::replica::ReplicaJobResult;
use crate::replica::chain::{Chain, Operation};
use crate::version::{Position, Version, VersionRecord};

/// A pin ends this long after its learner's last request, which leaves the learner time to restart.
const PIN_TIMEOUT: Duration = Duration::from_secs(30);
/// A subscription ends this long after its last renewal.
const SUBSCRIPTION_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_SNAPSHOT_COUNT: usize = 2;
/// The chunks that may be in preparation for one learner: its requests, and as many that are pushed.
const MAX_CHUNK_JOB_COUNT: usize = 2 * MAX_REQUEST_COUNT;

pub(crate) enum SourceJobResult {
    /// The snapshot of a version, unless the job has failed.
    Encoded(Version, Option<Blob>),
    Spooled(Option<Blob>),
    /// A `TransferMessage::Chunk` and its recipient. It has no bytes if this node's copy is corrupt.
    Chunk(MemberId, TransferMessage),
}

impl From<SourceJobResult> for JobOutput {
    fn from(result: SourceJobResult) -> Self {
        Box::new(ReplicaJobResult::Source(Box::new(result)))
    }
}

/// Keeps the history after `position` for one learner, and the snapshot that it is downloading.
struct Pin {
    position: Position,
    snapshot: Option<Version>,
    /// The newest version that the learner was offered.
    offered: Version,
    /// No newer version existed at the last offer, so each new one is offered without a request.
    has_reached_tip: bool,
    request_time: Instant,
    /// When the learner last subscribed, and the bytes that may still be pushed to it.
    subscription: Option<(Instant, usize)>,
}

impl Pin {
    fn new(offered: Version, request_time: Instant) -> Self {
        let position = offered.position;
        Self { position, snapshot: None, offered, has_reached_tip: false, request_time, subscription: None }
    }
}

#[derive(Default)]
pub(in crate::replica) struct TransferSource {
    pub store: TransferStore,
    pins: BTreeMap<MemberId, Pin>,
    chunk_job_counts: BTreeMap<MemberId, usize>,
}

impl TransferSource {
    /// Ends idle pins and drops what no pin needs. The seeds of a committed rotation survive only under a pin.
    pub fn release_expired(&mut self, context: &mut Context) {
        self.pins.retain(|learner, pin| {
            let has_caught_up = pin.snapshot.is_none() && context.ledger.is_available(*learner);
            !has_caught_up && context.now - pin.request_time < PIN_TIMEOUT
        });
        while let Some(dropped_position) = self.store.trim_history(context, self.get_pinned_position()) {
            self.pins.retain(|_, pin| pin.position >= dropped_position);
        }
        let is_pinned = |version: &Version| self.pins.values().any(|pin| pin.snapshot == Some(*version));
        for (_, snapshot) in self.store.snapshots.extract_if(.., |version, _| !is_pinned(version)) {
            context.free_buffers(snapshot);
        }
        if let Some(pinned_position) = self.get_pinned_position() {
            self.store.start_spooling(context, pinned_position);
        }
    }

    fn get_pinned_position(&self) -> Option<Position> {
        self.pins.values().map(|pin| pin.position).min()
    }

    pub fn renew_pin(&mut self, context: &Context, learner: MemberId, position: Position, is_subscription: bool) {
        if let Some(pin) = self.pins.get_mut(&learner) {
            (pin.position, pin.request_time) = (pin.position.max(position), context.now);
            pin.subscription = is_subscription.then_some((context.now, PUSH_CREDIT_BYTES));
        }
    }

    pub fn offer_successors(&mut self, context: &mut Context, chain: &Chain, recipient: MemberId, parent: Version) {
        let Some((offered, has_reached_tip)) = send_successors(context, &self.store, chain, recipient, parent) else {
            return context.send(recipient, Message::Transfer(TransferMessage::Unavailable { version: parent }));
        };
        // The learner may still be downloading the operations before `parent`.
        let pin = self.pins.entry(recipient).or_insert(Pin::new(parent, context.now));
        let position = pin.position.min(parent.position);
        *pin = Pin { position, has_reached_tip, subscription: pin.subscription, ..Pin::new(offered, context.now) };
    }

    /// Offers new operations to learners, which then request the chunks from all their sources before the save.
    /// Subscribers get the chunks at once: requests would leave them behind if steps are shorter than a round trip.
    pub fn push_successors(&mut self, context: &mut Context, chain: &Chain) {
        let mut chunks = Vec::new();
        for (learner, pin) in &mut self.pins {
            if !context.ledger.admission.is_active(*learner) {
                continue;
            }
            let Some((time, credit)) = &mut pin.subscription else {
                if pin.has_reached_tip
                    && context.now - pin.request_time < SUBSCRIPTION_TIMEOUT
                    && let Some(offer) = send_successors(context, &self.store, chain, *learner, pin.offered)
                {
                    (pin.offered, pin.has_reached_tip) = offer;
                }
                continue;
            };
            while context.now - *time < SUBSCRIPTION_TIMEOUT
                && let Some((record, operation)) = self.store.find_successor(chain, pin.offered)
                && operation.get_gradient().is_none_or(|gradient| gradient.byte_count <= *credit)
            {
                let operations = vec![create_offer((record, operation))];
                pin.offered = record.version;
                send_offer(context, *learner, pin.offered, TransferMessage::Successors { operations, is_pushed: true });
                if let Some(blob) = operation.get_gradient() {
                    *credit -= blob.byte_count;
                    chunks.extend((0..blob.count_chunks()).map(|index| (*learner, blob.id, index)));
                }
            }
        }
        chunks
            .into_iter()
            .for_each(|(learner, blob_id, index)| self.send_chunk(context, chain, learner, blob_id, index));
    }

    pub fn offer_snapshot(&mut self, context: &mut Context, chain: &Chain, recipient: MemberId, requested: Version) {
        let snapshots = &mut self.store.snapshots;
        let newer_base = chain.get_base_version().filter(|base| base.position > requested.position);
        let choice = if snapshots.contains_key(&requested) {
            Some(requested)
        } else if snapshots.len() >= MAX_SNAPSHOT_COUNT {
            snapshots.keys().next_back().copied()
        } else {
            chain.find(requested).map(|held| held.version).or(newer_base.filter(|_| chain.is_anchored(context)))
        };
        let Some(version) = choice else {
            return context.send(recipient, Message::Transfer(TransferMessage::Unavailable { version: requested }));
        };
        self.pins.insert(recipient, Pin { snapshot: Some(version), ..Pin::new(version, context.now) });
        match (snapshots.get(&version), chain.find(version)) {
            (Some(Some(blob)), _) => offer_blob(context, recipient, blob),
            (None, Some(held)) => {
                snapshots.insert(version, None);
                context.submit_job(
                    JobLane::Transfer,
                    JobPriority::Deferred,
                    held.create_snapshot_job(),
                    move |result| {
                        SourceJobResult::Encoded(version, result.ok().map(|parts| Blob::from_parts(version, parts)))
                            .into()
                    },
                );
            }
            _ => {}
        }
    }

    pub fn send_chunk(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        recipient: MemberId,
        blob_id: BlobId,
        chunk_index: usize,
    ) {
        let create_message = move |bytes| TransferMessage::Chunk { blob_id, chunk_index, bytes };
        let Some(blob) = self.store.find_blob(chain, blob_id).filter(|blob| chunk_index < blob.count_chunks()).cloned()
        else {
            return context.send(recipient, Message::Transfer(create_message(None)));
        };
        if let Some(pin) = self.pins.get_mut(&recipient) {
            pin.request_time = context.now;
        }
        let job_count = self.chunk_job_counts.entry(recipient).or_default();
        if *job_count < MAX_CHUNK_JOB_COUNT {
            *job_count += 1;
            context.submit_task(JobLane::Chunk, JobPriority::Deferred, move || {
                SourceJobResult::Chunk(recipient, create_message(blob.read_chunk(chunk_index).map(Box::new))).into()
            });
        }
    }

    pub fn handle_job_result(&mut self, context: &mut Context, result: SourceJobResult) {
        match result {
            SourceJobResult::Encoded(version, None) => drop(self.store.snapshots.remove(&version)),
            SourceJobResult::Encoded(version, Some(blob)) => {
                let Some(slot @ None) = self.store.snapshots.get_mut(&version) else {
                    return context.free_buffers(blob);
                };
                for (learner, _) in self.pins.iter().filter(|(_, pin)| pin.snapshot == Some(version)) {
                    offer_blob(context, *learner, &blob);
                }
                *slot = Some(blob);
            }
            SourceJobResult::Spooled(blob) => self.store.finish_spooling(context, blob),
            SourceJobResult::Chunk(recipient, message) => {
                self.chunk_job_counts.entry(recipient).and_modify(|count| *count -= 1);
                self.chunk_job_counts.retain(|_, count| *count > 0);
                if let TransferMessage::Chunk { blob_id, chunk_index, bytes: None } = message
                    && self.store.discard_blob(context, blob_id)
                {
                    let position = blob_id.version.position;
                    let reason =
                        format!("chunk {chunk_index} of the transfer file for {position:?} is unreadable or corrupt");
                    context.emit_event(Event::CorruptionDetected { reason });
                }
                context.send(recipient, Message::Transfer(message));
            }
        }
    }
}

/// Offers the operations after `parent`. Returns the last offered version, and whether it is the newest.
fn send_successors(
    context: &mut Context,
    store: &TransferStore,
    chain: &Chain,
    recipient: MemberId,
    parent: Version,
) -> Option<(Version, bool)> {
    let find_next = |parent| store.find_successor(chain, parent);
    let operations = successors(find_next(parent), |(record, _)| find_next(record.version));
    let operations: Vec<_> = operations.take(MAX_OFFER_COUNT).map(create_offer).collect();
    let offered = operations.last()?.0.version;
    send_offer(context, recipient, offered, TransferMessage::Successors { operations, is_pushed: false });
    Some((offered, find_next(offered).is_none()))
}

fn create_offer((record, operation): (&VersionRecord, &Operation)) -> (VersionRecord, OperationOffer) {
    let offer = match operation.clone() {
        Operation::Update { learning_rate_scale, gradient, setting_changes } => OperationOffer::Update {
            learning_rate_scale,
            root: gradient.id.root,
            byte_count: gradient.byte_count,
            setting_changes,
        },
        Operation::Fold { seeds } => OperationOffer::Fold { seeds },
    };
    (record.clone(), offer)
}

fn offer_blob(context: &mut Context, recipient: MemberId, blob: &Blob) {
    let offer = TransferMessage::Snapshot { blob_id: blob.id, byte_count: blob.byte_count };
    send_offer(context, recipient, blob.id.version, offer);
}

fn send_offer(context: &mut Context, recipient: MemberId, version: Version, offer: TransferMessage) {
    if let Some(member) = context.ledger.members.get(&recipient) {
        context.emit_event(Event::StateSent { peer: member.public_key, version });
        context.send(recipient, Message::Transfer(offer));
    }
}
