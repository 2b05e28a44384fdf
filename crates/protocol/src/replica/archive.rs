//! Snapshots that a replica keeps beside its segments. They are read only on demand, and verified whenever they are.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use shapeshift_model::EncodedBases;
use shapeshift_model::compute::{DeriveJob, DerivedState, JobError, StateId, StoredState};
use shapeshift_storage::ARCHIVE_SUFFIX;

use super::ReplicaJobResult;
use super::chain::HeldVersion;
use super::deletion::PendingDeletion;
use super::disk_format::{get_stem, parse_segment_name};
use crate::context::Context;
use crate::event::Event;
use crate::io::{CHECKPOINT_PREFIX, JobLane, JobOutput, JobPriority, StorageRequest, StoredContents};
use crate::ledger::Ledger;
use crate::ledger::checkpoints::{Checkpoint, CheckpointKind};
use crate::message::CopyId;
use crate::version::{Digest, Version};

const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// After this many consecutive read errors, a file no longer counts as a copy. It stays until a download replaces it.
const MAX_READ_ERROR_COUNT: u32 = 3;
/// Such a file is read again this often, because its errors may be temporary.
const UNREADABLE_RETRY_INTERVAL: Duration = Duration::from_secs(30);
/// A loaded state is freed once nobody has asked for it for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);

/// Names one file of the archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ArchiveKey {
    pub version: Version,
    /// The generation for whose recovery the version is kept. `None` for a checkpoint.
    pub generation_number: Option<u64>,
}

impl ArchiveKey {
    /// Whether this is a periodic checkpoint that no rollback needs.
    pub(super) fn is_periodic(self, ledger: &Ledger) -> bool {
        let position = self.version.position;
        self.generation_number.is_none()
            && ledger.checkpoints.find_checkpoint(position).is_some_and(|it| it.kind == CheckpointKind::Periodic)
            && !ledger.is_rollback_checkpoint(position)
    }

    fn get_file_name(self) -> String {
        let prefix = self.generation_number.map_or(CHECKPOINT_PREFIX.to_owned(), |number| format!("recovery{number}"));
        format!("{prefix}-{}{ARCHIVE_SUFFIX}", get_stem(self.version))
    }

    fn parse_file_name(name: &str) -> Option<Self> {
        let generation_number = match name.split_once('-')?.0 {
            CHECKPOINT_PREFIX => None,
            prefix => Some(prefix.strip_prefix("recovery")?.parse().ok()?),
        };
        Some(Self { version: parse_segment_name(name.split_once('-')?.1)?, generation_number })
    }
}

/// A state whose position depends on its use, because a rollback saves a checkpoint under a new epoch number.
#[derive(Clone)]
pub(crate) struct ArchivedState {
    pub state: StateId,
    pub bases: Option<EncodedBases>,
}

impl ArchivedState {
    pub(super) fn into_version(self, version: Version) -> HeldVersion {
        HeldVersion { bases: self.bases, ..HeldVersion::from_state(version, self.state) }
    }
}

pub(crate) enum ArchiveJobResult {
    Encoded(Result<Vec<Bytes>, JobError>),
    Decoded(Result<ArchivedState, JobError>),
}

impl From<ArchiveJobResult> for JobOutput {
    fn from(result: ArchiveJobResult) -> Self {
        Box::new(ReplicaJobResult::Archive(result))
    }
}

/// The consecutive failed reads of one file.
struct ReadFailure {
    count: u32,
    time: Instant,
    reason: String,
}

/// One write and one load run at a time.
#[derive(Default)]
pub(super) struct Archive {
    /// The durable files, each with whether this process has written or verified it.
    files: BTreeMap<ArchiveKey, bool>,
    unused_files: BTreeMap<ArchiveKey, PendingDeletion>,
    unwritten_states: BTreeMap<ArchiveKey, ArchivedState>,
    /// The write in progress, with its storage request once the state is encoded.
    write: Option<(ArchiveKey, Option<u64>)>,
    /// The time and the error of the last failed write of each unwritten state.
    write_failures: BTreeMap<ArchiveKey, (Instant, String)>,
    /// The digest that is being loaded, and its file unless the bytes came from elsewhere.
    load: Option<(Digest, Option<ArchiveKey>)>,
    /// Present if `load` only checks its file.
    checked_copy: Option<CopyId>,
    load_failure_time: Option<Instant>,
    read_failures: BTreeMap<ArchiveKey, ReadFailure>,
    /// Each with the time of its last use.
    loaded_states: BTreeMap<Digest, (ArchivedState, Instant)>,
}

impl Archive {
    pub fn new(contents: &StoredContents) -> Self {
        let keys = contents.archives.keys().filter_map(|name| ArchiveKey::parse_file_name(name));
        Self { files: keys.map(|key| (key, false)).collect(), ..Self::default() }
    }

    /// An unreadable file does not count.
    pub fn has_file(&self, key: ArchiveKey) -> bool {
        self.files.contains_key(&key) && self.read_failures.get(&key).is_none_or(|it| it.count < MAX_READ_ERROR_COUNT)
    }

    /// Whether the file exists or is going to be written.
    pub fn contains_version(&self, key: ArchiveKey) -> bool {
        self.has_file(key) || self.unwritten_states.contains_key(&key)
    }

    pub fn is_writing(&self) -> bool {
        self.unwritten_states.keys().any(|key| !self.write_failures.contains_key(key))
    }

    /// Returns a state that [`Self::acquire_state`] keeps in memory.
    pub fn find_state(&self, digest: Digest) -> Option<StateId> {
        self.find_loaded(digest).map(|archived| archived.state.clone())
    }

    pub fn find_loaded(&self, digest: Digest) -> Option<&ArchivedState> {
        self.loaded_states.get(&digest).map(|(archived, _)| archived)
    }

    pub fn is_verified(&self, key: ArchiveKey) -> bool {
        self.files.get(&key) == Some(&true)
    }

    pub fn find_file(&self, digest: Digest) -> Option<ArchiveKey> {
        self.files.keys().copied().find(|key| key.version.digest == digest && self.has_file(*key))
    }

    pub fn list_write_failures(&self) -> impl Iterator<Item = ArchiveKey> {
        self.write_failures.keys().copied()
    }

    /// Returns the error of the last failed write, or else that of a failed read.
    pub fn get_failure(&self) -> Option<&str> {
        let write_reason = self.write_failures.values().max().map(|(_, reason)| reason);
        write_reason.or(self.read_failures.values().next().map(|failure| &failure.reason)).map(String::as_str)
    }

    pub fn store_state(&mut self, key: ArchiveKey, state: ArchivedState) {
        if !self.is_verified(key) {
            self.unwritten_states.insert(key, state);
        }
    }

    /// Returns the state with `digest` if it is in memory, and otherwise starts to read it. The caller polls.
    pub fn acquire_state(&mut self, context: &mut Context, digest: Digest) -> Option<ArchivedState> {
        if let Some((state, use_time)) = self.loaded_states.get_mut(&digest) {
            *use_time = context.now;
            return Some(state.clone());
        }
        if let Some((_, state)) = self.unwritten_states.iter().find(|(key, _)| key.version.digest == digest) {
            self.loaded_states.insert(digest, (state.clone(), context.now));
            return Some(state.clone());
        }
        self.find_file(digest).into_iter().for_each(|key| self.start_read(context, key));
        None
    }

    /// Does nothing during another load, or shortly after a failure.
    fn start_read(&mut self, context: &mut Context, key: ArchiveKey) {
        let interval = if self.has_file(key) { RETRY_INTERVAL } else { UNREADABLE_RETRY_INTERVAL };
        if self.can_load(context.now) && self.read_failures.get(&key).is_none_or(|it| context.now - it.time >= interval)
        {
            (self.load, self.checked_copy) = (Some((key.version.digest, Some(key))), None);
            context.environment.read_file(key.get_file_name());
        }
    }

    /// Starts the check of `copy`, which has the file `key`, unless the archive is busy. The caller polls.
    pub fn check_file(&mut self, context: &mut Context, key: ArchiveKey, copy: CopyId) {
        if self.has_file(key) && self.load.is_none() && self.write.is_none_or(|(written_key, _)| written_key != key) {
            self.start_read(context, key);
            self.checked_copy = Some(copy);
            context.environment.copy_checks.start_check(copy, context.now);
        }
    }

    pub fn is_loading(&self) -> bool {
        self.load.is_some()
    }

    pub fn can_load(&self, now: Instant) -> bool {
        self.load.is_none() && self.load_failure_time.is_none_or(|time| now - time >= RETRY_INTERVAL)
    }

    /// Starts to load a state that is not in the archive, for [`Self::acquire_state`]. Requires [`Self::can_load`].
    pub fn load_state(&mut self, context: &mut Context, digest: Digest, stored: StoredState) {
        self.load.get_or_insert((digest, None));
        context.submit_job(JobLane::Transfer, JobPriority::Deferred, DeriveJob::Restore(stored), |result| {
            ArchiveJobResult::Decoded(result.map(|DerivedState { state, bases, .. }| ArchivedState { state, bases }))
                .into()
        });
    }

    /// Like [`Self::load_state`], for a snapshot that includes its bases.
    pub fn load_snapshot(&mut self, context: &mut Context, digest: Digest, snapshot_parts: Vec<Bytes>) {
        self.load_state(
            context,
            digest,
            StoredState { snapshot_parts, snapshot_digest: digest.0, updates: Vec::new(), bases: None },
        );
    }

    pub fn handle_file_contents(&mut self, context: &mut Context, result: Result<Option<Bytes>, String>) {
        let Some((digest, Some(key))) = self.load else { return };
        let previous_count = self.read_failures.remove(&key).map_or(0, |failure| failure.count);
        match result {
            Ok(bytes) => self.load_snapshot(context, digest, Vec::from_iter(bytes)),
            Err(reason) => {
                let (count, reason) =
                    (previous_count.saturating_add(1), format!("{} is unreadable: {reason}", key.get_file_name()));
                self.load = None;
                self.files.entry(key).and_modify(|is_verified| *is_verified = false);
                self.read_failures.insert(key, ReadFailure { count, time: context.now, reason: reason.clone() });
                context.emit_event(Event::StorageFailed { reason });
            }
        }
    }

    /// Returns for how many snapshots the file must leave space beside the stage's segments, or `None` if it may take theirs.
    fn count_reserved_snapshots(&self, context: &Context, key: ArchiveKey) -> Option<u64> {
        let (Context { ledger, stage_index, .. }, position) = (context, key.version.position);
        let has_file = |checkpoint: &Checkpoint| {
            self.has_file(ArchiveKey { version: checkpoint.get_version(*stage_index), generation_number: None })
        };
        let is_exempt = key.generation_number.is_some()
            || ledger.is_rollback_checkpoint(position)
            || (self.unused_files.is_empty() && ledger.replaces_held_checkpoint(position, has_file));
        // The checkpoint of a replaced version expires only after further training, so it needs space of its own.
        let mut superseded =
            ledger.checkpoints.retained.iter().filter(|other| other.kind == CheckpointKind::Superseded);
        (!is_exempt).then(|| u64::from(!superseded.any(has_file)))
    }

    /// Returns the next state to write. Failed writes are retried in turn and delay no new one, and pins precede the rest.
    fn select_unwritten_state(&self, context: &Context) -> Option<(ArchiveKey, ArchivedState)> {
        let get_failure_time = |key: &ArchiveKey| self.write_failures.get(key).map(|(time, _)| *time);
        let get_rank = |key: &ArchiveKey| {
            let checkpoint = context.ledger.checkpoints.find_checkpoint(key.version.position);
            let is_pinned = checkpoint.is_some_and(|checkpoint| checkpoint.kind == CheckpointKind::Pinned);
            (Reverse(get_failure_time(key)), is_pinned, *key)
        };
        let (key, state) = self.unwritten_states.iter().max_by_key(|(key, _)| get_rank(key))?;
        let can_retry = self.write_failures.values().all(|(time, _)| context.now - *time >= RETRY_INTERVAL);
        (can_retry || get_failure_time(key).is_none()).then(|| (*key, state.clone()))
    }

    /// Gives up a version without a confirmation. The caller polls.
    pub fn discard_version(&mut self, context: &mut Context, key: ArchiveKey) {
        self.unwritten_states.remove(&key);
        if self.files.contains_key(&key) && self.load.is_none() && self.write.is_none() {
            self.delete_file(context, key);
        }
    }

    pub fn handle_job_result(&mut self, context: &mut Context, result: ArchiveJobResult) {
        match result {
            ArchiveJobResult::Encoded(Ok(parts)) => {
                let Some((key, _)) = self.write else { return };
                let reserved_snapshot_count = self.count_reserved_snapshots(context, key);
                let request = StorageRequest::WriteFile { name: key.get_file_name(), parts, reserved_snapshot_count };
                self.write = Some((key, Some(context.environment.store(request))));
            }
            ArchiveJobResult::Encoded(Err(error)) => self.finish_write(context, Err(error.to_string())),
            ArchiveJobResult::Decoded(result) => match (self.load.take(), result) {
                (Some((digest, key)), Ok(state)) => {
                    self.files.extend(key.map(|key| (key, true)));
                    match self.checked_copy.take().filter(|_| key.is_some()) {
                        Some(copy) => {
                            context.environment.copy_checks.finish_check(copy, context.now);
                            context.free_buffers(state);
                        }
                        None => drop(self.loaded_states.insert(digest, (state, context.now))),
                    }
                }
                (Some((_, Some(key))), Err(JobError::Model(error))) => {
                    let reason = format!("{} is damaged: {error}", key.get_file_name());
                    context.emit_event(Event::StorageFailed { reason });
                    self.delete_file(context, key);
                }
                _ => self.load_failure_time = Some(context.now),
            },
        }
    }

    pub fn handle_storage_result(&mut self, context: &mut Context, request_id: u64, result: &Result<(), String>) {
        if self.write.is_some_and(|(_, id)| id == Some(request_id)) {
            self.finish_write(context, result.clone());
        }
    }

    fn finish_write(&mut self, context: &Context, result: Result<(), String>) {
        let Some((key, _)) = self.write.take() else { return };
        if let Err(reason) = result {
            self.write_failures.insert(key, (context.now, reason));
        } else {
            self.files.insert(key, true);
            self.unwritten_states.remove(&key);
            self.write_failures.remove(&key);
            self.read_failures.remove(&key);
        }
    }

    /// Deletes the files that do not satisfy `is_needed`, once the ledger that says so is confirmed, and writes the next.
    pub fn update_files(&mut self, context: &mut Context, is_needed: impl Fn(ArchiveKey) -> bool) {
        let now = context.now;
        self.loaded_states.retain(|_, (_, use_time)| now - *use_time < IDLE_TIMEOUT);
        self.unwritten_states.retain(|key, _| is_needed(*key));
        self.drop_redundant_states(context);
        self.write_failures.retain(|key, _| self.unwritten_states.contains_key(key));
        self.unused_files.retain(|key, _| !is_needed(*key));
        let is_idle = self.load.is_none() && self.write.is_none();
        for key in Vec::from_iter(self.files.keys().copied().filter(|key| is_idle && !is_needed(*key))) {
            let deletion = PendingDeletion::new(context, Some(key.version.position));
            let deletion = *self.unused_files.entry(key).or_insert(deletion);
            // No ledger refers to a file whose generation has not begun.
            let is_unreferenced = key.generation_number > Some(context.ledger.get_generation_number());
            // A replica corrects the ledger's record of its checkpoints, so a full disk may free one before the ledger write.
            let frees_full_disk = key.generation_number.is_none() && deletion.is_blocked_by_write_failure(context);
            if is_unreferenced || frees_full_disk || deletion.request_permission(context) {
                self.delete_file(context, key);
            }
        }
        for key in Vec::from_iter(self.read_failures.keys().copied()) {
            if self.write.is_none() && !self.unwritten_states.contains_key(&key) {
                self.start_read(context, key);
            }
        }
        if self.write.is_none()
            && let Some((key, state)) = self.select_unwritten_state(context)
        {
            self.write = Some((key, None));
            let job = state.into_version(key.version).create_snapshot_job();
            context.submit_job(JobLane::Transfer, JobPriority::Deferred, job, |parts| {
                ArchiveJobResult::Encoded(parts).into()
            });
        }
    }

    /// Frees the checkpoints that this node could not write and that are complete without it. The newest remains, so
    /// that its retries show when the disk has space again. Beyond the memory limit, it frees periodic ones too.
    fn drop_redundant_states(&mut self, context: &mut Context) {
        let is_unused = |key: &ArchiveKey| {
            !self.loaded_states.contains_key(&key.version.digest)
                && self.write.is_none_or(|(written_key, _)| written_key != *key)
        };
        let is_redundant = |key: &ArchiveKey| {
            let checkpoint = context.ledger.checkpoints.find_checkpoint(key.version.position);
            key.generation_number.is_none()
                && checkpoint
                    .is_some_and(|it| it.is_complete && !context.ledger.is_rollback_checkpoint(it.saved.position))
                && is_unused(key)
        };
        let mut keys = Vec::from_iter(self.write_failures.keys().rev().skip(1).copied().filter(is_redundant));
        if keys.is_empty() && self.write_failures.len() > context.environment.memory_limits.unwritten_checkpoint_count {
            keys.extend(self.list_write_failures().find(|key| key.is_periodic(context.ledger) && is_unused(key)));
        }
        keys.into_iter().for_each(|key| context.free_buffers(self.unwritten_states.remove(&key)));
    }

    fn delete_file(&mut self, context: &mut Context, key: ArchiveKey) {
        self.read_failures.remove(&key);
        self.files.remove(&key);
        self.unused_files.remove(&key);
        context.environment.store(StorageRequest::Delete { name: key.get_file_name() });
    }
}
