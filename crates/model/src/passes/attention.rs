//! The CPU's attention over training sequences, with key shift, QK-norm and masks between documents.

use std::ops::Range;

use shapeshift_kernels::{
    AttentionInputs, Buffer, backpropagate_attention, backpropagate_rms_norm, compute_attention, compute_rms_norm,
};

use super::NormalizedRows;
use super::projection::Projector;
use super::shift::shift_document_rows;
use crate::ModelConfig;

impl ModelConfig {
    /// Divides whole sequences of `row_count` rows in total into the ranges that attention does not leave. Each sequence
    /// and each `document_separator` in `tokens` starts one. `tokens` may be empty if the model has no separator.
    pub fn list_documents(&self, tokens: &[u32], row_count: usize) -> Vec<Range<usize>> {
        let is_start = |row: &usize| {
            row.is_multiple_of(self.sequence_length)
                || self.document_separator.is_some_and(|token| token == tokens[*row])
        };
        let bounds = Vec::from_iter((0..row_count).filter(is_start).chain([row_count]));
        bounds.windows(2).map(|bounds| bounds[0]..bounds[1]).collect()
    }
}

/// Lists the rows and the document length of each run of equally long `documents`, which kernels process in parallel.
pub fn group_documents(documents: &[Range<usize>]) -> impl Iterator<Item = (Range<usize>, usize)> {
    let groups = documents.chunk_by(|first, second| first.len() == second.len());
    groups.map(|group| (group[0].start..group[group.len() - 1].end, group[0].len()))
}

/// The queries, keys and values that attention reads.
pub(super) struct AttentionOperands<'a> {
    config: &'a ModelConfig,
    projections: &'a [Buffer; 3],
    /// With `qk_norm`, the queries and the keys, with one row for each head of each token.
    normalized_heads: Option<[NormalizedRows; 2]>,
}

impl AttentionOperands<'_> {
    /// Returns the index range of `rows` in the queries, the keys and the values.
    fn get_value_ranges(&self, rows: &Range<usize>) -> [Range<usize>; 3] {
        let (query_width, key_value_width) = (self.config.get_query_width(), self.config.get_key_value_width());
        [query_width, key_value_width, key_value_width].map(|width| rows.start * width..rows.end * width)
    }

    /// Returns the queries, the keys and the values of `rows`.
    pub fn select_rows(&self, rows: &Range<usize>) -> [&[f32]; 3] {
        let ranges = self.get_value_ranges(rows);
        std::array::from_fn(|index| {
            let heads = self.normalized_heads.as_ref().and_then(|heads| heads.get(index));
            &heads.map_or(&self.projections[index], |heads| &heads.values)[ranges[index].clone()]
        })
    }

    /// Lists the kernels' inputs and their ranges in the queries, keys and values.
    fn list_inputs(
        &self,
        documents: &[Range<usize>],
    ) -> impl Iterator<Item = (AttentionInputs<'_>, [Range<usize>; 3])> {
        group_documents(documents).map(|(rows, sequence_length)| {
            let ([queries, keys, values], shape) = (self.select_rows(&rows), self.config.get_attention_shape());
            let inputs = AttentionInputs { shape, sequence_length, queries, keys, values };
            (inputs, self.get_value_ranges(&rows))
        })
    }
}

impl<'a> Projector<'a> {
    /// The rotary embedding keeps each head's norm, so QK-norm may follow it.
    pub(super) fn create_attention_operands(&self, projections: &'a [Buffer; 3]) -> AttentionOperands<'a> {
        let config = self.weights.get_config();
        let head_width = config.get_head_width();
        let normalize_heads = |index: usize| {
            let length = projections[index].len();
            let [mut values, mut scales] = [length, length / head_width].map(self.allocate_buffer);
            compute_rms_norm(&mut values, &mut scales, &projections[index], head_width, config.norm_epsilon);
            NormalizedRows { values, scales }
        };
        AttentionOperands { config, projections, normalized_heads: config.qk_norm.then(|| [0, 1].map(normalize_heads)) }
    }

    /// Shifts the keys in place, and returns the attention's output.
    pub(super) fn compute_attention(&self, projections: &mut [Buffer; 3], documents: &[Range<usize>]) -> Buffer {
        self.weights.shift_keys(&mut projections[1], |keys| shift_document_rows(keys, documents, false));
        let mut output = (self.allocate_buffer)(projections[0].len());
        for (inputs, [range, ..]) in self.create_attention_operands(projections).list_inputs(documents) {
            compute_attention(&mut output[range], inputs);
        }
        output
    }

    /// Returns the gradients of the arguments of [`Self::compute_attention`], from the `projections` that it left.
    pub(super) fn backpropagate_attention(
        &self,
        projections: &[Buffer; 3],
        documents: &[Range<usize>],
        output_gradient: &[f32],
    ) -> [Buffer; 3] {
        let operands = self.create_attention_operands(projections);
        let mut gradients = projections.each_ref().map(|values| (self.allocate_buffer)(values.len()));
        for (inputs, [query_range, key_range, value_range]) in operands.list_inputs(documents) {
            let [queries, keys, values] = &mut gradients;
            let outputs = [&mut queries[query_range.clone()], &mut keys[key_range], &mut values[value_range]];
            backpropagate_attention(outputs, &output_gradient[query_range], inputs);
        }
        for (gradient, heads) in gradients.iter_mut().zip(operands.normalized_heads.iter().flatten()) {
            backpropagate_rms_norm(gradient, &heads.values, &heads.scales, operands.config.get_head_width());
        }
        self.weights.shift_keys(&mut gradients[1], |gradient| shift_document_rows(gradient, documents, true));
        gradients
    }
}
