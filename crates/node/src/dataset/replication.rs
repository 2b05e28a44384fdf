//! Copies the files that a node lacks to its own directory, and replaces those that turn out to be corrupt.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use shapeshift_data::{DataError, DatasetFile, DatasetManifest, VerifiedReader};
use shapeshift_platform::files::read_timestamps;
use shapeshift_protocol::status::DownloadProgress;
use tokio::sync::watch;
use tokio::time::Instant;

use super::copy_budget::measure_free_bytes;
use super::http_source::{HttpSource, MISSING_OBJECT_ERROR, ShardScan, is_access_denied};
use super::remote::RemoteSources;
use super::server::ServedFiles;
use super::store_record::StoreRecord;
use super::{DatasetLocations, DatasetStatus, MAX_EAGER_BYTES, report_error, run_blocking};
use crate::file_transfer::RETRY_DELAY;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const COPY_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// The time between two batches of a `ShardScan` that has found every shard.
const STORE_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// The local files are listed periodically, because nothing reads the datasets of later steps and of checkpoints.
const MIN_LISTING_INTERVAL: Duration = Duration::from_secs(10);
/// The interval is at least this multiple of the last listing's duration.
const LISTING_INTERVAL_FACTOR: u32 = 100;
/// The number of distinct local shards that are hashed between two checks for failed reads.
const VERIFICATION_BATCH_SIZE: usize = 16;
/// One batch of local shards is hashed again after this time, because a disk fault changes no timestamp.
pub(super) const SCRUB_INTERVAL: Duration = Duration::from_secs(60);

/// A store that has served the dataset lacks it once it has answered `AccessDenied` for this long.
pub(super) const DENIAL_TIMEOUT: Duration = Duration::from_secs(3600);

/// Is called once the dataset has been hashed, and is intact.
type CheckCallback = Box<dyn FnOnce() + Send + Sync>;

/// What the ledger and the other members require of a [`Replication`].
#[derive(Default)]
pub(super) struct Requirements {
    /// While it is set, the shards of a large dataset are not downloaded for hashing.
    pub defers_store_verification: AtomicBool,
    /// Whether no other member has had a shard on its disk since this process started.
    pub has_only_store_sources: AtomicBool,
    /// The checks that departures wait for, each with whether it covers a large dataset.
    pub check_requests: Mutex<Vec<(bool, CheckCallback)>>,
}

type TimestampReader = fn(&Path) -> Option<[i64; 4]>;

pub(crate) struct Replication {
    pub(super) locations: DatasetLocations,
    manifest: Arc<DatasetManifest>,
    reader: Arc<VerifiedReader>,
    sources: Arc<RemoteSources>,
    status: watch::Sender<DatasetStatus>,
    pending_files: VecDeque<DatasetFile>,
    /// The part of the `CopyBudget` that was taken for `pending_files` and has not been written.
    reserved_bytes: u64,
    /// The `pending_files` that replace a corrupt copy. `reserved_bytes` excludes them.
    corrupt_files: BTreeSet<DatasetFile>,
    /// Otherwise absent files are only ever read remotely.
    pub(super) keeps_whole_copy: bool,
    /// Whether this node has every file, or an object store that has served every shard intact.
    pub(super) is_source: watch::Sender<bool>,
    /// Whether the object store has every shard with its size, and has yet to serve some of them for hashing.
    pub(super) has_unverified_store: watch::Sender<bool>,
    pub(super) requirements: Arc<Requirements>,
    record: StoreRecord,
    /// Since when the object store has answered `AccessDenied`.
    denial_time: Option<Instant>,
    /// The leading shards of the manifest that `queue_store_batch` has queued.
    queued_store_shard_count: usize,
    /// See `ShardScan::has_found_shard`.
    pub(super) has_shard_in_store: watch::Sender<bool>,
    shard_scan: ShardScan,
    /// The leading shards of the manifest whose local copies have been hashed, or queued for replacement.
    verified_shard_count: usize,
    /// The result of `hash_timestamps` before each batch was hashed, by the index of its first shard.
    timestamp_hashes: BTreeMap<usize, u64>,
    /// Returns a file's modification and change times. Tests replace it to simulate a disk fault.
    pub(super) read_timestamps: TimestampReader,
    /// The keys of `timestamp_hashes` whose batches must be hashed again.
    stale_batches: BTreeSet<usize>,
    /// Those that the `running_checks` have yet to hash. The copy stays a source meanwhile.
    unchecked_batches: BTreeSet<usize>,
    running_checks: Vec<CheckCallback>,
    /// The key of `timestamp_hashes` that `queue_scrub` has selected last.
    scrubbed_index: usize,
    /// The time of the next attempt after a failure of `verify_store_range`, and the delay before it.
    store_retry: Option<(Instant, Duration)>,
    /// Whether wrong bytes have been reported since `verify_store_range` last succeeded.
    has_reported_mismatch: bool,
    /// Peers can read the dataset for as long as its copy is maintained.
    _served_files: Arc<ServedFiles>,
}

/// A file of another size counts as absent, because an interrupted copy leaves one.
fn is_absent(locations: &DatasetLocations, file: &DatasetFile) -> bool {
    !locations
        .list_directories()
        .any(|path| path.join(&file.name).metadata().is_ok_and(|it| it.len() == file.byte_count))
}

fn describe_absent_file(file: &DatasetFile) -> String {
    format!("the dataset's file {} has been deleted or resized", file.name)
}

/// Lists the files that are in no directory and reserves their space, or returns `None` if the node should not store
/// them.
pub(super) fn list_files_to_copy(
    locations: &DatasetLocations,
    manifest: &DatasetManifest,
) -> Option<VecDeque<DatasetFile>> {
    let budget = &locations.copy_budget;
    let (mut spare_bytes, free_bytes) = (budget.spare_bytes.lock(), measure_free_bytes(&budget.directory));
    let max_bytes = match manifest.count_token_bytes() {
        ..=MAX_EAGER_BYTES => u64::MAX,
        _ if locations.object_store.is_some() => 0,
        _ => (free_bytes / 2).min(u64::try_from(*spare_bytes).unwrap_or(0)),
    };
    let max_bytes = max_bytes.min(free_bytes.saturating_sub(budget.measure_reserved_bytes()));
    let mut byte_count = 0_u64;
    let count_file = |file: DatasetFile| {
        byte_count = byte_count.saturating_add(file.byte_count);
        (byte_count <= max_bytes).then_some(file)
    };
    let files =
        manifest.iterate_files().filter(|file| is_absent(locations, file)).map(count_file).collect::<Option<_>>()?;
    *spare_bytes -= i128::from(byte_count);
    Some(files)
}

/// Replaces the corrupt `file` by calling `copy_file`. A shard needs space, unless it overwrites the node's own copy.
fn repair_file(
    locations: &DatasetLocations,
    manifest: &DatasetManifest,
    file: &DatasetFile,
    copy_file: impl FnOnce() -> Result<(), String>,
) -> Result<(), String> {
    let has_own_copy = locations.own_directory.join(&file.name).exists();
    let budget = &locations.copy_budget;
    if has_own_copy || manifest.get_tokenizer_file().as_ref() == Some(file) {
        copy_file()
    } else if budget.try_reserve_bytes(file.byte_count, manifest.count_token_bytes() <= MAX_EAGER_BYTES) {
        copy_file().inspect_err(|_| *budget.spare_bytes.lock() += i128::from(file.byte_count))
    } else if locations.list_directories().any(|directory| file.verify(directory).is_ok()) {
        Ok(())
    } else {
        Err(format!("a replacement of the corrupt file {} does not fit in --max-disk or the free disk", file.name))
    }
}

/// Returns the distinct files of the batch of shards at `start_index`, and the index of the next batch.
fn list_batch_files(manifest: &DatasetManifest, start_index: usize) -> (Vec<DatasetFile>, usize) {
    let (mut hashes, mut files, mut end_index) = (BTreeSet::new(), Vec::new(), start_index);
    let mut shards = manifest.training.iter().chain(&manifest.validation).skip(start_index);
    while let Some(shard) = shards.next().filter(|_| files.len() < VERIFICATION_BATCH_SIZE) {
        files.extend(hashes.insert(shard.hash).then(|| manifest.get_shard_file(shard)));
        end_index += 1;
    }
    (files, end_index)
}

/// Returns a value that changes when a local copy of one of `files` is written, replaced or deleted.
fn hash_timestamps(locations: &DatasetLocations, files: &[DatasetFile], read_timestamps: TimestampReader) -> u64 {
    let mut hasher = DefaultHasher::new();
    for directory in locations.list_directories() {
        files.iter().for_each(|file| read_timestamps(&directory.join(&file.name)).hash(&mut hasher));
    }
    hasher.finish()
}

impl Replication {
    pub(super) async fn plan(
        mut locations: DatasetLocations,
        manifest: Arc<DatasetManifest>,
        reader: Arc<VerifiedReader>,
        sources: Arc<RemoteSources>,
        status: watch::Sender<DatasetStatus>,
        served_files: Arc<ServedFiles>,
    ) -> Self {
        // Pinned checkpoints can occupy a part of the working space, and a run relies on every copy of a small dataset.
        locations.copy_budget.working_space.take_if(|_| manifest.count_token_bytes() <= MAX_EAGER_BYTES);
        let directory = locations.own_directory.clone();
        let location = locations.object_store.as_ref().map(|store| store.describe_location());
        let record = run_blocking(move || StoreRecord::read(&directory, location.as_deref())).await;
        let mut replication = Self {
            locations,
            manifest,
            reader,
            sources,
            status,
            pending_files: VecDeque::new(),
            reserved_bytes: 0,
            corrupt_files: BTreeSet::new(),
            keeps_whole_copy: false,
            is_source: watch::Sender::default(),
            has_unverified_store: watch::Sender::default(),
            requirements: Arc::default(),
            queued_store_shard_count: record.verified_shard_count,
            record,
            denial_time: None,
            has_shard_in_store: watch::Sender::default(),
            shard_scan: ShardScan::default(),
            verified_shard_count: 0,
            timestamp_hashes: BTreeMap::new(),
            read_timestamps,
            stale_batches: BTreeSet::new(),
            unchecked_batches: BTreeSet::new(),
            running_checks: Vec::new(),
            scrubbed_index: 0,
            store_retry: None,
            has_reported_mismatch: false,
            _served_files: served_files,
        };
        replication.queue_absent_files().await;
        if !replication.keeps_whole_copy {
            let byte_count = replication.manifest.count_token_bytes();
            tracing::info!(byte_count, "reading the dataset on demand, without a copy");
        }
        replication
    }

    async fn queue_absent_files(&mut self) {
        let (locations, manifest) = (self.locations.clone(), self.manifest.clone());
        let list_files = move || match list_files_to_copy(&locations, &manifest) {
            Some(files) => (true, files),
            // A gateway that restarts while the sources are unreachable needs the tokenizer.
            None => (false, manifest.get_tokenizer_file().into_iter().filter(|it| is_absent(&locations, it)).collect()),
        };
        (self.keeps_whole_copy, self.pending_files) = run_blocking(list_files).await;
        self.corrupt_files.clear();
        let reserved_files = self.pending_files.iter().filter(|_| self.keeps_whole_copy);
        self.reserved_bytes = reserved_files.map(|file| file.byte_count).sum();
    }

    fn is_large(&self) -> bool {
        self.manifest.count_token_bytes() > MAX_EAGER_BYTES
    }

    async fn store_record(&mut self, record: StoreRecord) {
        if std::mem::replace(&mut self.record, record.clone()) != record {
            let directory = self.locations.own_directory.clone();
            run_blocking(move || record.write(&directory)).await;
        }
    }

    pub(super) fn is_complete(&self) -> bool {
        self.keeps_whole_copy && self.pending_files.is_empty()
    }

    fn has_unverified_shards(&self) -> bool {
        self.verified_shard_count < self.manifest.training.len() + self.manifest.validation.len()
            || !self.stale_batches.is_empty()
    }

    /// Hashes the next batch of local shards, and returns those that no directory has intact, each with the reason.
    async fn verify_next_shards(&mut self) -> Vec<(DatasetFile, String)> {
        let (locations, manifest, read_timestamps) =
            (self.locations.clone(), self.manifest.clone(), self.read_timestamps);
        let start_index = self.stale_batches.pop_first().unwrap_or(self.verified_shard_count);
        let verify_shards = move || {
            let (mut files, end_index) = list_batch_files(&manifest, start_index);
            let timestamp_hash = hash_timestamps(&locations, &files, read_timestamps);
            files.retain(|file| locations.list_directories().all(|directory| file.verify(directory).is_err()));
            let add_reason = |file: DatasetFile| {
                let reason = if is_absent(&locations, &file) {
                    describe_absent_file(&file)
                } else {
                    format!("the dataset's file {} does not match the hash in the manifest", file.name)
                };
                (file, reason)
            };
            (end_index, timestamp_hash, files.into_iter().map(add_reason).collect())
        };
        let (end_index, timestamp_hash, corrupt_files) = run_blocking(verify_shards).await;
        self.verified_shard_count = self.verified_shard_count.max(end_index);
        self.timestamp_hashes.insert(start_index, timestamp_hash);
        corrupt_files
    }

    /// Queues the batches with a file that has changed since it was hashed.
    async fn queue_modified_batches(&mut self) {
        let (locations, manifest, read_timestamps) =
            (self.locations.clone(), self.manifest.clone(), self.read_timestamps);
        let mut hashes = self.timestamp_hashes.clone();
        let list_batches = move || {
            hashes.retain(|index, hash| {
                *hash != hash_timestamps(&locations, &list_batch_files(&manifest, *index).0, read_timestamps)
            });
            hashes.into_keys()
        };
        self.stale_batches.extend(run_blocking(list_batches).await);
    }

    /// Queues the next of the hashed batches, cyclically.
    fn queue_scrub(&mut self) {
        let mut batches = self.timestamp_hashes.range(self.scrubbed_index + 1..).chain(&self.timestamp_hashes);
        if let Some((index, _)) = batches.next() {
            self.scrubbed_index = *index;
            self.stale_batches.insert(*index);
        }
    }

    /// Starts the requested checks, queues their next batch, and reports those that have passed.
    fn advance_checks(&mut self) {
        let (is_source, is_large) = (*self.is_source.borrow(), self.is_large());
        if is_source && self.unchecked_batches.is_empty() {
            self.running_checks.drain(..).for_each(|finish_check| finish_check());
        }
        for (covers_large_dataset, finish_check) in std::mem::take(&mut *self.requirements.check_requests.lock()) {
            // The verification of a large store takes days, and is not repeated.
            if is_source && is_large && !(covers_large_dataset && self.is_complete()) {
                finish_check();
                continue;
            }
            self.unchecked_batches.extend(self.timestamp_hashes.keys());
            if !is_large && !self.is_complete() {
                self.queued_store_shard_count = 0;
            }
            self.running_checks.push(finish_check);
        }
        if self.stale_batches.is_empty() {
            self.stale_batches.extend(self.unchecked_batches.pop_first());
        }
    }

    /// Gives up the absent shards if the next one no longer fits, because other files have taken the free space.
    async fn cancel_copy_without_space(&mut self) {
        let (locations, tokenizer_file) = (self.locations.clone(), self.manifest.get_tokenizer_file());
        let mut files = std::mem::take(&mut self.pending_files);
        let (file_count, reserved_bytes) = (files.len(), self.reserved_bytes);
        let retain_files = move || {
            let is_optional = |file: &DatasetFile| Some(file) != tokenizer_file.as_ref() && is_absent(&locations, file);
            let budget = &locations.copy_budget;
            if files.front().is_some_and(|file| is_optional(file) && !budget.has_disk_space(file.byte_count)) {
                let cancelled: VecDeque<_>;
                (cancelled, files) = files.into_iter().partition(is_optional);
                let cancelled_bytes = cancelled.iter().map(|file| file.byte_count).sum();
                *budget.spare_bytes.lock() += i128::from(reserved_bytes.min(cancelled_bytes));
            }
            files
        };
        self.pending_files = run_blocking(retain_files).await;
        if self.pending_files.len() < file_count {
            (self.keeps_whole_copy, self.reserved_bytes) = (false, 0);
            tracing::warn!(
                digest = hex::encode(self.locations.digest),
                "the disk is too full for a copy of the dataset"
            );
        }
    }

    /// Copies the first pending file, and returns its size. After a failure, that file is the last.
    async fn copy_next_file(&mut self) -> Result<u64, String> {
        self.cancel_copy_without_space().await;
        let Some(file) = self.pending_files.pop_front() else { return Ok(0) };
        let (reader, locations, manifest) = (self.reader.clone(), self.locations.clone(), self.manifest.clone());
        let (copied_file, is_repair) = (file.clone(), self.corrupt_files.contains(&file));
        let (mut record, flags) = (self.record.clone(), self.requirements.clone());
        let store_file = move || {
            let directory = &locations.own_directory;
            let mut copy_file = || {
                let bytes = reader.read_file(&copied_file).map_err(|it| it.to_string())?;
                if manifest.get_tokenizer_file().as_ref() != Some(&copied_file) {
                    let is_from_store = flags.has_only_store_sources.load(Ordering::Relaxed);
                    record.record_copy(directory, &copied_file, is_from_store);
                }
                copied_file.store(directory, &bytes).map_err(|it| it.to_string())
            };
            (if is_repair { repair_file(&locations, &manifest, &copied_file, copy_file) } else { copy_file() }, record)
        };
        let result;
        (result, self.record) = run_blocking(store_file).await;
        match result {
            Ok(()) => {
                if !self.corrupt_files.remove(&file) {
                    self.reserved_bytes = self.reserved_bytes.saturating_sub(file.byte_count);
                }
                Ok(file.byte_count)
            }
            Err(error) => {
                self.pending_files.push_back(file);
                Err(error)
            }
        }
    }

    /// Copies all pending files. Training waits for that only if the dataset is small.
    pub(super) async fn copy_pending_files(&mut self) {
        let total_bytes: u64 = self.pending_files.iter().map(|file| file.byte_count).sum();
        let (start_time, mut received_bytes, mut retry_delay) = (Instant::now(), 0, RETRY_DELAY);
        while !self.pending_files.is_empty() {
            let remaining_ratio =
                (received_bytes > 0).then(|| (total_bytes - received_bytes) as f64 / received_bytes as f64);
            let remaining_seconds = remaining_ratio.map(|ratio| start_time.elapsed().as_secs_f64() * ratio);
            let progress = DownloadProgress { received_bytes, total_bytes, remaining_seconds };
            self.status.send_modify(|status| status.progress = Some(progress));
            let result = self.copy_next_file().await;
            report_error(&self.status, result.clone().err());
            match result {
                Ok(byte_count) => received_bytes += byte_count,
                Err(_) => {
                    tokio::time::sleep(retry_delay).await;
                    retry_delay = COPY_RETRY_INTERVAL.min(2 * retry_delay);
                }
            }
        }
    }

    /// Returns whether `store` is known to serve every shard, and the delay of the next check. While it answers without
    /// one, this node copies as if it had no store.
    pub(super) async fn check_object_store(&mut self, store: &Arc<HttpSource>) -> (bool, Duration) {
        let result = self.shard_scan.check_next_batch(store, &self.locations.name_prefix, &self.manifest).await;
        self.has_shard_in_store.send_replace(self.shard_scan.has_found_shard);
        let error = match result {
            Ok(has_every_shard) => {
                self.rely_on_store(store).await;
                return (has_every_shard, if has_every_shard { STORE_CHECK_INTERVAL } else { Duration::ZERO });
            }
            Err(error) => error,
        };
        let may_be_temporary = is_access_denied(&error)
            && self.record.location.is_some()
            && self.denial_time.get_or_insert_with(Instant::now).elapsed() < DENIAL_TIMEOUT;
        if error.kind() == MISSING_OBJECT_ERROR && !may_be_temporary && self.locations.object_store.take().is_some() {
            tracing::info!(digest = hex::encode(self.locations.digest), %error, "--dataset-url lacks the dataset");
            if !self.keeps_whole_copy {
                self.queue_absent_files().await;
            }
        }
        (false, COPY_RETRY_INTERVAL)
    }

    /// Records that `store` has served a batch, and cancels a copy that has started because it did not.
    async fn rely_on_store(&mut self, store: &Arc<HttpSource>) {
        self.denial_time = None;
        self.store_record(StoreRecord { location: Some(store.describe_location()), ..self.record.clone() }).await;
        if self.locations.object_store.replace(store.clone()).is_none() && self.is_large() {
            *self.locations.copy_budget.spare_bytes.lock() += i128::from(self.reserved_bytes);
            self.queue_absent_files().await;
        }
    }

    /// Stores how much of a large dataset the object store has served intact. A small one is hashed after each start.
    async fn store_verification_progress(&mut self) {
        let verified_shard_count = match self.sources.has_unverified_ranges() {
            _ if self.sources.has_failed_ranges() => 0,
            false if self.queued_store_shard_count != self.record.verified_shard_count && self.is_large() => {
                self.queued_store_shard_count
            }
            _ => return,
        };
        self.store_record(StoreRecord { verified_shard_count, ..self.record.clone() }).await;
    }

    /// Queues the next batch of shards for `verify_store_range`, if one is due. Returns whether all have been queued.
    fn queue_store_batch(&mut self) -> bool {
        let shard_count = self.manifest.training.len() + self.manifest.validation.len();
        let is_deferred = || self.requirements.defers_store_verification.load(Ordering::Relaxed) && self.is_large();
        if self.queued_store_shard_count < shard_count && !self.sources.has_unverified_ranges() && !is_deferred() {
            let (files, end_index) = list_batch_files(&self.manifest, self.queued_store_shard_count);
            self.sources.queue_files_for_verification(files);
            self.queued_store_shard_count = end_index;
        }
        self.queued_store_shard_count == shard_count
    }

    /// Verifies the next range that the object store must serve intact, if one is due. Returns whether it was intact.
    async fn verify_store_range(&mut self, report_corruption: impl Fn(String)) -> bool {
        if !self.sources.has_unverified_ranges() || self.store_retry.is_some_and(|(time, _)| Instant::now() < time) {
            return false;
        }
        let (sources, reader) = (self.sources.clone(), self.reader.clone());
        let Err(error) = run_blocking(move || sources.verify_next_range(&reader)).await else {
            (self.store_retry, self.has_reported_mismatch) = (None, false);
            return true;
        };
        if !matches!(error, DataError::Io { .. }) && !std::mem::replace(&mut self.has_reported_mismatch, true) {
            report_corruption(error.to_string());
        }
        let delay = self.store_retry.map_or(RETRY_DELAY, |(_, delay)| COPY_RETRY_INTERVAL.min(2 * delay));
        self.store_retry = Some((Instant::now() + delay, delay));
        false
    }

    /// Runs until the node stops. Passes do not wait for it, because they read a missing range remotely.
    pub async fn maintain_copy(mut self, report_corruption: impl Fn(String)) {
        let (mut next_copy_time, mut next_listing_time) = (Instant::now(), Instant::now() + MIN_LISTING_INTERVAL);
        let (object_store, mut next_check_time, mut is_in_store) =
            (self.locations.object_store.clone(), Instant::now(), false);
        let mut next_scrub_time = Instant::now() + SCRUB_INTERVAL;
        loop {
            let mut check_delay = POLL_INTERVAL;
            if Instant::now() >= next_scrub_time && !self.has_unverified_shards() {
                self.queue_scrub();
                next_scrub_time = Instant::now() + SCRUB_INTERVAL;
            }
            self.advance_checks();
            if !self.keeps_whole_copy {
                self.verified_shard_count = 0;
                self.timestamp_hashes.clear();
                self.stale_batches.clear();
            } else if self.is_complete() && self.has_unverified_shards() {
                for (file, reason) in self.verify_next_shards().await {
                    report_corruption(reason);
                    self.corrupt_files.insert(file.clone());
                    self.pending_files.push_back(file);
                }
                check_delay = Duration::ZERO;
            }
            let has_intact_copy = self.is_complete() && !self.has_unverified_shards();
            if let Some(store) = object_store.as_ref().filter(|_| !has_intact_copy && Instant::now() >= next_check_time)
            {
                (is_in_store, check_delay) = self.check_object_store(store).await;
                next_check_time = Instant::now() + check_delay;
            }
            if is_in_store && !self.is_complete() && self.verify_store_range(&report_corruption).await {
                check_delay = Duration::ZERO;
            }
            let has_store = is_in_store && !self.sources.has_failed_ranges();
            self.store_verification_progress().await;
            let is_store_verified = self.queue_store_batch() && !self.sources.has_unverified_ranges();
            let is_source = has_intact_copy || (has_store && is_store_verified);
            for (sender, value) in [(&self.is_source, is_source), (&self.has_unverified_store, has_store && !is_source)]
            {
                sender.send_if_modified(|previous| std::mem::replace(previous, value) != value);
            }
            let copied_file = self.pending_files.front().filter(|_| Instant::now() >= next_copy_time).cloned();
            if copied_file.is_none() {
                tokio::time::sleep(POLL_INTERVAL.min(check_delay)).await;
            } else if let Err(error) = self.copy_next_file().await {
                tracing::warn!(error, "cannot copy a file of the dataset");
                next_copy_time = Instant::now() + COPY_RETRY_INTERVAL;
            }
            let failures = self.reader.take_failures();
            let (start_time, was_complete) = (Instant::now(), self.is_complete());
            if (failures.has_absent_file && was_complete)
                || (self.pending_files.is_empty() && start_time >= next_listing_time)
            {
                self.queue_absent_files().await;
                self.queue_modified_batches().await;
                next_listing_time =
                    start_time + MIN_LISTING_INTERVAL.max(LISTING_INTERVAL_FACTOR * start_time.elapsed());
                if let Some(file) = self.pending_files.front().filter(|_| was_complete) {
                    report_corruption(describe_absent_file(file));
                }
            }
            // Reads of `copied_file` may have failed before it was replaced.
            for (file, reason) in failures.corrupt_files {
                if Some(&file) != copied_file.as_ref() && !self.pending_files.contains(&file) {
                    report_corruption(reason);
                    self.corrupt_files.insert(file.clone());
                    self.pending_files.push_front(file);
                }
            }
        }
    }
}
