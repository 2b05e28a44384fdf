//! The copies that a node holds, and how many holders a checkpoint has and requires.

use std::collections::BTreeSet;

use crate::ledger::checkpoints::{Checkpoint, CheckpointKind};
use crate::ledger::{Ledger, MemberId};
use crate::version::Digest;

/// The copies that a leaving node takes with it.
pub(crate) struct HeldCopies<'a> {
    /// Also true while the node has not read its disk.
    pub may_hold_saved_version: bool,
    pub checkpoints: Vec<&'a Checkpoint>,
}

/// What the driver has found in this node's dataset directories and object store.
#[derive(Clone, Default)]
pub(crate) struct HeldDatasets {
    /// See `Node::record_shards_without_ledger`.
    pub had_shards_without_ledger: bool,
    /// See `Node::set_held_datasets`. `None` until its first call.
    pub digests: Option<BTreeSet<Digest>>,
    /// See `Ledger::is_unverified_dataset_source`.
    pub unverified_digests: BTreeSet<Digest>,
    /// The datasets with local shards that this process has not copied.
    pub preexisting_digests: BTreeSet<Digest>,
    /// The datasets of which this process may have copied a shard from another member's disk.
    pub peer_copied_digests: BTreeSet<Digest>,
}

impl HeldDatasets {
    /// Updates `peer_copied_digests` for this node, which is `member_id`.
    pub fn record_peer_copies(&mut self, ledger: &Ledger, member_id: MemberId) {
        let has_peer_copy = |digest: &Digest| {
            self.peer_copied_digests.contains(digest) || ledger.list_shard_holders(*digest).any(|id| id != member_id)
        };
        self.peer_copied_digests = ledger.list_usable_datasets().into_iter().filter(has_peer_copy).collect();
    }

    /// Whether an object store has supplied every shard of `digest` that this node has, and another live member has all
    /// shards. A copy is hashed on arrival, so an unverified source replaces this node.
    pub fn is_redundant(&self, ledger: &Ledger, member_id: MemberId, digest: Digest) -> bool {
        self.digests.is_some()
            && !self.preexisting_digests.contains(&digest)
            && !self.peer_copied_digests.contains(&digest)
            && ledger.list_live_sources(digest).any(|id| id != member_id)
    }

    /// Returns the held datasets for which no other source can replace this node, which is `member_id`. Only the
    /// members that satisfy `remains` count.
    pub fn list_irreplaceable_digests(
        &self,
        ledger: &Ledger,
        member_id: MemberId,
        remains: impl Fn(MemberId) -> bool,
    ) -> BTreeSet<Digest> {
        let sourceless_digests = ledger.list_sourceless_datasets(&remains);
        let mut digests = self.list_required_digests(ledger);
        digests.retain(|digest| !self.is_redundant(ledger, member_id, *digest));
        digests.retain(|digest| {
            let has_verified_source = ledger.list_verified_sources(*digest).any(&remains);
            sourceless_digests.contains(digest) || !(has_verified_source || self.unverified_digests.contains(digest))
        });
        digests
    }

    /// Returns the held datasets that `ledger` requires and can record as partial copies.
    fn list_required_digests(&self, ledger: &Ledger) -> BTreeSet<Digest> {
        let digests = self.digests.as_ref();
        digests.map(|digests| digests & &ledger.list_required_datasets()).unwrap_or_default()
    }
}

/// Returns the number of operators that must hold `checkpoint` before another holder may exit.
pub(crate) fn get_required_holder_count(checkpoint: &Checkpoint) -> usize {
    if checkpoint.kind == CheckpointKind::Pinned { 2 } else { usize::from(checkpoint.is_complete) }
}

/// Counts the operators with a reachable vetted machine that holds `checkpoint` and satisfies `is_counted`.
pub(crate) fn count_checkpoint_holders(
    ledger: &Ledger,
    checkpoint: &Checkpoint,
    stage_index: usize,
    is_counted: impl Fn(MemberId) -> bool,
) -> usize {
    let holders = ledger.get_checkpoint_holders(checkpoint, stage_index).copied();
    let holders = holders.filter(|id| ledger.is_live(*id) && ledger.is_quorum_member(*id) && is_counted(*id));
    BTreeSet::from_iter(holders.map(|member_id| ledger.get_operator(member_id))).len()
}

pub(crate) fn describe_sourceless_dataset(digest: Digest) -> String {
    format!(
        "no reachable member of stage 0 has verified a whole copy of the dataset {} on its disk or at its --dataset-url",
        hex::encode(digest.0)
    )
}
