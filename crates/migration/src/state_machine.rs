//! Follows a consensus log that begins with the snapshot and the entries of an earlier release.

use shapeshift_protocol::ledger::{Command, Ledger};

use crate::entry::ReleasedEntry;
use crate::ledger::replay_entry;
use crate::logs::is_released_snapshot;
use crate::{MigrationError, migrate_ledger};

/// The ledger of a consensus member.
pub struct MigratingLedger {
    ledger: Ledger,
    /// The node's own ledger at its start. It replaces an older released snapshot, whose entries are then skipped.
    node_ledger: Option<Ledger>,
    has_released_log: bool,
    applied_index: u64,
}

impl MigratingLedger {
    pub fn new(ledger: Ledger, node_ledger: Option<Ledger>) -> Self {
        Self { ledger, node_ledger, has_released_log: false, applied_index: 0 }
    }

    pub fn get_ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Returns the index of the last snapshot or entry, which may precede that of [`Self::get_ledger`].
    pub fn get_applied_index(&self) -> u64 {
        self.applied_index
    }

    /// Returns whether `snapshot` is of an earlier release, so that the protocol needs [`Self::get_ledger`] instead.
    pub fn restore_snapshot(&mut self, snapshot: &[u8]) -> Result<bool, MigrationError> {
        let is_released = is_released_snapshot(snapshot)?;
        self.ledger = if is_released { migrate_ledger(snapshot, &[])? } else { Ledger::from_bytes(snapshot)? };
        (self.has_released_log, self.applied_index) = (self.ledger.awaits_adoption(), self.ledger.index);
        self.node_ledger.take_if(|newer| {
            !self.has_released_log || newer.index <= self.ledger.index || newer.conflicts_with(&self.ledger)
        });
        if let Some(newer) = &self.node_ledger {
            self.ledger = newer.clone();
        }
        Ok(is_released)
    }

    /// Returns whether an entry of an earlier release was applied, so that the protocol needs [`Self::get_ledger`] instead.
    pub fn apply_entry(&mut self, index: u64, bytes: &[u8]) -> Result<bool, MigrationError> {
        self.applied_index = index;
        if index <= self.ledger.index {
            return Ok(false);
        }
        if self.ledger.awaits_adoption() {
            let commands = ReleasedEntry::decode(bytes)?.commands;
            if !matches!(commands[..], [Command::AdoptState(_)]) {
                let mut ledger = self.ledger.clone();
                replay_entry(&mut ledger, index, bytes, commands)?;
                self.ledger = ledger;
                return Ok(true);
            }
        }
        self.ledger.apply_entry(index, bytes)?;
        Ok(false)
    }

    /// Returns true, once, when a snapshot can replace the released log, which may contain plaintext account names.
    pub fn take_compaction_request(&mut self) -> bool {
        let is_migrated = !self.ledger.awaits_adoption() && self.applied_index >= self.ledger.index;
        is_migrated && std::mem::take(&mut self.has_released_log)
    }
}
