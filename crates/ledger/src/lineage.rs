//! Decides whether two ledgers belong to one history.

use serde::{Deserialize, Serialize};

use super::Ledger;

const MAX_RANGE_COUNT: usize = 128;

/// Entries with consecutive indices: the first index, a prefix of the history digest there, and the last index.
///
/// A process skips an index unless it has proposed the previous entry too. One process has therefore written all entries
/// of a range, and a fork starts a range.
type EntryRange = (u64, u64, u64);

/// The newest ranges of a ledger's entries, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Lineage(Vec<EntryRange>);

impl Lineage {
    /// Whether each of the two histories has an entry that the other lacks.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let get_last_index = |lineage: &Self| lineage.0.last().map(|(.., last_index)| *last_index);
        let (older, newer) = if get_last_index(self) <= get_last_index(other) { (self, other) } else { (other, self) };
        newer.contains_history(older) == Some(false)
    }

    /// Whether this history has the last entry of `other`. `None` if that precedes the oldest range.
    pub fn contains_history(&self, other: &Self) -> Option<bool> {
        let &(first_index, digest, last_index) = other.0.last()?;
        let contains_entry =
            |&(first, prefix, last): &EntryRange| (first, prefix) == (first_index, digest) && last >= last_index;
        (self.0.first()?.0 <= first_index).then(|| self.0.iter().any(contains_entry))
    }

    /// Returns the lineage of the entries up to `index`.
    pub fn get_prefix(&self, index: u64) -> Self {
        let ranges = self.0.iter().filter(|(first_index, ..)| *first_index <= index);
        Self(ranges.map(|&(first_index, prefix, last_index)| (first_index, prefix, last_index.min(index))).collect())
    }

    /// Returns the part by which [`Self::contains_history`] recognizes this history.
    pub(crate) fn get_last_range(&self) -> Self {
        Self(Vec::from_iter(self.0.last().copied()))
    }

    /// Whether a ledger can have this many ranges.
    pub fn is_bounded(&self) -> bool {
        self.0.len() <= MAX_RANGE_COUNT
    }
}

impl Ledger {
    /// Records the entry that was just applied.
    pub(crate) fn extend_lineage(&mut self) {
        // Release 0.1.0 had no lineage, and its nodes begin their replays at different indices.
        if self.has_raft_rules() && self.lineage.0.is_empty() {
            return;
        }
        let Lineage(ranges) = &mut self.lineage;
        match ranges.last_mut() {
            Some((_, _, last_index)) if last_index.checked_add(1) == Some(self.index) => *last_index = self.index,
            _ => {
                let prefix = *self.history_digest.0.first_chunk().expect("a digest has 32 bytes");
                ranges.push((self.index, u64::from_le_bytes(prefix), self.index));
                ranges.drain(..ranges.len().saturating_sub(MAX_RANGE_COUNT));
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
            && (newer.lineage.conflicts_with(&older.lineage)
                || newer.contradicts_save(older)
                || newer.ratifications.contradicts_statements(&older.ratifications))
    }

    pub fn get_lineage(&self) -> &Lineage {
        &self.lineage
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
