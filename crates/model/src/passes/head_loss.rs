//! The head and the loss. Many logits are computed in chunks of rows, so that they never exist all at once.

use std::ops::Range;

use shapeshift_kernels::{Buffer, MatrixViewMut};

use super::{BlockKernels, ProductRecord};
use crate::{ModelConfig, StageWeights};

/// Smaller chunks would save too little memory to matter.
const MIN_CHUNK_LOGIT_COUNT: usize = 1 << 23;

/// What a weight tape keeps for the head's gradient.
pub(super) enum HeadTerm {
    Operands(ProductRecord),
    /// The gradient itself, which is smaller than the logits' gradients of a chunked microbatch.
    Gradient(Buffer),
}

impl ModelConfig {
    fn get_head_input_width(&self) -> usize {
        self.embedding_width.unwrap_or(self.width)
    }

    /// Returns how many of a microbatch's `row_count` rows have logits at a time. Each chunk makes a pass over the
    /// head's gradient, so the chunks grow with the head's width.
    fn get_loss_chunk_length(&self, row_count: usize) -> usize {
        let width = self.get_head_input_width();
        let chunk_length = (MIN_CHUNK_LOGIT_COUNT / self.vocabulary_size).max(width.div_ceil(4));
        if row_count > chunk_length + width { chunk_length } else { row_count }
    }

    /// Bounds the logits and the head's gradient that the CPU holds for a microbatch of `row_count` rows.
    pub(crate) fn count_host_loss_values(&self, row_count: usize) -> usize {
        self.vocabulary_size * row_count.min(self.get_loss_chunk_length(row_count) + self.get_head_input_width())
    }
}

impl StageWeights {
    /// Returns the loss and the gradient of `residual`, which has `row_count` rows. `differentiate_loss` gets the
    /// indices and the logits of some rows, returns their loss, and replaces the logits by its gradient.
    pub(super) fn backpropagate_head(
        &self,
        residual: &Buffer,
        row_count: usize,
        differentiate_loss: impl Fn(Range<usize>, &mut [f32]) -> f64,
    ) -> (f64, Buffer, HeadTerm) {
        let index = self.get_output_index();
        let backpropagate_rows = |rows: Range<usize>, residual: &Buffer| {
            let projector = self.create_training_projector(rows.len());
            let input = projector.normalize_rows(residual);
            let mut logits = projector.project_rows(index, &input.values);
            let loss = differentiate_loss(rows, &mut logits);
            let record = ProductRecord::new(index, input.values, logits);
            (loss, projector.backpropagate_normalized(&record, &input.scales, None), record)
        };
        let chunk_length = self.get_config().get_loss_chunk_length(row_count);
        if chunk_length == row_count {
            let (loss, gradient, record) = backpropagate_rows(0..row_count, residual);
            return (loss, gradient, HeadTerm::Operands(record));
        }
        let head = &self.get_layout().get_matrices()[index];
        let (width, mut head_gradient) =
            (head.column_count, Buffer::allocate_zeroed_in_parallel(head.get_range().len()));
        let (mut loss, mut gradient) = (0.0, Buffer::allocate(residual.len()));
        for start in (0..row_count).step_by(chunk_length) {
            let rows = start..row_count.min(start + chunk_length);
            let indices = rows.start * width..rows.end * width;
            let (chunk_loss, chunk_gradient, record) =
                backpropagate_rows(rows.clone(), &Buffer::copy_from(&residual[indices.clone()]));
            loss += chunk_loss;
            gradient[indices].copy_from_slice(&chunk_gradient);
            let sums = MatrixViewMut::new(&mut head_gradient, head.row_count, width);
            self.add_product(head, [&record.output_gradients[0].1, &record.input], rows.len(), sums);
        }
        (loss, gradient, HeadTerm::Gradient(head_gradient))
    }
}
