//! Writes the chain's versions to disk, one at a time and oldest first, and reads them back after a restart.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use shapeshift_model::compute::{JobError, SnapshotJob, StoredState};

use super::ReplicaJobResult;
use super::basis_files::BasisFiles;
use super::chain::{Chain, HeldVersion, Operation};
use super::deletion::PendingDeletion;
use super::disk_format::{
    LogLength, StoredSegment, StoredUpdate, get_log_name, get_snapshot_name, parse_segment_name, read_segments,
};
use crate::context::Context;
use crate::encoding::encode_versioned;
use crate::event::Event;
use crate::io::{JobLane, JobPriority, StorageRequest, StoredContents};
use crate::ledger::disk_budget::MAX_SEGMENT_FOLD_COUNT;
use crate::version::{Digest, Position, Version};

const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// A version in its stored form: a snapshot if it is the base of `segment`, else a log record in one part.
pub(crate) struct EncodedVersion {
    version: Version,
    segment: Version,
    is_fold_record: bool,
    parts: Result<Vec<Bytes>, JobError>,
}

enum Activity {
    Idle,
    /// `Input::ContentsRead` is outstanding.
    Reloading,
    /// Segments from before the restart that are still candidates, and the version and segment being read.
    Restoring {
        candidates: Vec<Arc<StoredSegment>>,
        running: Option<(Version, Version)>,
    },
    WritingBases {
        request_id: u64,
        digest: Digest,
    },
    Encoding,
    Writing {
        request_id: u64,
        version: Version,
        segment: Version,
    },
}

pub(super) struct Persistence {
    activity: Activity,
    /// Every segment on disk, by its base, with the number of records in its log.
    segments: BTreeMap<Version, LogLength>,
    basis_files: BasisFiles,
    /// The segment of each durable version that is still needed.
    durable_versions: BTreeMap<Version, Version>,
    unused_segments: BTreeMap<Version, PendingDeletion>,
    /// The segments that may belong to a history that a recovery has superseded.
    superseded_segments: BTreeSet<Version>,
    /// The generation and the saved position of the last ledger.
    observed_save: Option<(u64, Option<Position>)>,
    /// The resolution of a fork has returned the run to a version that this process has released from memory.
    is_reload_required: bool,
    failure: Option<(Instant, String)>,
    /// The versions on disk that were unsaved at the restart, with their segments. Other replicas' votes can still save
    /// one, and this node may then be its last holder.
    unsaved_versions: BTreeMap<Version, Arc<StoredSegment>>,
}

impl Persistence {
    pub fn new(contents: &StoredContents) -> Self {
        let candidates = Vec::from_iter(read_segments(contents).into_iter().map(Arc::new));
        let unsaved_versions = candidates
            .iter()
            .flat_map(|segment| segment.get_versions().into_iter().map(|version| (version, segment.clone())))
            .collect();
        let names = contents.files.keys().chain(contents.logs.keys());
        let mut segments: BTreeMap<_, _> =
            names.filter_map(|name| Some((parse_segment_name(name)?, LogLength::default()))).collect();
        segments.extend(candidates.iter().map(|segment| (segment.base, segment.count_records())));
        let basis_digests = candidates.iter().flat_map(|segment| segment.get_basis_digests()).collect();
        let activity = Activity::Restoring { candidates, running: None };
        Self {
            activity,
            segments,
            basis_files: BasisFiles::new(contents, basis_digests),
            durable_versions: BTreeMap::new(),
            unused_segments: BTreeMap::new(),
            superseded_segments: BTreeSet::new(),
            observed_save: None,
            is_reload_required: false,
            failure: None,
            unsaved_versions,
        }
    }

    pub fn is_restoring(&self) -> bool {
        matches!(self.activity, Activity::Restoring { .. } | Activity::Reloading)
    }

    /// Whether the disk has segments that this process has not read yet.
    pub fn has_unread_segments(&self) -> bool {
        self.is_reload_required || (self.is_restoring() && !self.segments.is_empty())
    }

    pub fn is_durable(&self, version: Version) -> bool {
        self.durable_versions.contains_key(&version)
    }

    pub fn get_failure(&self) -> Option<&str> {
        self.failure.as_ref().map(|(_, reason)| reason.as_str())
    }

    /// Returns `version` as the disk had it at the start, unless the ledger has passed it since.
    pub fn find_stored_state(&self, context: &Context, version: Version) -> Option<StoredState> {
        self.unsaved_versions.get(&version).map(|segment| segment.select_state(&context.ledger.genesis, version))
    }

    /// Reads the disk again if `version` may belong to the history that the last recovery has superseded.
    pub fn reload_superseded_segments(&mut self, context: &mut Context, version: Version) {
        if matches!(self.activity, Activity::Idle)
            && !self.superseded_segments.is_empty()
            && !self.unsaved_versions.contains_key(&version)
        {
            self.activity = Activity::Reloading;
            context.environment.read_contents();
        }
    }

    /// Keeps the segments from before a recovery until its generation saves a version. A restarted process cannot tell
    /// whether that has happened, so it waits for the next save.
    fn update_superseded_segments(&mut self, context: &Context) {
        let save @ (generation_number, _) =
            (context.ledger.get_generation_number(), context.ledger.get_saved_position());
        let previous = self.observed_save.replace(save);
        if generation_number > previous.map_or(0, |(number, _)| number) {
            self.superseded_segments = self.segments.keys().copied().collect();
        } else if previous != Some(save) {
            self.superseded_segments.clear();
        }
    }

    pub fn persist_versions(&mut self, context: &mut Context, chain: &mut Chain) {
        let ledger = context.ledger;
        self.is_reload_required |= !chain.is_anchored(context)
            && self.observed_save.is_some_and(|(generation_number, position)| {
                generation_number == ledger.get_generation_number() && position > ledger.get_saved_position()
            });
        self.update_superseded_segments(context);
        if !matches!(self.activity, Activity::Idle) {
            return;
        }
        let can_retry = self.failure.as_ref().is_none_or(|(time, _)| context.now - *time >= RETRY_INTERVAL);
        if !self.is_reload_required {
            self.find_unused_segments(context, chain);
            self.delete_unused_segments(context, |_, deletion, context| {
                deletion.request_permission(context)
                    || deletion.is_unknown_to_stored_ledger(context)
                    || deletion.has_write_timed_out(context)
            });
            if can_retry {
                self.encode_next_version(context, chain);
            }
        } else if can_retry {
            self.activity = Activity::Reloading;
            context.environment.read_contents();
        }
    }

    /// Continues as after a restart, which cancels the pending deletions.
    pub fn finish_reload(&mut self, context: &mut Context, result: Result<StoredContents, String>) {
        match result {
            Ok(contents) => {
                let superseded_segments = std::mem::take(&mut self.superseded_segments);
                *self = Self { superseded_segments, observed_save: self.observed_save, ..Self::new(&contents) };
            }
            Err(reason) => {
                context.emit_event(Event::StorageFailed { reason: reason.clone() });
                (self.activity, self.failure) = (Activity::Idle, Some((context.now, reason)));
            }
        }
    }

    /// Reads the saved version, or else the newest earlier one. An unsaved version is not read until it is saved,
    /// because the registration of this process has withdrawn the votes for it.
    pub fn start_restoration(&mut self, context: &mut Context, chain: &mut Chain) {
        self.select_newly_saved_segment(context, chain);
        let Activity::Restoring { candidates, running: running @ None } = &mut self.activity else { return };
        if chain.is_deriving() {
            return;
        }
        chain.clear(context);
        let saved = context.ledger.get_saved_version(context.stage_index);
        let is_usable = |version: &Version| {
            saved.is_some_and(|saved| *version == saved || context.ledger.precedes_saved_position(version.position))
        };
        let versions = candidates.iter().enumerate().flat_map(|(index, segment)| {
            segment.get_versions().into_iter().filter(is_usable).map(move |version| (version, index))
        });
        let Some((version, index)) = versions.max() else {
            self.activity = Activity::Idle;
            return;
        };
        let segment = candidates.swap_remove(index);
        *running = Some((version, segment.base));
        chain.load_base(context, version, segment.select_state(&context.ledger.genesis, version));
    }

    fn select_newly_saved_segment(&mut self, context: &mut Context, chain: &mut Chain) {
        let Some(saved) = context.ledger.get_saved_version(context.stage_index) else { return };
        if !matches!(self.activity, Activity::Idle) || chain.is_deriving() {
            return;
        }
        self.unsaved_versions
            .retain(|version, _| *version == saved || saved.position.precedes_position(version.position));
        if let Some(segment) = self.unsaved_versions.remove(&saved).filter(|_| chain.find(saved).is_none()) {
            chain.clear(context);
            self.activity = Activity::Restoring { candidates: vec![segment], running: None };
        }
    }

    /// After a corrupt segment, the next candidate is tried; without any, the stage is fetched from peers.
    pub fn finish_restoration(&mut self, is_valid: bool) {
        if let Activity::Restoring { running, .. } = &mut self.activity
            && let Some((version, segment)) = running.take().filter(|_| is_valid)
        {
            self.durable_versions.insert(version, segment);
            self.activity = Activity::Idle;
        }
    }

    fn find_unused_segments(&mut self, context: &mut Context, chain: &Chain) {
        // With an empty chain, what is on disk may be the best that this node has.
        let Some(base) = chain.iter().next() else { return };
        let base_parent = base.record.as_ref().and_then(|record| record.parent);
        let needed_parent = base_parent.filter(|_| !self.is_durable(base.version) && self.failure.is_none());
        self.durable_versions.retain(|version, _| chain.find(*version).is_some() || Some(*version) == needed_parent);
        let used_segments: BTreeSet<_> =
            self.durable_versions.values().chain(&self.superseded_segments).copied().collect();
        for (segment, _) in self.segments.extract_if(.., |segment, _| !used_segments.contains(segment)) {
            // A later segment may have the same base, but lack the log records that made these versions durable.
            self.unsaved_versions.retain(|_, stored| stored.base != segment);
            self.unused_segments.insert(segment, PendingDeletion::new(context, Some(segment.position)));
        }
        self.basis_files.delete_unused_files(context, |version| {
            !self.superseded_segments.is_empty()
                || chain.find(version).is_some()
                || self.durable_versions.contains_key(&version)
                || self.unsaved_versions.contains_key(&version)
        });
    }

    fn delete_unused_segments(
        &mut self,
        context: &mut Context,
        is_deletable: impl Fn(Version, PendingDeletion, &mut Context) -> bool,
    ) {
        let segments = self.unused_segments.extract_if(.., |base, deletion| is_deletable(*base, *deletion, context));
        for (segment, _) in Vec::from_iter(segments) {
            context.environment.store(StorageRequest::Delete { name: get_log_name(segment) });
            context.environment.store(StorageRequest::Delete { name: get_snapshot_name(segment) });
        }
    }

    fn encode_next_version(&mut self, context: &mut Context, chain: &mut Chain) {
        // A version may be computed again after an abort while its earlier copy is still on disk.
        self.durable_versions.keys().for_each(|version| acknowledge_version(context, chain, *version));
        let Some(held) = chain.iter().find(|held| !self.is_durable(held.version)) else {
            self.failure = None;
            return;
        };
        if let Some((request_id, digest)) = self.basis_files.start_write(context, held) {
            self.activity = Activity::WritingBases { request_id, digest };
            return;
        }
        let version = held.version;
        self.activity = Activity::Encoding;
        let build_output = move |segment, is_fold_record, parts| {
            Box::new(ReplicaJobResult::Encoded(EncodedVersion { version, segment, is_fold_record, parts }))
        };
        let (lane, priority) = (JobLane::State, JobPriority::Deferred);
        if let Some((segment, record, gradient)) = self.create_log_record(context, held) {
            self.segments.entry(segment).or_default().gradient_byte_count += gradient.len();
            context.submit_task(lane, priority, move || {
                let bytes = encode_versioned(&StoredUpdate { gradient: &gradient, ..record });
                build_output(segment, record.basis_digest.is_some(), Ok(vec![bytes.into()]))
            });
        } else if self.unused_segments.values().all(|deletion| deletion.is_ledger_durable(context)) {
            // The new segment replaces one with the same name. It waits for no confirmation, which may need more saves.
            self.delete_unused_segments(context, |base, _, _| base == version);
            let job = SnapshotJob { includes_bases: false, ..held.create_snapshot_job() };
            context.submit_job(lane, priority, job, move |parts| build_output(version, false, parts));
        } else {
            // The new segment may need the space, or have the name, of one that is not deleted yet.
            let failure = context.environment.ledger_log.failure.clone().map(|reason| (context.now, reason));
            (self.activity, self.failure) = (Activity::Idle, failure.or(self.failure.take()));
        }
    }

    /// Returns the segment to which `held` can be appended, its record without the gradient, and the gradient.
    fn create_log_record(
        &self,
        context: &Context,
        held: &HeldVersion,
    ) -> Option<(Version, StoredUpdate<'static>, Bytes)> {
        let (version, parent) = (held.version, held.record.as_ref()?.parent?);
        let segment = *self.durable_versions.get(&parent)?;
        let LogLength { update_count, fold_count, gradient_byte_count } = self.segments[&segment];
        let record = StoredUpdate {
            parent,
            version,
            learning_rate_scale: 0.0,
            gradient: &[],
            basis_digest: None,
            setting_changes: Default::default(),
        };
        if version.position.epoch != parent.position.epoch {
            let basis_digest = Some(Digest(held.bases.as_ref()?.digest));
            let is_appendable = self.basis_files.has_bases(parent) && fold_count < MAX_SEGMENT_FOLD_COUNT;
            return is_appendable.then_some((segment, StoredUpdate { basis_digest, ..record }, Bytes::new()));
        }
        let &Operation::Update { learning_rate_scale, ref gradient, ref setting_changes } = held.operation.as_ref()?
        else {
            return None;
        };
        let (config, gradient) = (context.ledger.get_config(), gradient.get_bytes()?);
        // After a failure, the record may fit although the snapshot did not. A pending deletion frees space by itself.
        let can_end_early = self.failure.is_none() && self.segments.len() == 1 && self.unused_segments.is_empty();
        let is_appendable =
            config.is_within_log_budget(context.stage_index, update_count + 1, gradient_byte_count + gradient.len())
                && !(can_end_early && takes_snapshot_space(context, gradient.len()));
        is_appendable.then_some((
            segment,
            StoredUpdate { learning_rate_scale, setting_changes: setting_changes.clone(), ..record },
            gradient.clone(),
        ))
    }

    pub fn write_version(&mut self, context: &mut Context, encoded: EncodedVersion) {
        let EncodedVersion { version, segment, is_fold_record, parts } = encoded;
        let mut parts = match parts {
            Ok(parts) => parts,
            Err(error) => {
                (self.activity, self.failure) = (Activity::Idle, Some((context.now, error.to_string())));
                return;
            }
        };
        let LogLength { update_count, fold_count, .. } = self.segments.entry(segment).or_default();
        let request = if segment == version {
            StorageRequest::WriteFile { name: get_snapshot_name(segment), parts, reserved_snapshot_count: None }
        } else {
            *(if is_fold_record { fold_count } else { update_count }) += 1;
            StorageRequest::AppendLog { name: get_log_name(segment), record: parts.remove(0), sync: true }
        };
        self.activity = Activity::Writing { request_id: context.environment.store(request), version, segment };
    }

    /// Returns whether the result was that of a version, or permits a deletion.
    pub fn handle_storage_result(
        &mut self,
        context: &mut Context,
        chain: &mut Chain,
        finished_id: u64,
        result: Result<(), String>,
    ) -> bool {
        let (Activity::Writing { request_id, .. } | Activity::WritingBases { request_id, .. }) = self.activity else {
            return self.unused_segments.values().any(|deletion| deletion.is_ledger_durable(context))
                || self.basis_files.has_deletable_file(context);
        };
        if request_id != finished_id {
            return false;
        }
        self.failure = result.err().map(|reason| (context.now, reason));
        match (&self.failure, std::mem::replace(&mut self.activity, Activity::Idle)) {
            (Some((_, reason)), _) => context.emit_event(Event::StorageFailed { reason: reason.clone() }),
            (None, Activity::WritingBases { digest, .. }) => self.basis_files.mark_durable(digest),
            (None, Activity::Writing { version, segment, .. }) => {
                self.durable_versions.insert(version, segment);
                context.emit_event(Event::VersionDurable { version });
                acknowledge_version(context, chain, version);
            }
            (None, _) => {}
        }
        true
    }
}

/// Whether a log record of `byte_count` would take the disk space of the next snapshot, without which the log is never deleted.
fn takes_snapshot_space(context: &Context, byte_count: usize) -> bool {
    let (config, stage_index) = (context.ledger.get_config(), context.stage_index);
    let (min_bytes, max_bytes) =
        (config.estimate_snapshot_bytes(stage_index), config.estimate_max_snapshot_bytes(stage_index));
    (min_bytes..max_bytes + byte_count as u64).contains(&context.environment.free_disk_bytes)
}

/// Signs the vote for a durable version that is not yet saved.
fn acknowledge_version(context: &Context, chain: &mut Chain, version: Version) {
    let is_unsaved = Some(version.position) > context.ledger.get_saved_position();
    if let Some(held) = chain.find_mut(version).filter(|held| is_unsaved && held.acknowledgement.is_none()) {
        let signer = &context.environment.signer;
        held.acknowledgement = held.record.as_ref().map(|record| record.acknowledge(signer, context.incarnation));
    }
}
