//! How versions are laid out on disk.
//!
//! A *segment* is a snapshot, `stage-STEP-EPOCH-DIGEST.safetensors`, and a log of later updates with the same stem.
//! No seed reaches the disk: a boundary fold's record names its file in [`super::basis_files`], and a fold that changes
//! the interior starts a new segment.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shapeshift_model::compute::{LoggedUpdate, StoredBases, StoredState};
use shapeshift_model::{ModelError, StageState, read_basis_digest};

use super::basis_files::read_basis_files;
use crate::encoding::{DecodeError, decode_known_fields};
use crate::genesis::Genesis;
use crate::io::StoredContents;
use crate::ledger::Ledger;
use crate::ledger::amendments::SettingChanges;
use crate::stored_records::{CHECKED_AT_START, RecordError};
use crate::version::{Digest, Position, Version};

/// One record of a segment's log. After an abort, several records may have the same parent.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct StoredUpdate<'a> {
    pub parent: Version,
    pub version: Version,
    pub learning_rate_scale: f32,
    #[serde(with = "serde_bytes")]
    pub gradient: &'a [u8],
    /// Present if the record is a boundary fold, which has no gradient.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub basis_digest: Option<Digest>,
    #[serde(default, skip_serializing_if = "SettingChanges::is_empty")]
    pub setting_changes: SettingChanges,
}

/// Borrows the gradient from `record`. The general decoders would copy it, which takes time on the event loop.
fn decode_update(record: &[u8]) -> Result<StoredUpdate<'_>, DecodeError> {
    decode_known_fields(record)
}

/// Why a version cannot be read back.
#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    #[error("the directory does not hold step {} of epoch {}", .0.position.step, .0.position.epoch)]
    Missing(Version),
    #[error(transparent)]
    Model(#[from] ModelError),
    #[error(transparent)]
    Record(#[from] RecordError),
    #[error(transparent)]
    Archive(#[from] std::io::Error),
}

pub(super) fn get_stem(base: Version) -> String {
    format!("stage-{}-{}-{}", base.position.step, base.position.epoch, hex::encode(base.digest.0))
}

pub(super) fn get_snapshot_name(base: Version) -> String {
    get_stem(base) + ".safetensors"
}

pub(super) fn get_log_name(base: Version) -> String {
    get_stem(base) + ".log"
}

/// The base version that a segment's file name stands for.
pub(super) fn parse_segment_name(name: &str) -> Option<Version> {
    let mut parts = name.strip_prefix("stage-")?.split(['-', '.']);
    let position = Position { step: parts.next()?.parse().ok()?, epoch: parts.next()?.parse().ok()? };
    Some(Version { position, digest: Digest(hex::FromHex::from_hex(parts.next()?).ok()?) })
}

/// The records in a segment's log.
#[derive(Clone, Copy, Default)]
pub(super) struct LogLength {
    pub update_count: usize,
    pub fold_count: usize,
    pub gradient_byte_count: usize,
}

/// A segment as it was found at the start.
pub(super) struct StoredSegment {
    pub base: Version,
    snapshot: Bytes,
    pub records: Vec<Bytes>,
    basis_files: BTreeMap<Digest, Bytes>,
}

pub(crate) fn check_update_records(contents: &StoredContents) -> Result<(), RecordError> {
    let mut log_names = contents.logs.keys().filter(|name| parse_segment_name(name).is_some());
    log_names.try_for_each(|name| contents.decode_records(name, decode_update).map(drop))
}

/// Whether the directory has a segment, a checkpoint or another archived version.
pub(crate) fn has_stored_version(contents: &StoredContents) -> bool {
    !contents.archives.is_empty() || contents.files.keys().any(|name| parse_segment_name(name).is_some())
}

pub(super) fn read_segments(contents: &StoredContents) -> Vec<StoredSegment> {
    let segments = contents.files.iter().filter_map(|(name, snapshot)| {
        let base = parse_segment_name(name)?;
        let records = contents.logs.get(&get_log_name(base)).cloned().unwrap_or_default();
        Some(StoredSegment { base, snapshot: snapshot.clone(), records, basis_files: read_basis_files(contents) })
    });
    segments.collect()
}

impl StoredSegment {
    /// The updates that descend from the base and their records, by the version that each produces.
    fn get_updates(&self) -> BTreeMap<Version, (StoredUpdate<'_>, &Bytes)> {
        let mut updates = BTreeMap::new();
        for record in &self.records {
            let update = decode_update(record).expect(CHECKED_AT_START);
            let has_parent = update.parent == self.base || updates.contains_key(&update.parent);
            if has_parent && update.parent.position < update.version.position {
                updates.insert(update.version, (update, record));
            }
        }
        updates
    }

    /// Returns the digest of the bases of each version that has any.
    pub fn get_basis_digests(&self) -> BTreeMap<Version, Digest> {
        let mut digests = BTreeMap::from_iter(read_basis_digest(&self.snapshot).map(|it| (self.base, Digest(it))));
        for (version, (update, _)) in self.get_updates() {
            digests.extend(update.basis_digest.or(digests.get(&update.parent).copied()).map(|it| (version, it)));
        }
        digests
    }

    /// Returns the versions that can be restored, which excludes those whose bases were deleted.
    pub fn get_versions(&self) -> Vec<Version> {
        let digests = self.get_basis_digests();
        let has_bases = |version: &Version| digests.get(version).is_none_or(|it| self.basis_files.contains_key(it));
        [self.base].into_iter().chain(self.get_updates().into_keys()).filter(has_bases).collect()
    }

    pub fn count_records(&self) -> LogLength {
        let updates = Vec::from_iter(self.records.iter().map(|record| decode_update(record).expect(CHECKED_AT_START)));
        let fold_count = updates.iter().filter(|update| update.basis_digest.is_some()).count();
        let gradient_byte_count = updates.iter().map(|update| update.gradient.len()).sum();
        LogLength { update_count: updates.len() - fold_count, fold_count, gradient_byte_count }
    }

    /// Returns the snapshot and the updates that lead to `version`, which must be one of [`Self::get_versions`].
    pub fn select_state(&self, genesis: &Genesis, version: Version) -> StoredState {
        let (updates, basis_digests) = (self.get_updates(), self.get_basis_digests());
        let path: Vec<_> =
            std::iter::successors(updates.get(&version), |(update, _)| updates.get(&update.parent)).collect();
        let updates = path.into_iter().rev().filter(|(update, _)| update.basis_digest.is_none());
        let updates = updates.map(|(update, record)| LoggedUpdate {
            settings: genesis.derive_update_settings(&update.setting_changes),
            learning_rate_scale: update.learning_rate_scale,
            gradient: record.slice_ref(update.gradient),
            digest: update.version.digest.0,
            basis_digest: basis_digests.get(&update.version).map(|digest| digest.0),
        });
        let bases = basis_digests.get(&version).and_then(|digest| self.basis_files.get(digest));
        let bases = bases.map(|bytes| StoredBases { bytes: bytes.clone(), state_digest: version.digest.0 });
        let (snapshot_parts, snapshot_digest) = (vec![self.snapshot.clone()], self.base.digest.0);
        StoredState { snapshot_parts, snapshot_digest, updates: updates.collect(), bases }
    }
}

/// Reads the newest saved version that a stopped node holds of the timeline of its `ledger`. `saved_versions` are those
/// since that ledger's snapshot, oldest first, and `read_archive` returns the contents of a file in `contents.archives`.
///
/// A rollback or a recovery saves a version that the node may have only as such a file.
pub fn restore_saved_version(
    contents: &StoredContents,
    (ledger, stage_index): (&Ledger, usize),
    saved_versions: &[Version],
    read_archive: impl Fn(&str) -> std::io::Result<Vec<u8>>,
) -> Result<Option<(Position, StageState)>, RestoreError> {
    check_update_records(contents)?;
    let versions = Vec::from_iter(read_segments(contents).iter().flat_map(StoredSegment::get_versions));
    let restore_version = |version| restore_stored_version(contents, &ledger.genesis, stage_index, version);
    let is_in_timeline = |version: &&Version| {
        ledger.get_saved_position() == Some(version.position) || ledger.precedes_saved_position(version.position)
    };
    for saved in saved_versions.iter().rev().filter(is_in_timeline) {
        if let Some(version) = versions.iter().find(|version| version.digest == saved.digest) {
            return Ok(Some((saved.position, restore_version(*version)?)));
        }
        if let Some(name) = contents.archives.keys().find(|name| name.contains(&hex::encode(saved.digest.0))) {
            let snapshot_parts = vec![read_archive(name)?.into()];
            let stored =
                StoredState { snapshot_parts, snapshot_digest: saved.digest.0, updates: Vec::new(), bases: None };
            return Ok(Some((saved.position, stored.restore(ledger.get_config().get_stage_config(stage_index))?)));
        }
    }
    // A node retains the last saved version that it has held, whereas a later one may belong to an aborted attempt.
    let is_earlier = |version: &&Version| {
        saved_versions.first().is_some_and(|first| version.position < first.position)
            && !ledger.may_have_lost_epoch(version.position.epoch)
    };
    let oldest = versions.iter().filter(is_in_timeline).filter(is_earlier).min();
    oldest.map(|version| Ok((version.position, restore_version(*version)?))).transpose()
}

/// Reads `version` from the segments of a node that is not running.
pub fn restore_stored_version(
    contents: &StoredContents,
    genesis: &Genesis,
    stage_index: usize,
    version: Version,
) -> Result<StageState, RestoreError> {
    check_update_records(contents)?;
    let segment = read_segments(contents).into_iter().find(|segment| segment.get_versions().contains(&version));
    let stored = segment.ok_or(RestoreError::Missing(version))?.select_state(genesis, version);
    Ok(stored.restore(genesis.config.get_stage_config(stage_index))?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::encode_versioned;

    #[test]
    fn update_record_keeps_its_meaning() {
        let tagged_record = &include_bytes!("../../../../tests/fixtures/update-record.bin")[..];
        assert_eq!(encode_versioned(&decode_update(tagged_record).unwrap()), tagged_record);
    }
}
