//! Which versions a replica keeps in its archive, and how one of them becomes the base of its chain.

use std::time::Duration;

use super::Replica;
use super::archive::{ArchiveKey, ArchivedState};
use crate::context::Context;
use crate::version::Version;

/// A recovery that has not asked for this long, and has no promise of this node, cannot rely on its file.
const RECOVERY_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

impl Replica {
    /// Starts to archive `version`, from which a recovery would begin the next generation. Returns whether it is
    /// verified and durable.
    ///
    /// After a promise, the file outlives restarts and any further saves of the present generation.
    pub fn retain_for_recovery(&mut self, context: &mut Context, version: Version) -> bool {
        let key = ArchiveKey { version, generation_number: Some(context.ledger.get_generation_number()) };
        let is_new_request = self.recovery_key.replace((key, context.now)).is_none_or(|(previous, _)| previous != key);
        if is_new_request && self.chain.find(version).is_none() && self.archive.find_file(version.digest).is_none() {
            self.persistence.reload_superseded_segments(context, version);
        }
        self.update_archive(context);
        self.archive.is_verified(key)
    }

    /// Whether [`Self::retain_for_recovery`] may still succeed, because a version is being replayed or written.
    pub fn is_loading_for_recovery(&self) -> bool {
        self.recovery_key.is_some() && (self.archive.is_loading() || self.archive.is_writing())
    }

    /// Also runs in an unregistered process, which is all that a recovery may find.
    pub(super) fn update_archive(&mut self, context: &mut Context) {
        let generation_number = context.ledger.get_generation_number();
        self.recovery_key.take_if(|(_, time)| context.now - *time > RECOVERY_REQUEST_TIMEOUT);
        let recovery_key = self.recovery_key.map(|(key, _)| key);
        if let Some(key) = recovery_key.filter(|key| !self.archive.is_verified(*key)) {
            self.archive_version(context, key);
        }
        let saved = context.ledger.get_saved_version(context.stage_index);
        let (ledger, stage_index, is_registered) = (context.ledger, context.stage_index, context.is_registered());
        let newest_key = recovery_key.filter(|key| self.archive.is_verified(*key));
        let has_promised = context.environment.promised_generation >= Some(generation_number);
        self.archive.update_files(context, |key| match key.generation_number {
            _ if recovery_key == Some(key) => true,
            Some(number) if number <= generation_number && has_promised => true,
            Some(number) if number > generation_number => newest_key.is_none(),
            _ if saved.is_some_and(|saved| saved.digest == key.version.digest) => true,
            Some(_) => false,
            // The ledger of an unregistered process may be older than its files.
            // The founders can return to the previous history until the generation has saved.
            None => {
                !is_registered
                    || !ledger.has_saved_in_generation()
                    || ledger
                        .checkpoints
                        .retained
                        .iter()
                        .any(|checkpoint| checkpoint.get_version(stage_index) == key.version)
            }
        });
    }

    /// Archives the version from memory, from another file or from a segment, if this node has it.
    pub(super) fn archive_version(&mut self, context: &mut Context, key: ArchiveKey) {
        let version = key.version;
        let held =
            self.chain.find(version).map(|held| ArchivedState { state: held.state.clone(), bases: held.bases.clone() });
        if let Some(state) = held.or_else(|| self.acquire_stored_state(context, version)) {
            self.archive.store_state(key, state);
        }
    }

    /// Returns `version` if the archive has loaded it, and otherwise starts to load it from a file or a segment.
    fn acquire_stored_state(&mut self, context: &mut Context, version: Version) -> Option<ArchivedState> {
        let state = self.archive.acquire_state(context, version.digest);
        if state.is_none()
            && self.archive.can_load(context.now)
            && let Some(stored) = self.persistence.find_stored_state(context, version)
        {
            self.archive.load_state(context, version.digest, stored);
        }
        state
    }

    /// Anchors the chain with the archive's copy of the saved version. Returns whether that copy is still being read.
    pub(super) fn restore_from_archive(&mut self, context: &mut Context) -> bool {
        let saved = context.ledger.get_saved_version(context.stage_index).filter(|_| !self.chain.is_anchored(context));
        let Some(saved) = saved.filter(|saved| self.archive.find_file(saved.digest).is_some()) else { return false };
        match self.archive.acquire_state(context, saved.digest) {
            Some(state) => !self.chain.replace_base(context, state.into_version(saved)),
            None => self.archive.is_loading(),
        }
    }
}
