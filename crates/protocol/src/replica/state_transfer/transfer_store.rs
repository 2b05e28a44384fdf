//! The snapshots and saved operations that a source keeps for learners: in memory up to a limit, and on disk beyond it.
//!
//! Only blobs move to the disk. The seeds of a fold stay in memory.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use super::transfer::SourceJobResult;
use crate::blob::{Blob, BlobId};
use crate::context::Context;
use crate::io::{JobLane, JobPriority, TransferSpool};
use crate::replica::chain::{Chain, Operation};
use crate::version::{Position, Version, VersionRecord};

/// History that is kept without a pin, for a replica that missed a broadcast.
const UNPINNED_HISTORY_LIMIT: HistoryLimit = HistoryLimit { operation_count: 4, memory_byte_count: 64 << 20 };
/// A learner loses its pin once its history exceeds this, which needs a disk that is full or slower than the steps.
const PINNED_HISTORY_LIMIT: HistoryLimit = HistoryLimit { operation_count: 1 << 14, memory_byte_count: 512 << 20 };
/// The updates that may wait in memory, however large, while a blob is being written.
const MAX_UNWRITTEN_UPDATE_COUNT: usize = 3;
const SPOOL_RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// At least one operation is kept, however large.
struct HistoryLimit {
    operation_count: usize,
    memory_byte_count: usize,
}

#[derive(Default)]
pub(in crate::replica) struct TransferStore {
    /// In the order of their positions.
    history: VecDeque<(VersionRecord, Operation)>,
    /// `None` while the snapshot is being encoded.
    pub snapshots: BTreeMap<Version, Option<Blob>>,
    pub spool: Option<TransferSpool>,
    is_spooling: bool,
    spool_failure_time: Option<Instant>,
}

impl TransferStore {
    pub fn record_operation(&mut self, context: &mut Context, record: VersionRecord, operation: Operation) {
        // This replica has dropped its chain and is fetching these positions again.
        while let Some(replaced) =
            self.history.pop_back_if(|(last, _)| last.version.position >= record.version.position)
        {
            context.free_buffers(replaced);
        }
        self.history.push_back((record, operation));
    }

    pub fn find_successor<'a>(
        &'a self,
        chain: &'a Chain,
        parent: Version,
    ) -> Option<(&'a VersionRecord, &'a Operation)> {
        let index = self.history.partition_point(|(record, _)| record.version.position <= parent.position);
        let saved = self.history.get(index).map(|(record, operation)| (record, operation));
        let unsaved = chain.iter().filter_map(|held| held.record.as_ref().zip(held.operation.as_ref()));
        unsaved.chain(saved).find(|(record, _)| record.parent == Some(parent))
    }

    pub fn find_blob<'a>(&'a self, chain: &'a Chain, id: BlobId) -> Option<&'a Blob> {
        let index = self.history.partition_point(|(record, _)| record.version.position < id.version.position);
        let saved = self.history.get(index).map(|(_, operation)| operation);
        let unsaved = chain.find(id.version).and_then(|held| held.operation.as_ref());
        let gradients = saved.into_iter().chain(unsaved).filter_map(Operation::get_gradient);
        gradients.chain(self.snapshots.values().flatten()).find(|blob| blob.id == id)
    }

    /// Drops a corrupt blob, and returns whether it was stored. A snapshot is encoded again when a learner requests it;
    /// a learner that needs the update gets it from another source, or else a newer snapshot.
    pub fn discard_blob(&mut self, context: &mut Context, id: BlobId) -> bool {
        let is_corrupt = |blob: Option<&Blob>| blob.is_some_and(|blob| blob.id == id);
        let index = self.history.iter().position(|(_, operation)| is_corrupt(operation.get_gradient()));
        let update = index.and_then(|index| self.history.remove(index));
        let snapshot = self.snapshots.extract_if(.., |_, blob| is_corrupt(blob.as_ref())).next();
        let was_stored = update.is_some() || snapshot.is_some();
        context.free_buffers((update, snapshot));
        was_stored
    }

    /// Drops the operations beyond the limits, and the seeds of rotations up to `pinned_position`. Returns the newest
    /// position that was dropped although it is pinned.
    pub fn trim_history(&mut self, context: &mut Context, pinned_position: Option<Position>) -> Option<Position> {
        let is_pinned = |record: &VersionRecord| pinned_position.is_some_and(|pinned| record.version.position > pinned);
        self.history.retain(|(record, operation)| is_pinned(record) || operation.get_gradient().is_some());
        let count_bytes = |operation: &Operation| operation.get_gradient().map_or(0, Blob::count_memory_bytes);
        let byte_counts = self.history.iter().map(|(_, operation)| count_bytes(operation));
        let unwritten_byte_limit =
            if self.is_spooling { MAX_UNWRITTEN_UPDATE_COUNT * byte_counts.clone().max().unwrap_or(0) } else { 0 };
        let mut byte_count: usize = byte_counts.sum();
        while let Some((oldest, operation)) = self.history.front().filter(|_| self.history.len() > 1) {
            let (is_pinned, position) = (is_pinned(oldest), oldest.version.position);
            let limit = if is_pinned { PINNED_HISTORY_LIMIT } else { UNPINNED_HISTORY_LIMIT };
            if self.history.len() <= limit.operation_count
                && byte_count <= limit.memory_byte_count.max(unwritten_byte_limit)
            {
                break;
            }
            byte_count -= count_bytes(operation);
            context.free_buffers(self.history.pop_front());
            if is_pinned {
                return Some(position);
            }
        }
        None
    }

    /// Starts to move a blob to the disk if the snapshots and the updates after `pinned_position` exceed their memory.
    pub fn start_spooling(&mut self, context: &mut Context, pinned_position: Position) {
        let may_retry = self.spool_failure_time.is_none_or(|time| context.now - time >= SPOOL_RETRY_INTERVAL);
        let Some(spool) = self.spool.as_ref().filter(|_| may_retry && !self.is_spooling) else { return };
        let pinned = self.history.iter().filter(|(record, _)| record.version.position > pinned_position);
        let blobs =
            self.snapshots.values().flatten().chain(pinned.filter_map(|(_, operation)| operation.get_gradient()));
        let mut blobs = blobs.filter(|blob| blob.count_memory_bytes() > 0);
        if blobs.clone().map(Blob::count_memory_bytes).sum::<usize>() > spool.memory_byte_limit
            && let Some(blob) = blobs.next().cloned()
        {
            self.is_spooling = true;
            let files = spool.files.clone();
            let task = move || SourceJobResult::Spooled(blob.move_to_disk(&*files)).into();
            context.submit_task(JobLane::Transfer, JobPriority::Deferred, task);
        }
    }

    /// Replaces a blob in memory with `spooled`, its copy on disk. `None` means that the write has failed.
    pub fn finish_spooling(&mut self, context: &mut Context, spooled: Option<Blob>) {
        (self.is_spooling, self.spool_failure_time) = (false, spooled.is_none().then_some(context.now));
        let Some(mut spooled) = spooled else { return };
        let gradients = self.history.iter_mut().filter_map(|(_, operation)| match operation {
            Operation::Update { gradient, .. } => Some(gradient),
            Operation::Fold { .. } => None,
        });
        if let Some(blob) = self.snapshots.values_mut().flatten().chain(gradients).find(|blob| blob.id == spooled.id) {
            std::mem::swap(blob, &mut spooled);
        }
        context.free_buffers(spooled);
    }
}
