//! The files `bases-DIGEST.bin`, each with the boundary bases of one epoch.
//!
//! The bases of two epochs determine the transforms between them. They are therefore not part of a segment, which
//! outlives many epochs, and each file is deleted as soon as no version needs it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::chain::HeldVersion;
use super::deletion::PendingDeletion;
use crate::context::Context;
use crate::io::{StorageRequest, StoredContents};
use crate::version::{Digest, Version};

fn get_file_name(digest: Digest) -> String {
    format!("bases-{}.bin", hex::encode(digest.0))
}

/// Returns the contents of each basis file, by the digest in its name.
pub(super) fn read_basis_files(contents: &StoredContents) -> BTreeMap<Digest, Bytes> {
    let files = contents.files.iter().filter_map(|(name, bytes)| {
        let digest = hex::FromHex::from_hex(name.strip_prefix("bases-")?.strip_suffix(".bin")?).ok()?;
        Some((Digest(digest), bytes.clone()))
    });
    files.collect()
}

enum FileState {
    /// It is from before the restart, or its write has not succeeded.
    Unverified,
    Durable,
    Unused(PendingDeletion),
}

pub(super) struct BasisFiles {
    files: BTreeMap<Digest, FileState>,
    /// The file of each needed version that has bases.
    digests: BTreeMap<Version, Digest>,
}

impl BasisFiles {
    pub fn new(contents: &StoredContents, digests: BTreeMap<Version, Digest>) -> Self {
        Self { files: read_basis_files(contents).into_keys().map(|it| (it, FileState::Unverified)).collect(), digests }
    }

    pub fn has_bases(&self, version: Version) -> bool {
        self.digests.contains_key(&version)
    }

    /// Starts to write the file that `held` needs, unless it is durable. Returns the request's ID and the digest.
    pub fn start_write(&mut self, context: &mut Context, held: &HeldVersion) -> Option<(u64, Digest)> {
        let bases = held.bases.as_ref()?;
        let digest = Digest(bases.digest);
        self.digests.insert(held.version, digest);
        if matches!(self.files.get(&digest), Some(FileState::Durable)) {
            return None;
        }
        self.files.insert(digest, FileState::Unverified);
        let request = StorageRequest::WriteFile {
            name: get_file_name(digest),
            parts: vec![bases.bytes.clone()],
            reserved_snapshot_count: None,
        };
        Some((context.environment.store(request), digest))
    }

    pub fn mark_durable(&mut self, digest: Digest) {
        self.files.insert(digest, FileState::Durable);
    }

    /// Deletes the files that no needed version has, once the ledger that supersedes them is confirmed.
    pub fn delete_unused_files(&mut self, context: &mut Context, is_needed: impl Fn(Version) -> bool) {
        let unused_versions = self.digests.extract_if(.., |version, _| !is_needed(*version));
        let positions = BTreeMap::from_iter(unused_versions.map(|(version, digest)| (digest, version.position)));
        let used_digests = BTreeSet::from_iter(self.digests.values());
        self.files.retain(|digest, state| {
            if !used_digests.contains(digest) && !matches!(state, FileState::Unused(_)) {
                *state = FileState::Unused(PendingDeletion::new(context, positions.get(digest).copied()));
            }
            let is_deletable = matches!(state, FileState::Unused(deletion) if deletion.request_permission(context));
            if is_deletable {
                context.environment.store(StorageRequest::Delete { name: get_file_name(*digest) });
            }
            !is_deletable
        });
    }

    pub fn has_deletable_file(&self, context: &Context) -> bool {
        self.files
            .values()
            .any(|state| matches!(state, FileState::Unused(deletion) if deletion.is_ledger_durable(context)))
    }
}
