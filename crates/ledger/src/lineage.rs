//! Decides whether two ledgers belong to one history.

use serde::{Deserialize, Serialize};

use super::Ledger;
use crate::recovery::Ancestry;

/// The ranges that messages carry.
const MAX_RANGE_COUNT: usize = 128;
/// Bounds the ledger to about 7 MiB of ranges, although a dishonest coordinator can start one with each entry.
const MAX_OLDER_RANGE_COUNT: usize = 1 << 18;

/// Entries with consecutive indices: the first index, a prefix of the history digest there, and the last index.
///
/// A process skips an index unless it has proposed the previous entry too. One process has therefore written all entries
/// of a range, and a fork starts a range.
pub(crate) type EntryRange = (u64, u64, u64);

/// The newest ranges of a ledger's entries, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Lineage(Vec<EntryRange>);

/// Whether `ranges` have all entries of the range `other`. `None` if that precedes them.
fn contains_entries(ranges: &[EntryRange], &(first_index, digest, last_index): &EntryRange) -> Option<bool> {
    let (first, prefix, last) = *ranges[..ranges.partition_point(|(first, ..)| *first <= first_index)].last()?;
    Some((first, prefix) == (first_index, digest) && last >= last_index)
}

impl Lineage {
    /// Whether this history has the last entry of `other`. `None` if that precedes the oldest range.
    pub fn contains_history(&self, other: &Self) -> Option<bool> {
        contains_entries(&self.0, other.0.last()?)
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
        let prefix = self.get_digest_prefix();
        let (Lineage(ranges), older_ranges) = (&mut self.lineage, &mut self.history.older_ranges);
        match ranges.last_mut() {
            Some((_, _, last_index)) if last_index.checked_add(1) == Some(self.index) => *last_index = self.index,
            _ => {
                ranges.push((self.index, prefix, self.index));
                ranges.drain(..ranges.len().saturating_sub(MAX_RANGE_COUNT)).for_each(|it| older_ranges.push(it));
                if older_ranges.len() > MAX_OLDER_RANGE_COUNT {
                    older_ranges.drain(..MAX_OLDER_RANGE_COUNT / 2);
                }
            }
        }
    }

    pub(crate) fn get_digest_prefix(&self) -> u64 {
        u64::from_le_bytes(*self.history_digest.0.first_chunk().expect("a digest has 32 bytes"))
    }

    /// Like [`Lineage::contains_history`], with all recorded ranges.
    pub(crate) fn contains_range(&self, other: &Lineage) -> Option<bool> {
        self.lineage.contains_history(other).or_else(|| contains_entries(&self.history.older_ranges, other.0.last()?))
    }

    /// Whether both ledgers are of one generation, and there is proof that neither descends from the other.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let (older, newer) = if self.index <= other.index { (self, other) } else { (other, self) };
        if older.index == newer.index {
            return older.history_digest != newer.history_digest;
        }
        older.get_generation_number() == newer.get_generation_number()
            && (newer.compare_history(&older.compute_id()) == Ancestry::Conflict
                || newer.contradicts_save(older)
                || newer.ratifications.contradicts_statements(&older.ratifications))
    }

    pub fn get_lineage(&self) -> &Lineage {
        &self.lineage
    }

    /// Also covers a ledger that is older than this one's lineage.
    pub(crate) fn contradicts_save(&self, older: &Self) -> bool {
        let list_digests = |ledger: &Self| -> Vec<_> {
            ledger.saved.iter().flat_map(|saved| &saved.stages).map(|stage| stage.digest).collect()
        };
        let (position, older_position) = (self.get_saved_position(), older.get_saved_position());
        position < older_position || (position == older_position && list_digests(self) != list_digests(older))
    }
}
