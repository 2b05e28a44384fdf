//! Attention over whole sequences, and its gradient. The backward pass recomputes the probabilities.

use super::{AttentionShape, HeadContext, attend_head, list_query_blocks};
use crate::dispatch::run_tasks;
use crate::gemm::{RightOperand, multiply_operands};
use crate::rows::reduce_products;
use crate::vector::{Vector, dispatch_vector, for_each_vector};
use crate::{Buffer, MatrixView, MatrixViewMut, PackedMatrix, Precision, WriteMode};

/// The rotated queries and keys and the values of whole sequences, one row per token.
#[derive(Clone, Copy)]
pub struct AttentionInputs<'a> {
    pub shape: AttentionShape,
    pub sequence_length: usize,
    pub queries: &'a [f32],
    pub keys: &'a [f32],
    pub values: &'a [f32],
}

impl AttentionInputs<'_> {
    fn get_row_count(&self) -> usize {
        self.queries.len() / self.shape.get_query_width()
    }

    fn get_work(&self) -> usize {
        2 * self.queries.len() * self.sequence_length
    }

    /// Splits a token-major buffer into one block per task: per sequence, and per key and value head.
    fn split_into_tasks<'a>(&self, buffer: &'a mut [f32], row_width: usize) -> Vec<MatrixViewMut<'a, f32>> {
        MatrixViewMut::new(buffer, self.get_row_count(), row_width)
            .split_into_blocks(self.sequence_length, row_width / self.shape.key_value_head_count)
    }

    /// Returns the block of a token-major buffer that [`Self::split_into_tasks`] lists at `task_index`.
    fn select_task<'a>(&self, buffer: &'a [f32], row_width: usize, task_index: usize) -> MatrixView<'a, f32> {
        let group_count = self.shape.key_value_head_count;
        let (first_row, group) = (task_index / group_count * self.sequence_length, task_index % group_count);
        let group_width = row_width / group_count;
        MatrixView::new(buffer, self.get_row_count(), row_width)
            .select_rows(first_row..first_row + self.sequence_length)
            .select_columns(group * group_width..(group + 1) * group_width)
    }

    /// Returns a task's queries, keys and values.
    fn select_operands(&self, task_index: usize) -> [MatrixView<'_, f32>; 3] {
        let (query_width, key_value_width) = (self.shape.get_query_width(), self.shape.get_key_value_width());
        [(self.queries, query_width), (self.keys, key_value_width), (self.values, key_value_width)]
            .map(|(buffer, row_width)| self.select_task(buffer, row_width, task_index))
    }

    fn create_context<'a>(&self, keys: &'a PackedMatrix, values: RightOperand<'a, f32>) -> HeadContext<'a> {
        let scale = self.shape.get_score_scale();
        HeadContext { keys: keys.get_view(), values, position_count: self.sequence_length, scale, tree: None }
    }
}

fn pack_exactly(matrix: MatrixView<f32>) -> PackedMatrix {
    PackedMatrix::new(matrix, Precision::EXACT)
}

/// Computes causal attention. `output` has the shape of the queries. Panics if the lengths disagree.
pub fn compute_attention(output: &mut [f32], inputs: AttentionInputs) {
    let shape = inputs.shape;
    let tasks = inputs.split_into_tasks(output, shape.get_query_width()).into_iter().enumerate().collect();
    run_tasks(tasks, inputs.get_work(), |(task_index, mut output): (usize, MatrixViewMut<f32>)| {
        let [queries, keys, values] = inputs.select_operands(task_index);
        let (keys, values) = (pack_exactly(keys.transpose()), pack_exactly(values));
        let context = inputs.create_context(&keys, RightOperand::Packed(values.get_view()));
        for columns in (0..shape.get_group_size()).map(|head| shape.get_head_columns(head)) {
            let output = output.select_block(0..inputs.sequence_length, columns.clone());
            attend_head(output, queries.select_columns(columns), context);
        }
    });
}

/// Writes the gradients of the queries, keys and values, in that order, given the gradient at the output of
/// [`compute_attention`]. Panics if the lengths disagree.
pub fn backpropagate_attention(gradients: [&mut [f32]; 3], output_gradient: &[f32], inputs: AttentionInputs) {
    let (query_width, key_value_width) = (inputs.shape.get_query_width(), inputs.shape.get_key_value_width());
    let [query_gradient, key_gradient, value_gradient] = gradients;
    let tasks = (inputs.split_into_tasks(query_gradient, query_width).into_iter())
        .zip(inputs.split_into_tasks(key_gradient, key_value_width))
        .zip(inputs.split_into_tasks(value_gradient, key_value_width))
        .map(|((queries, keys), values)| [queries, keys, values])
        .enumerate()
        .collect();
    run_tasks(tasks, inputs.get_work(), |(task_index, gradients)| {
        backpropagate_group(
            gradients,
            inputs.select_task(output_gradient, query_width, task_index),
            &inputs,
            task_index,
        );
    });
}

/// Backpropagates through one sequence's key and value head, and the query heads that share it.
fn backpropagate_group(
    [mut query_gradient, mut key_gradient, mut value_gradient]: [MatrixViewMut<f32>; 3],
    output_gradient: MatrixView<f32>,
    inputs: &AttentionInputs,
    task_index: usize,
) {
    let (shape, length) = (inputs.shape, inputs.sequence_length);
    let [queries, keys, values] = inputs.select_operands(task_index);
    let [transposed_keys, transposed_values, packed_keys] =
        [keys.transpose(), values.transpose(), keys].map(pack_exactly);
    let context = inputs.create_context(&transposed_keys, RightOperand::View(values));
    // Dense sums avoid the cache-set conflicts of the outputs' row stride.
    let [mut key_sums, mut value_sums] = [(); 2].map(|()| Buffer::allocate_zeroed(length * shape.head_width));
    for columns in (0..shape.get_group_size()).map(|head| shape.get_head_columns(head)) {
        for rows in list_query_blocks(length) {
            let [queries, output_gradient] = [queries, output_gradient]
                .map(|matrix| matrix.select_rows(rows.clone()).select_columns(columns.clone()));
            let (probabilities, row_stride) = context.compute_probabilities(queries, rows.clone(), 0);
            let mut score_gradient = Buffer::allocate(probabilities.len());
            multiply_operands(
                MatrixViewMut::new(&mut score_gradient, rows.len(), row_stride),
                output_gradient,
                RightOperand::Packed(transposed_values.get_view().select_padded_columns(row_stride)),
                WriteMode::Overwrite,
            );
            backpropagate_softmax(&mut score_gradient, &probabilities, row_stride, context.scale);
            let [probabilities, score_gradient] = [&probabilities, &score_gradient]
                .map(|buffer| MatrixView::with_stride(buffer, rows.len(), rows.end, row_stride));
            let visible_keys = RightOperand::Packed(packed_keys.get_view()).select_leading_rows(rows.end);
            let block_gradient = query_gradient.select_block(rows.clone(), columns.clone());
            multiply_operands(block_gradient, score_gradient, visible_keys, WriteMode::Overwrite);
            for (sums, left, right) in
                [(&mut key_sums, score_gradient, queries), (&mut value_sums, probabilities, output_gradient)]
            {
                let sums = MatrixViewMut::new(sums, rows.end, shape.head_width);
                multiply_operands(sums, left.transpose(), RightOperand::View(right), WriteMode::Add);
            }
        }
    }
    for (gradient, sums) in [(&mut key_gradient, key_sums), (&mut value_gradient, value_sums)] {
        for (row, row_sums) in sums.chunks_exact(shape.head_width).enumerate() {
            gradient.get_row_mut(row).copy_from_slice(row_sums);
        }
    }
}

/// Replaces the gradient of each row of `probabilities` with the gradient of its unscaled scores.
fn backpropagate_softmax(gradient: &mut [f32], probabilities: &[f32], row_width: usize, scale: f32) {
    dispatch_vector!(V => {
        for (gradient, probabilities) in gradient.chunks_exact_mut(row_width).zip(probabilities.chunks_exact(row_width)) {
            let mean = reduce_products::<V>(gradient, probabilities);
            for_each_vector!(lanes in row_width => {
                let weight = V::load(&probabilities[lanes()]) * V::splat(scale);
                ((V::load(&gradient[lanes()]) - mean) * weight).store(&mut gradient[lanes()]);
            });
        }
    });
}
