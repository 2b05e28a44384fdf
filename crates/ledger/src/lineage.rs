//! Decides whether two ledgers belong to one history.

use super::{Entry, Ledger};
use crate::entry::extend_history;
use crate::feature::Feature;
use crate::version::Digest;

const MAX_RANGE_COUNT: usize = 128;

/// Entries with consecutive indices: the first index, a prefix of the history digest there, and the last index.
///
/// An election takes an index of its own, so one leader has written all entries of a range, and a fork starts a range.
pub(super) type EntryRange = (u64, u64, u64);

/// The end of the history that a voter's consensus member has delivered. The voter's ledger may be ahead of it.
pub struct DeliveredHistory {
    index: u64,
    digest: Digest,
}

impl DeliveredHistory {
    pub const EMPTY: Self = Self { index: 0, digest: Digest([0; 32]) };

    pub fn from_ledger(ledger: &Ledger) -> Self {
        Self { index: ledger.index, digest: ledger.history_digest }
    }

    /// Appends `entry` if it is next. Returns false if this history thereby passes the index of `ledger` without
    /// having had its state.
    pub fn append_entry(&mut self, entry: &Entry, ledger: &Ledger) -> bool {
        if entry.previous_index != self.index {
            return true;
        }
        let is_consistent = !(self.index..entry.index).contains(&ledger.index) || self.digest == ledger.history_digest;
        *self = Self { index: entry.index, digest: extend_history(self.digest, entry.index, &entry.bytes) };
        is_consistent
    }
}

impl Ledger {
    /// Records the entry that was just applied.
    pub(super) fn extend_lineage(&mut self) {
        if !self.is_active(Feature::Lineage) {
            return;
        }
        match self.lineage.last_mut() {
            Some((_, _, last_index)) if last_index.checked_add(1) == Some(self.index) => *last_index = self.index,
            _ => {
                let prefix = *self.history_digest.0.first_chunk().expect("a digest has 32 bytes");
                self.lineage.push((self.index, u64::from_le_bytes(prefix), self.index));
                self.lineage.drain(..self.lineage.len().saturating_sub(MAX_RANGE_COUNT));
            }
        }
    }

    /// Whether neither ledger can descend from the other. A founders' recovery supersedes every earlier generation.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let (older, newer) = if self.index <= other.index { (self, other) } else { (other, self) };
        if older.index == newer.index {
            return older.history_digest != newer.history_digest;
        }
        older.get_generation_number() == newer.get_generation_number()
            && (newer.lacks_last_entry(older) || newer.contradicts_save(older))
    }

    fn lacks_last_entry(&self, older: &Self) -> bool {
        let Some(&(first_index, digest, last_index)) = older.lineage.last() else { return false };
        let contains_entry =
            |&(first, prefix, last): &EntryRange| (first, prefix) == (first_index, digest) && last >= last_index;
        self.lineage.first().is_some_and(|(oldest_index, ..)| *oldest_index <= first_index)
            && !self.lineage.iter().any(contains_entry)
    }

    /// Also covers a ledger that is older than this one's lineage.
    fn contradicts_save(&self, older: &Self) -> bool {
        let list_digests = |ledger: &Self| -> Vec<_> {
            ledger.saved.iter().flat_map(|saved| &saved.stages).map(|stage| stage.digest).collect()
        };
        let (position, older_position) = (self.get_saved_position(), older.get_saved_position());
        position < older_position || (position == older_position && list_digests(self) != list_digests(older))
    }
}
