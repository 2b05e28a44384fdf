//! What a replica remembers of a step, so that it can prove its own results and recompute those of others.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use shapeshift_model::compute::{MicrobatchInputs, PassInput, StateId};

use super::corpus::{Datasets, MicrobatchTokens};
use super::pass_weights::{PassWeights, StepWeights};
use super::routes::Routes;
use crate::config::RunConfig;
use crate::context::Context;
use crate::identity::compute_digest;
use crate::ledger::{Ledger, MemberId};
use crate::message::{ResultId, ResultItem, StepTag, TensorKind};
use crate::version::{Digest, Version};

/// Results by their sender.
pub(super) type Payloads = BTreeMap<(MemberId, ResultItem), Bytes>;

/// One revision of a step's reduction.
#[derive(Clone, Default)]
pub(super) struct ReductionRecord {
    pub revision: u64,
    /// The owner and the blocks of each shard.
    pub shards: Vec<(MemberId, Range<usize>)>,
    pub microbatch_owners: Vec<MemberId>,
    /// `ChecksumTrace::terms` and `ChecksumTrace::sum`.
    pub term_checksums: BTreeMap<MemberId, u32>,
    pub sum_checksum: Option<(MemberId, u32)>,
    /// This node's contributions, and its sums with their terms.
    pub payloads: Payloads,
}

impl ReductionRecord {
    pub fn new(revision: u64, shards: Vec<(MemberId, Range<usize>)>, microbatch_owners: Vec<MemberId>) -> Self {
        Self { revision, shards, microbatch_owners, ..Self::default() }
    }

    pub fn find_shard(&self, item: ResultItem) -> Option<&(MemberId, Range<usize>)> {
        let (ResultItem::Contribution { revision, shard_index } | ResultItem::Sum { revision, shard_index }) = item
        else {
            return None;
        };
        self.shards.get(shard_index).filter(|_| revision == self.revision)
    }

    /// The microbatches in the contribution of `member_id`.
    pub fn list_microbatches(&self, member_id: MemberId) -> Vec<u32> {
        (0..).zip(&self.microbatch_owners).filter(|(_, owner)| **owner == member_id).map(|(index, _)| index).collect()
    }

    pub fn add_contribution(&mut self, contributor: MemberId, shard_index: usize, bytes: Bytes) {
        self.payloads.insert((contributor, ResultItem::Contribution { revision: self.revision, shard_index }), bytes);
    }

    pub fn add_sum(&mut self, owner: MemberId, shard_index: usize, bytes: Bytes) {
        self.payloads.insert((owner, ResultItem::Sum { revision: self.revision, shard_index }), bytes);
    }
}

/// A snapshot of one step. Every result of this node in it was computed from the weights and the inputs in it.
pub(super) struct StepRecord {
    pub tag: StepTag,
    pub weights: StepWeights,
    pub parent: Option<(Version, StateId)>,
    /// The result of [`compute_settings_digest`] when the step was opened.
    pub settings_digest: Digest,
    pub datasets: Option<Datasets>,
    /// At stage 0, those of this node's microbatches.
    pub tokens: BTreeMap<u32, MicrobatchTokens>,
    pub routes: Routes,
    pub tensors: Payloads,
    pub reduction: ReductionRecord,
}

/// The changeable settings that determine the format of results. Whole sections would differ between builds.
fn list_format_settings(RunConfig { model, codec, .. }: &RunConfig) -> impl serde::Serialize {
    let rows = (model.sequence_length, codec.activation_bits, codec.gradient_bits, codec.row_coding);
    (rows, codec.reduction_bits, codec.whitening_threshold, codec.whitening_step)
}

/// Covers everything in `ledger` that the results of `step` depend on, apart from weights and plans.
pub(super) fn compute_settings_digest(ledger: &Ledger, step: u64) -> Digest {
    let config = ledger.get_config();
    let batch = (config.training.batch_tokens, config.training.microbatch_sequences, ledger.locate_batch(step));
    Digest(compute_digest("shapeshift step settings v2", &(list_format_settings(config), batch)))
}

impl StepRecord {
    pub fn get_payload(&self, sender: MemberId, item: ResultItem) -> Option<&Bytes> {
        self.tensors.get(&(sender, item)).or_else(|| self.reduction.payloads.get(&(sender, item)))
    }

    pub fn identify_result(&self, item: ResultItem, bytes: &[u8]) -> ResultId {
        ResultId { tag: self.tag, item, digest: Digest::from_content(bytes) }
    }

    /// Returns the bytes of `result` if this node has produced them for `recipient`, or within a shard that it checks.
    pub fn find_own_result(&self, context: &Context, result: ResultId, recipient: MemberId) -> Option<&Bytes> {
        let is_recipient = match result.item {
            ResultItem::Tensor { kind, microbatch_index } => {
                self.routes.get_destination(context, kind, microbatch_index)? == recipient
            }
            _ => match self.reduction.find_shard(result.item)?.0 {
                owner if owner == recipient => true,
                owner => owner == context.member_id && context.ledger.may_check_work(recipient, owner),
            },
        };
        let bytes = self.get_payload(context.member_id, result.item);
        bytes.filter(|bytes| is_recipient && self.identify_result(result.item, bytes) == result)
    }

    /// Returns a digest on which two replicas agree only if `item` is the same function of its inputs for both.
    pub fn compute_function_digest(&self, ledger: &Ledger, item: ResultItem) -> Option<Digest> {
        if compute_settings_digest(ledger, self.tag.position.step) != self.settings_digest {
            return None;
        }
        let manifest = match item {
            ResultItem::Tensor { .. } => None,
            _ => Some((self.parent.as_ref()?.0, self.reduction.find_shard(item)?, &self.reduction.microbatch_owners)),
        };
        let inputs = (self.settings_digest, self.find_item_weights(item)?.digest, manifest);
        Some(Digest(compute_digest("shapeshift step function v1", &inputs)))
    }

    /// Returns the weights that determine `item`, together with the parent if it is a part of the reduction.
    pub fn find_item_weights(&self, item: ResultItem) -> Option<&PassWeights> {
        match item {
            ResultItem::Tensor { microbatch_index, .. } => self.weights.find_weights(microbatch_index),
            _ => self.weights.find_first().filter(|_| self.parent.is_some()),
        }
    }

    /// Returns the microbatch that a checker of `item` recomputes. A sum has none.
    pub fn find_microbatch(&self, producer: MemberId, item: ResultItem, term_index: Option<usize>) -> Option<u32> {
        match item {
            ResultItem::Tensor { microbatch_index, .. } => Some(microbatch_index),
            ResultItem::Contribution { .. } => self.reduction.list_microbatches(producer).get(term_index?).copied(),
            ResultItem::Sum { .. } => None,
        }
    }

    /// Lists the results that a checker of `item` needs, with their senders.
    pub fn list_inputs(
        &self,
        context: &Context,
        item: ResultItem,
        microbatch_index: Option<u32>,
    ) -> Option<Vec<(MemberId, ResultItem)>> {
        let stage_count = context.ledger.get_stage_count();
        let kinds = match item {
            ResultItem::Sum { revision, shard_index } => {
                let item = ResultItem::Contribution { revision, shard_index };
                let contributions = self.reduction.microbatch_owners.iter().map(|owner| (*owner, item));
                return Some(BTreeMap::from_iter(contributions).into_iter().collect());
            }
            ResultItem::Tensor { kind, .. }
                if kind.get_destination_stage(context.stage_index, stage_count).is_none() =>
            {
                return None;
            }
            ResultItem::Tensor { kind: TensorKind::Activation | TensorKind::Targets, .. } => &[TensorKind::Activation],
            _ => &TensorKind::ALL[..],
        };
        let microbatch_index =
            microbatch_index.filter(|index| *index < context.ledger.get_config().get_microbatch_count())?;
        let kinds = kinds.iter().filter(|kind| kind.get_source_stage(context.stage_index, stage_count).is_some());
        let find_input = |&kind| {
            Some((
                self.routes.get_source(context, kind, microbatch_index)?,
                ResultItem::Tensor { kind, microbatch_index },
            ))
        };
        kinds.map(find_input).collect()
    }

    /// `inputs` are in the order of [`Self::list_inputs`]. Only stage 0 needs `tokens`.
    pub fn create_microbatch(
        &self,
        context: &Context,
        index: u32,
        inputs: &[Bytes],
        tokens: Option<&MicrobatchTokens>,
    ) -> Option<MicrobatchInputs> {
        let (mut inputs, step) = (inputs.iter().cloned(), self.tag.position.step);
        let input = match context.stage_index {
            0 => tokens?.create_input(),
            _ => PassInput::Activation(inputs.next()?),
        };
        let sequences = context.ledger.get_config().get_microbatch_sequences(step, index);
        Some(MicrobatchInputs { sequences, input, backward_input: inputs.next().unwrap_or_default() })
    }
}
