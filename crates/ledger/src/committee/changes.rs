//! The chain of ratifications that have changed the committee, by which a node authenticates the present one.
//!
//! Churn adds hundreds a day, so old ones are dropped. A retained one may follow a gap if its signers include a quorum of
//! every committee in that gap. `docs/design/consensus.md` explains why that suffices.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Committee;
use super::ratification::SignedStatement;
use crate::encoding::append_tagged;
use crate::segments::Collection;

/// A node that lacks at most this many changes verifies each of them.
const MIN_CONSECUTIVE_COUNT: usize = 32;
/// The number of changes that one compaction covers. It retains at least one of them.
const COMPACTION_COUNT: usize = 128;

/// Oldest first. A ledger's clones share the allocation and the cached encoding.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct CommitteeChanges(Arc<Vec<SignedStatement>>);

impl CommitteeChanges {
    pub fn get_last(&self) -> Option<&SignedStatement> {
        self.0.last()
    }

    pub fn push(&mut self, change: SignedStatement) {
        Arc::make_mut(&mut self.0).push(change);
    }

    pub fn get_all(&self) -> &[SignedStatement] {
        &self.0
    }

    /// Returns the changes after `known`, the last one of another ledger, unless this chain contradicts it.
    pub fn list_successors(&self, known: Option<&SignedStatement>) -> Option<&[SignedStatement]> {
        let Some(known) = known else { return Some(&self.0) };
        let (earlier, later) = self.0.split_at(self.0.partition_point(|it| it.get_index() <= known.get_index()));
        let is_continued = match earlier.last().filter(|change| change.get_index() == known.get_index()) {
            Some(change) => change.has_same_signatures(known),
            None => later.first().is_some_and(SignedStatement::follows_gap),
        };
        is_continued.then_some(later)
    }

    /// Drops what it can of the changes after the first `compacted_count`, once there are enough of them. `first` is the
    /// generation's first committee. Returns the new `compacted_count`.
    pub fn compact(&mut self, first: Committee, compacted_count: usize) -> Option<usize> {
        // The first voters have no quorum of their own, so no gap follows them.
        let compacted_count = compacted_count.max(1);
        if self.0.len().checked_sub(compacted_count)? < COMPACTION_COUNT + MIN_CONSECUTIVE_COUNT {
            return None;
        }
        let (compacted, recent) = self.0.split_at(compacted_count);
        // The committee that has signed each of `recent`.
        let mut committees = vec![compacted.iter().try_fold(first, |previous, it| it.derive_committee(&previous))?];
        for change in &recent[..COMPACTION_COUNT - 1] {
            committees.push(change.derive_committee(committees.last()?)?);
        }
        let (mut changes, mut start) = (compacted.to_vec(), 0);
        while start < COMPACTION_COUNT {
            let bridges_gap = |end: &usize| {
                let signers = recent[*end].list_signers(&committees[*end]);
                committees[start..*end].iter().all(|trusted| contains_quorum(&signers, trusted))
            };
            let end = (start..COMPACTION_COUNT).rfind(bridges_gap)?;
            changes.push(recent[end].clone().with_signing_committee((end > start).then(|| committees[end].clone())));
            start = end + 1;
        }
        let compacted_count = changes.len();
        changes.extend_from_slice(&recent[COMPACTION_COUNT..]);
        self.0 = Arc::new(changes);
        Some(compacted_count)
    }
}

/// `signers` must be distinct.
pub(super) fn contains_quorum(signers: &[shapeshift_bft::NodeId], trusted: &Committee) -> bool {
    signers.iter().filter(|signer| trusted.find_index(**signer).is_some()).count() >= trusted.get_quorum()
}

impl Collection for CommitteeChanges {
    fn count_elements(&self) -> usize {
        self.0.len()
    }

    fn count_rows(&self) -> usize {
        self.0.iter().map(SignedStatement::count_signatures).sum()
    }

    fn count_segments(&self) -> usize {
        1
    }

    fn encode_segment(&self, _index: usize) -> Vec<u8> {
        self.0.iter().fold(Vec::new(), append_tagged)
    }
}
