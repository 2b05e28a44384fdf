//! Training attention in f32, as products with each head's matrix of scores. One invocation holds a whole f32 tile, so
//! the fused kernels would need thousands of registers (`journal/gpu-backend.md`).

use std::ops::Range;

use shapeshift_model::ModelConfig;

use super::OutputMode;
use crate::ElementType::F32;
use crate::context::{Arguments, Context};
use crate::shaders::ATTENTION_WEIGHTS;
use crate::tensor::{Tensor, list_chunks};

/// The scores that exist at a time.
const MAX_SCORE_COUNT: usize = 16 << 20;

/// Calls `visit` for each chunk of each head's queries, with its parts of `query_tensors` and the parts of
/// `key_tensors` that it sees.
fn visit_chunks<const QUERY_COUNT: usize, const KEY_COUNT: usize>(
    config: &ModelConfig,
    documents: &[Range<usize>],
    query_tensors: [&Tensor; QUERY_COUNT],
    key_tensors: [&Tensor; KEY_COUNT],
    visit: impl Fn([Tensor; QUERY_COUNT], [Tensor; KEY_COUNT]),
) {
    let shape = config.get_attention_shape();
    let select_head =
        |tensor: &Tensor, index| tensor.select_columns(index * shape.head_width..(index + 1) * shape.head_width);
    for (start, length) in documents.iter().map(|document| (document.start, document.len())) {
        for rows in list_chunks(length, (MAX_SCORE_COUNT / length).max(1)) {
            for head_index in 0..shape.head_count {
                let (key_index, end) = (head_index / shape.get_group_size(), start + rows.end);
                visit(
                    query_tensors.map(|tensor| select_head(tensor, head_index).select_rows(start + rows.start..end)),
                    key_tensors.map(|tensor| select_head(tensor, key_index).select_rows(start..end)),
                );
            }
        }
    }
}

impl Context {
    /// See `attention_weights.comp`.
    fn compute_probabilities(
        &self,
        config: &ModelConfig,
        [queries, keys]: [&Tensor; 2],
        gradients: Option<&Tensor>,
    ) -> Tensor {
        let scores = self.compute_product(queries, &keys.transpose(), F32);
        let float = config.get_attention_shape().get_score_scale();
        let arguments = Arguments { tensors: &[Some(&scores), gradients], integers: &scores.get_shape(), float };
        self.launch_rows(&ATTENTION_WEIGHTS, F32, scores.row_count, arguments);
        scores
    }

    pub(super) fn compute_unfused_attention(
        &self,
        config: &ModelConfig,
        documents: &[Range<usize>],
        [queries, keys, values]: [&Tensor; 3],
        output: &Tensor,
    ) {
        visit_chunks(config, documents, [queries, output], [keys, values], |[queries, output], [keys, values]| {
            let probabilities = self.compute_probabilities(config, [&queries, &keys], None);
            self.multiply_tensors(&output, &probabilities, &values, OutputMode::Overwrite);
        });
    }

    pub(super) fn backpropagate_unfused_attention(
        &self,
        config: &ModelConfig,
        documents: &[Range<usize>],
        projections @ [queries, keys, values]: [&Tensor; 3],
        output_gradient: &Tensor,
    ) -> [Tensor; 3] {
        let gradients = projections.map(|tensor| self.allocate_zeros(tensor.get_shape()));
        visit_chunks(
            config,
            documents,
            [queries, output_gradient, &gradients[0]],
            [keys, values, &gradients[1], &gradients[2]],
            |[queries, output_gradient, query_gradient], [keys, values, key_gradient, value_gradient]| {
                let score_gradient = self.compute_product(&output_gradient, &values.transpose(), F32);
                let probabilities = self.compute_probabilities(config, [&queries, &keys], Some(&score_gradient));
                let mode = OutputMode::Add { factor: 1.0 };
                self.multiply_tensors(&query_gradient, &score_gradient, &keys, mode);
                self.multiply_tensors(&key_gradient, &score_gradient.transpose(), &queries, mode);
                self.multiply_tensors(&value_gradient, &probabilities.transpose(), &output_gradient, mode);
            },
        );
        gradients
    }
}
