//! The operations that peers have offered to a lagging replica, from their download until the chain holds their result.

use std::collections::VecDeque;

use shapeshift_model::Layout;
use shapeshift_model::compute::{DeriveJob, UpdateId, UpdateInputs};

use super::offer_checks::{OfferError, Readiness, check_operation, may_offer_saved_state};
use crate::blob::BlobId;
use crate::context::Context;
use crate::download::Downloader;
use crate::ledger::MemberId;
use crate::message::{MAX_OFFER_COUNT, OperationOffer};
use crate::replica::chain::{Chain, Derivation};
use crate::version::{Version, VersionRecord};

const MAX_OPERATION_COUNT: usize = 4 * MAX_OFFER_COUNT;
/// Bounds what an offer can make a learner allocate. A snapshot has at most 14 bytes a weight.
const MAX_BLOB_BYTES_PER_VALUE: usize = 64;
const MAX_SNAPSHOT_HEADER_BYTES: usize = 1 << 20;

pub(super) fn get_max_blob_byte_count(context: &Context) -> usize {
    let value_count = Layout::new(&context.ledger.get_config().model, context.stage_index).get_value_count();
    MAX_BLOB_BYTES_PER_VALUE * value_count + MAX_SNAPSHOT_HEADER_BYTES
}

struct PendingOperation {
    record: VersionRecord,
    offer: OperationOffer,
    /// It was offered before it was saved, so an abort may have replaced it.
    is_speculative: bool,
}

impl PendingOperation {
    fn get_blob_id(&self) -> Option<BlobId> {
        match self.offer {
            OperationOffer::Update { root, .. } => Some(BlobId { version: self.record.version, root }),
            OperationOffer::Fold { .. } => None,
        }
    }
}

#[derive(Default)]
pub(super) struct Backlog {
    pub downloader: Downloader<MemberId, BlobId>,
    /// Consecutive operations, of which the first follows `deriving_version` or else the chain's tip.
    operations: VecDeque<PendingOperation>,
    /// The fetched snapshot or operation that the chain is computing. The link meanwhile fetches its successors.
    pub deriving_version: Option<Version>,
}

impl Backlog {
    fn get_first_parent(&self, chain: &Chain) -> Option<Version> {
        self.deriving_version.or(chain.get_tip_version())
    }

    /// The number of leading operations that are downloaded or have a source.
    fn count_obtainable(&self) -> usize {
        let is_obtainable = |id| self.downloader.count_sources(id) > 0 || self.downloader.is_complete(id);
        self.operations.iter().take_while(|operation| operation.get_blob_id().is_none_or(is_obtainable)).count()
    }

    /// The newest version that this replica holds or can compute without another offer.
    pub fn get_frontier(&self, chain: &Chain) -> Option<Version> {
        let last_index = self.count_obtainable().checked_sub(1);
        last_index.map(|index| self.operations[index].record.version).or(self.get_first_parent(chain))
    }

    /// Whether the frontier is about to change by other means, or enough operations are waiting.
    pub fn is_saturated(&self, chain: &Chain) -> bool {
        (chain.is_deriving() && self.deriving_version.is_none())
            || self.count_obtainable() + MAX_OFFER_COUNT > MAX_OPERATION_COUNT
    }

    fn release_operation(&mut self, context: &mut Context, operation: &PendingOperation) {
        if let Some(blob_id) = operation.get_blob_id() {
            context.free_buffers(self.downloader.remove_blob(blob_id));
        }
    }

    pub fn truncate_operations(&mut self, context: &mut Context, length: usize) {
        self.operations.split_off(length).iter().for_each(|operation| self.release_operation(context, operation));
    }

    /// Returns whether there were any.
    pub fn discard_speculative_operations(&mut self, context: &mut Context) -> bool {
        let index = self.operations.iter().position(|operation| operation.is_speculative);
        index.inspect(|index| self.truncate_operations(context, *index)).is_some()
    }

    /// Appends the `offers` that continue the backlog, and records `sender` as a source of those that it has.
    pub fn add_offers(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        sender: MemberId,
        offers: Vec<(VersionRecord, OperationOffer)>,
        is_pushed: bool,
    ) {
        let (saved_position, max_byte_count) = (context.ledger.get_saved_position(), get_max_blob_byte_count(context));
        let mut frontier = self.get_frontier(chain);
        for (record, offer) in offers.into_iter().take(MAX_OFFER_COUNT) {
            let is_speculative = Some(record.version.position) > saved_position;
            let is_trusted = match is_speculative {
                true => context.ledger.is_replica(sender) && context.ledger.is_quorum_member(sender),
                false => may_offer_saved_state(context, sender),
            };
            let is_known = self.operations.iter().any(|known| known.record == record && known.offer == offer);
            let (version, follows_frontier) = (record.version, record.parent.is_some() && record.parent == frontier);
            let operation = PendingOperation { record, offer, is_speculative };
            let blob_id = operation.get_blob_id();
            if !is_known {
                let length = self.operations.partition_point(|known| Some(known.record.version) <= frontier);
                if !is_trusted || !follows_frontier || length >= MAX_OPERATION_COUNT {
                    continue;
                }
                if let OperationOffer::Update { byte_count, .. } = operation.offer
                    && byte_count > max_byte_count
                {
                    let reason = format!("an update of {byte_count} bytes exceeds {max_byte_count}");
                    return context.reject_message(sender, reason);
                }
                match check_operation(context, &operation.record, &operation.offer) {
                    Ok(_) => {}
                    // An unsaved operation may belong to a ledger entry that this node has not seen yet.
                    Err(OfferError::Position { .. }) if frontier.map(|it| it.position) >= saved_position => return,
                    Err(error) => return context.reject_message(sender, error),
                }
                self.truncate_operations(context, length);
                if let (Some(blob_id), OperationOffer::Update { byte_count, .. }) = (blob_id, &operation.offer) {
                    self.downloader.add_blob(blob_id, *byte_count);
                }
                self.operations.push_back(operation);
            }
            if follows_frontier {
                frontier = Some(version);
            }
            let Some(blob_id) = blob_id else { continue };
            self.downloader.add_source(blob_id, sender, context.now);
            if is_pushed && is_trusted {
                self.downloader.expect_blob(blob_id, sender, context.now);
            }
        }
    }

    /// Drops the operations that the chain or the ledger has made obsolete, and applies the next one if it is here.
    pub fn apply_next_operation(&mut self, context: &mut Context, chain: &mut Chain) {
        let is_invalid = |it: &PendingOperation| check_operation(context, &it.record, &it.offer).is_err();
        if let Some(index) = self.operations.iter().position(|it| it.is_speculative && is_invalid(it)) {
            self.truncate_operations(context, index);
        }
        if chain.is_deriving() {
            return;
        }
        self.deriving_version = None;
        let tip = chain.get_tip_version();
        while let Some(obsolete) = self.operations.pop_front_if(|operation| operation.record.parent != tip) {
            self.release_operation(context, &obsolete);
        }
        match self.operations.front().map(|next| check_operation(context, &next.record, &next.offer)) {
            Some(Ok(Readiness::Ready)) => {}
            Some(Ok(Readiness::AwaitsLedger)) | None => return,
            Some(Err(_)) => return self.truncate_operations(context, 0),
        }
        let is_ready =
            |operation: &mut PendingOperation| operation.get_blob_id().is_none_or(|id| self.downloader.is_complete(id));
        let Some((operation, parent)) = self.operations.pop_front_if(is_ready).zip(chain.get_tip_state()) else {
            return;
        };
        let VersionRecord {
            version,
            attempt,
            seed_commitments,
            training_loss,
            checksum,
            ignored_target_count,
            plan_revision,
            ..
        } = operation.record;
        let (position, expected_digest) = (version.position, Some(version.digest));
        let derivation = Derivation {
            position,
            attempt,
            seed_commitments,
            training_loss,
            checksum,
            ignored_target_count,
            plan_revision,
            expected_digest,
        };
        self.deriving_version = Some(version);
        match operation.offer {
            OperationOffer::Update { learning_rate_scale, root, setting_changes, .. } => {
                let shards = self.downloader.remove_blob(BlobId { version, root });
                let inputs = UpdateInputs { parent, learning_rate_scale, shards, residual: Default::default() };
                let job = DeriveJob::Update { inputs, progress: UpdateId::default() };
                chain.replay_operation(context, derivation, job, setting_changes);
            }
            OperationOffer::Fold { seeds } => chain.apply_fold(context, derivation, &seeds),
        }
    }
}
