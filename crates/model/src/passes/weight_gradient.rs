//! Sums the weight gradients of microbatches, at once or matrix by matrix when the reduction needs them.

use std::ops::Range;
use std::sync::Arc;

use shapeshift_kernels::{
    Buffer, MatrixView, MatrixViewMut, OperandSide, QuantizedMatrix, StoredValues, WriteMode, add_values,
    multiply_quantized, multiply_with_precision,
};

use super::ProductRecord;
use crate::{GradientSum, MatrixLayout, MatrixRole, StageState, StageWeights, WeightTape};

/// The rows of deferred microbatches that share one product, and thereby one pass over the sum.
const BATCH_ROW_COUNT: usize = 1024;

impl StageWeights {
    /// Adds one microbatch's weight gradients to `gradient_sum`. Panics if either is from a stage of another shape.
    pub fn accumulate_gradient(&self, mut tape: WeightTape, gradient_sum: &mut GradientSum) {
        let sums = gradient_sum.as_mut_slice();
        for (offset, block_tape) in tape.fused_blocks.drain(..).rev() {
            block_tape.accumulate_gradient(&mut sums[offset..]);
        }
        for (index, term) in self.take_quantized_terms(&mut tape) {
            add_quantized_terms(&self.get_layout().get_matrices()[index], &[term], sums);
        }
        // The most recent records are the most likely to be cached.
        for ProductRecord { input, output_gradients } in tape.products.into_iter().rev() {
            for (index, output_gradient) in output_gradients {
                let matrix = &self.get_layout().get_matrices()[index];
                self.add_product(
                    matrix,
                    matrix.order_operands(&input, &output_gradient),
                    tape.row_count,
                    matrix.get_view_mut(sums),
                );
            }
        }
        if let Some(gradient) = tape.head_gradient {
            add_values(&mut sums[self.get_layout().get_matrices()[self.get_output_index()].get_range()], &gradient);
        }
        if let Some((tokens, gradient)) = tape.embedding {
            let width = self.get_layout().get_matrices()[0].column_count;
            for (&token, row) in tokens.iter().zip(gradient.chunks_exact(width)) {
                add_values(&mut sums[token as usize * width..][..width], row);
            }
        }
    }

    /// Removes the records of the matrices that are trained in int8, and returns their terms by layout index.
    fn take_quantized_terms(&self, tape: &mut WeightTape) -> Vec<(usize, QuantizedTerm)> {
        let (matrices, row_count, mut terms) = (self.get_layout().get_matrices(), tape.row_count, Vec::new());
        let is_quantized =
            |record: &mut ProductRecord| self.is_trained_in_int8(&matrices[record.output_gradients[0].0]);
        for ProductRecord { input, output_gradients } in tape.products.extract_if(.., is_quantized) {
            let input = MatrixView::new(&input, row_count, input.len() / row_count).transpose();
            let input = Arc::new(QuantizedMatrix::new(input, OperandSide::Left, Buffer::allocate));
            for (index, gradient) in output_gradients {
                let gradient = MatrixView::new(&gradient, row_count, matrices[index].column_count);
                let gradient = QuantizedMatrix::new(gradient, OperandSide::Right, Buffer::allocate);
                terms.push((index, QuantizedTerm { input: input.clone(), gradient }));
            }
        }
        terms
    }

    pub(super) fn add_product(
        &self,
        matrix: &MatrixLayout,
        [left, right]: [&Buffer; 2],
        row_count: usize,
        sums: MatrixViewMut<f32>,
    ) {
        multiply_with_precision(
            sums,
            MatrixView::new(left, row_count, matrix.row_count).transpose(),
            MatrixView::new(right, row_count, matrix.column_count),
            WriteMode::Add,
            self.get_training_precision(),
        );
    }
}

/// One microbatch's term of one matrix's gradient, in int8.
struct QuantizedTerm {
    input: Arc<QuantizedMatrix>,
    gradient: QuantizedMatrix,
}

fn add_quantized_terms(matrix: &MatrixLayout, terms: &[QuantizedTerm], sums: &mut [f32]) {
    let operands = Vec::from_iter(terms.iter().map(|term| [&*term.input, &term.gradient]));
    multiply_quantized(matrix.get_view_mut(sums), &operands, WriteMode::Add);
}

impl MatrixLayout {
    /// Returns the operand of the weight gradient that is as wide as the matrix has rows, then the other one.
    pub fn order_operands<T>(&self, input: T, output_gradient: T) -> [T; 2] {
        if self.role == MatrixRole::Head { [output_gradient, input] } else { [input, output_gradient] }
    }
}

/// One microbatch's term of one matrix's gradient.
struct DeferredProduct {
    row_count: usize,
    operands: [Arc<StoredValues>; 2],
}

/// A gradient sum whose products can wait until their matrix is needed, so that they overlap the transfer of others.
pub struct GradientAccumulator {
    state: Arc<StageState>,
    sum: GradientSum,
    /// By layout index.
    deferred_products: Vec<(Vec<DeferredProduct>, Vec<QuantizedTerm>)>,
    remaining_byte_count: usize,
}

impl GradientAccumulator {
    /// Microbatches are deferred until their operands have taken `max_deferred_byte_count`; later ones are not.
    pub fn new(state: Arc<StageState>, max_deferred_byte_count: usize) -> Self {
        let weights = state.get_weights();
        let deferred_products = weights.get_layout().get_matrices().iter().map(|_| Default::default()).collect();
        Self { sum: GradientSum::new(weights), state, deferred_products, remaining_byte_count: max_deferred_byte_count }
    }

    /// Adds one microbatch. Panics if it is from a stage of another shape.
    pub fn add_microbatch(&mut self, mut tape: WeightTape) {
        let weights = self.state.get_weights();
        if self.remaining_byte_count > 0 {
            for (index, term) in weights.take_quantized_terms(&mut tape) {
                let input_share = term.input.get_byte_count() / Arc::strong_count(&term.input);
                self.remaining_byte_count =
                    self.remaining_byte_count.saturating_sub(input_share + term.gradient.get_byte_count());
                self.deferred_products[index].1.push(term);
            }
            let mut store_operand = |values| {
                let stored = StoredValues::new(values, weights.get_training_precision(), Buffer::allocate);
                self.remaining_byte_count = self.remaining_byte_count.saturating_sub(stored.get_byte_count());
                Arc::new(stored)
            };
            for ProductRecord { input, output_gradients } in tape.products.drain(..) {
                let input = store_operand(input);
                for (index, output_gradient) in output_gradients {
                    let matrix = &weights.get_layout().get_matrices()[index];
                    let operands = matrix.order_operands(input.clone(), store_operand(output_gradient));
                    self.deferred_products[index].0.push(DeferredProduct { row_count: tape.row_count, operands });
                }
            }
        }
        weights.accumulate_gradient(tape, &mut self.sum);
    }

    /// Returns the sum, in which the values at `value_indices` include every microbatch.
    pub fn complete_values(&mut self, value_indices: Range<usize>) -> &GradientSum {
        let weights = self.state.get_weights();
        for (matrix, (products, terms)) in weights.get_layout().get_matrices().iter().zip(&mut self.deferred_products) {
            let is_needed = matrix.offset < value_indices.end && value_indices.start < matrix.get_range().end;
            if is_needed && !terms.is_empty() {
                add_quantized_terms(matrix, &std::mem::take(terms), self.sum.as_mut_slice());
            }
            let Some(max_row_count) = products.iter().map(|product| product.row_count).max().filter(|_| is_needed)
            else {
                continue;
            };
            let batch_length = (BATCH_ROW_COUNT / max_row_count.max(1)).clamp(1, products.len());
            let widths = [matrix.row_count, matrix.column_count];
            let mut buffers = widths.map(|width| Buffer::allocate(batch_length * max_row_count * width));
            for batch in std::mem::take(products).chunks(batch_length) {
                let mut row_count = 0;
                for product in batch {
                    for ((operand, buffer), width) in product.operands.iter().zip(&mut buffers).zip(widths) {
                        operand.copy_to(&mut buffer[row_count * width..]);
                    }
                    row_count += product.row_count;
                }
                weights.add_product(
                    matrix,
                    buffers.each_ref(),
                    row_count,
                    matrix.get_view_mut(self.sum.as_mut_slice()),
                );
            }
        }
        &self.sum
    }
}
