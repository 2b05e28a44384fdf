//! The copies that a node holds, and how many holders a checkpoint has and requires.

use std::collections::BTreeSet;

use crate::ledger::checkpoints::{Checkpoint, CheckpointKind};
use crate::ledger::{Ledger, MemberId};
use crate::message::CopyId;
use crate::version::Digest;

/// A departure relies on more holders than this without a check of their copies.
const MAX_SCARCE_HOLDER_COUNT: usize = 3;

/// The copies that a leaving node takes with it.
pub(crate) struct HeldCopies<'a> {
    /// Also true while the node has not read its disk.
    pub may_hold_saved_version: bool,
    pub checkpoints: Vec<&'a Checkpoint>,
    /// The datasets of which it has shards, whether or not the ledger records that.
    pub datasets: BTreeSet<Digest>,
}

impl HeldCopies<'_> {
    /// Returns those that few others would hold without `member_ids`, each with the holders that satisfy `is_source`. With
    /// `checks_large_datasets`, the departure can wait until the last copy of a dataset has been hashed.
    pub fn list_scarce_copies(
        &self,
        ledger: &Ledger,
        member_ids: &BTreeSet<MemberId>,
        checks_large_datasets: bool,
        is_source: &dyn Fn(MemberId) -> bool,
    ) -> Vec<(CopyId, Vec<MemberId>)> {
        let Some(stage_index) = member_ids.first().and_then(|id| ledger.get_member_stage(*id)) else {
            return Vec::new();
        };
        let remains = |id: &MemberId| {
            !member_ids.contains(id) && ledger.is_live(*id) && ledger.is_quorum_member(*id) && is_source(*id)
        };
        let checkpoints = self.checkpoints.iter().filter(|it| get_required_holder_count(it) > 0).map(|checkpoint| {
            let holders = ledger.get_checkpoint_holders(checkpoint, stage_index).copied().filter(remains);
            (CopyId::Checkpoint(checkpoint.saved.position), Vec::from_iter(holders))
        });
        let datasets = ledger.list_required_datasets().into_iter().filter(|digest| {
            self.datasets.contains(digest) || ledger.list_shard_holders(*digest).any(|id| member_ids.contains(&id))
        });
        let datasets = datasets.map(|digest| {
            let holders = Vec::from_iter(ledger.list_verified_sources(digest).filter(remains));
            (CopyId::Dataset { digest, is_last: checks_large_datasets && holders.len() == 1 }, holders)
        });
        checkpoints
            .chain(datasets)
            .filter(|(_, holders)| (1..=MAX_SCARCE_HOLDER_COUNT).contains(&holders.len()))
            .collect()
    }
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
        let mut digests = self.list_needed_digests(ledger, member_id);
        digests.retain(|digest| {
            let has_verified_source = ledger.list_verified_sources(*digest).any(&remains);
            sourceless_digests.contains(digest) || !(has_verified_source || self.unverified_digests.contains(digest))
        });
        digests
    }

    /// Returns the held datasets that `ledger` requires and can record as partial copies, unless they are redundant.
    pub fn list_needed_digests(&self, ledger: &Ledger, member_id: MemberId) -> BTreeSet<Digest> {
        let digests = self.digests.iter().flat_map(|digests| digests & &ledger.list_required_datasets());
        digests.filter(|digest| !self.is_redundant(ledger, member_id, *digest)).collect()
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
