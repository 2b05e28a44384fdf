//! Products of activations with weight matrices, through packed copies that are made on first use.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use shapeshift_kernels::{
    Allocator, AttentionShape, Buffer, MatrixView, MatrixViewMut, OperandSide, PackedMatrix, Precision,
    QuantizedMatrix, RopeTable, WriteMode, has_quantized_products, multiply_packed, multiply_quantized,
};

use super::BlockIndices;
use crate::{Basis, Direction, MatrixLayout, MatrixRole, ModelConfig, Side, StageWeights, TrainingPrecision};

/// One matrix's packed copies. The last index is `is_backward`.
#[derive(Default)]
struct PackedCopies {
    /// The first index is `is_bf16`.
    floats: [[Option<Arc<PackedMatrix>>; 2]; 2],
    quantized: [Option<Arc<QuantizedMatrix>>; 2],
    /// The values of a rounded embedding.
    decoded: Option<Arc<Vec<f32>>>,
}

/// Data that the passes derive from a stage's weights and configuration.
#[derive(Default)]
pub(crate) struct PassCache {
    packed_matrices: Mutex<Vec<PackedCopies>>,
    rope_table: OnceLock<RopeTable>,
    has_identity_exit: OnceLock<bool>,
    /// Whether the version has computed a request.
    pub(super) is_served: AtomicBool,
}

impl PassCache {
    fn lock_packed_matrices(&self) -> MutexGuard<'_, Vec<PackedCopies>> {
        self.packed_matrices.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl ModelConfig {
    pub fn get_attention_shape(&self) -> AttentionShape {
        AttentionShape {
            head_count: self.head_count,
            key_value_head_count: self.get_key_value_head_count(),
            head_width: self.get_head_width(),
        }
    }
}

impl StageWeights {
    /// Frees the packed copies, which take up to twice the weights' memory. A later pass makes them again.
    /// Call it on a version that is retained after training has moved on to the next. The copies for inference stay if
    /// it has computed a request, whose next chunk would otherwise wait for them in every stage in turn.
    pub fn release_packed_matrices(&self) {
        let is_served = self.pass_cache.is_served.load(Ordering::Relaxed);
        for copies in self.pass_cache.lock_packed_matrices().iter_mut() {
            let PackedCopies { floats: [[exact_forward, _], _], decoded, .. } = std::mem::take(copies);
            if is_served {
                (copies.floats[0][0], copies.decoded) = (exact_forward, decoded);
            }
        }
    }

    /// Makes the packed copies and the RoPE table that training passes would otherwise make on first use.
    pub fn pack_training_matrices(&self) {
        self.get_rope_table();
        let projector = self.create_training_projector(0);
        let matrices = self.get_layout().get_matrices().iter().enumerate();
        let is_unused = |role| {
            matches!(role, MatrixRole::Embedding | MatrixRole::Bias | MatrixRole::Gain)
                || (role == MatrixRole::Exit && self.has_identity_exit())
        };
        for (index, matrix) in matrices.filter(|(_, matrix)| !is_unused(matrix.role)) {
            if projector.is_quantized(matrix) {
                drop([false, true].map(|is_backward| projector.get_quantized_matrix(index, is_backward)));
            } else {
                drop([false, true].map(|is_backward| projector.get_packed_matrix(index, is_backward)));
            }
        }
    }

    /// Returns the rotations for the positions of a training sequence.
    pub fn get_rope_table(&self) -> &RopeTable {
        let config = self.get_config();
        let create_table = || config.create_rope_table(0..config.sequence_length);
        self.pass_cache.rope_table.get_or_init(create_table)
    }

    pub(crate) fn get_training_precision(&self) -> Precision {
        match self.get_config().training_precision {
            TrainingPrecision::F32 => Precision::EXACT,
            TrainingPrecision::Bf16 | TrainingPrecision::Int8 => Precision::select_bf16(),
        }
    }

    /// Returns whether training multiplies `matrix` in int8. The errors of the other matrices would reach the residual
    /// stream or the logits at full size.
    pub(super) fn is_trained_in_int8(&self, matrix: &MatrixLayout) -> bool {
        use MatrixRole::{AttentionOutput, Down, Gate, Key, Query, Up, Value};
        self.get_config().training_precision == TrainingPrecision::Int8
            && matches!(matrix.role, Query | Key | Value | AttentionOutput | Gate | Up | Down)
            && has_quantized_products()
    }

    /// See [`ModelConfig::get_token_shift_count`].
    pub fn get_token_shift_count(&self) -> usize {
        self.get_config().get_token_shift_count(self.get_stage_index())
    }

    /// Returns the layout index of the head or the exit.
    pub fn get_output_index(&self) -> usize {
        let role = if self.is_last_stage() { MatrixRole::Head } else { MatrixRole::Exit };
        self.get_layout().find_matrix(role).expect("every stage has a head or an exit")
    }

    /// Returns whether the matrix at layout index 0 is a trained entry, which precedes the blocks.
    pub fn has_entry(&self) -> bool {
        self.get_layout().get_matrices()[0].role == MatrixRole::Entry
    }

    /// Returns the layout index of the entry, unless the first block applies it.
    pub fn find_entry_before_blocks(&self) -> Option<usize> {
        self.get_layout()
            .find_matrix(MatrixRole::Entry)
            .filter(|_| self.list_blocks().all(|block| block.entry.is_none()))
    }

    /// Returns whether the output of the last block needs no product with the exit, because the block applies it or
    /// because it is the identity.
    pub fn skips_exit(&self) -> bool {
        self.has_identity_exit() || self.list_blocks().any(|block| block.exit.is_some())
    }

    /// Returns whether the exit to a full-width boundary is the identity, which holds unless a full fold has changed it.
    pub(crate) fn has_identity_exit(&self) -> bool {
        *self.pass_cache.has_identity_exit.get_or_init(|| {
            let is_unit_row = |(index, row): (usize, &[f32])| {
                row[index] == 1.0 && row.iter().filter(|value| **value != 0.0).count() == 1
            };
            let config = self.get_config();
            config.boundary_width.is_none()
                && !self.is_last_stage()
                && self.read_matrix(self.get_output_index()).chunks_exact(config.width).enumerate().all(is_unit_row)
        })
    }

    /// Calls `read_rows` with the first matrix, which is the embedding at stage 0.
    pub(super) fn read_embedding(&self, read_rows: impl FnOnce(&[f32])) {
        if !self.is_rounded() {
            return read_rows(self.as_slice());
        }
        let decode_matrix = |_| self.read_matrix(0).into_owned();
        read_rows(&self.create_exact_projector(0).get_or_create_copy(0, |copies| &mut copies.decoded, decode_matrix));
    }

    /// Lists the stage's blocks in order. A block's matrices are consecutive, in the order of [`MatrixRole`].
    pub fn list_blocks(&self) -> impl DoubleEndedIterator<Item = BlockIndices> {
        let (layout, matrices) = (self.get_layout(), self.get_layout().get_matrices());
        (0..matrices.len()).filter(|&index| matrices[index].role == MatrixRole::Query).map(|query| {
            let [query, key, value, attention_output, gate, up, down] = std::array::from_fn(|offset| query + offset);
            let entry = layout.find_matrix(MatrixRole::Entry).filter(|_| matrices[query].row_basis != Basis::Residual);
            let exit = layout.find_matrix(MatrixRole::Exit).filter(|_| matrices[down].column_basis != Basis::Residual);
            let find_vector = |role| {
                matrices
                    .iter()
                    .position(|matrix| (matrix.role, matrix.block_index) == (role, matrices[query].block_index))
            };
            let [query_bias, query_gain] = [MatrixRole::Bias, MatrixRole::Gain].map(find_vector);
            BlockIndices { query, key, value, attention_output, gate, up, down, entry, exit, query_bias, query_gain }
        })
    }
}

/// Multiplies a fixed number of rows with a stage's matrices, in one precision.
#[derive(Clone, Copy)]
pub(super) struct Projector<'a> {
    pub weights: &'a StageWeights,
    pub row_count: usize,
    pub precision: Precision,
    pub is_training: bool,
    pub allocate_buffer: Allocator,
}

impl StageWeights {
    pub(super) fn create_training_projector(&self, row_count: usize) -> Projector<'_> {
        let (precision, allocate_buffer) = (self.get_training_precision(), self.get_step_allocator());
        Projector { weights: self, row_count, precision, is_training: true, allocate_buffer }
    }

    pub(super) fn create_exact_projector(&self, row_count: usize) -> Projector<'_> {
        Projector {
            weights: self,
            row_count,
            precision: Precision::EXACT,
            is_training: false,
            allocate_buffer: Buffer::allocate,
        }
    }
}

impl Projector<'_> {
    /// Returns the input and the output width of the layer at `index`, or the reverse if `is_backward`.
    fn get_widths(&self, index: usize, is_backward: bool) -> [usize; 2] {
        let MatrixLayout { role, row_count, column_count, .. } = self.weights.get_layout().get_matrices()[index];
        if is_backward == (role == MatrixRole::Head) { [row_count, column_count] } else { [column_count, row_count] }
    }

    /// Calls `pack` with the matrix at `index` as it maps a layer's input to its output, or the transpose if `is_backward`.
    fn pack_matrix<T>(&self, index: usize, is_backward: bool, pack: impl FnOnce(MatrixView<f32>) -> T) -> T {
        let (matrix, values) = (&self.weights.get_layout().get_matrices()[index], self.weights.read_matrix(index));
        let view = MatrixView::new(&values, matrix.row_count, matrix.column_count);
        pack(if is_backward == (matrix.role == MatrixRole::Head) { view } else { view.transpose() })
    }

    fn is_quantized(&self, matrix: &MatrixLayout) -> bool {
        self.is_training && self.weights.is_trained_in_int8(matrix)
    }

    /// Returns the copy of the matrix at `index` that `select_slot` chooses, after making it if there is none.
    fn get_or_create_copy<T>(
        &self,
        index: usize,
        select_slot: impl Fn(&mut PackedCopies) -> &mut Option<Arc<T>>,
        create_copy: impl FnOnce(Allocator) -> T,
    ) -> Arc<T> {
        let cache = &self.weights.pass_cache;
        let cached = cache.lock_packed_matrices().get_mut(index).and_then(|copies| select_slot(copies).clone());
        cached.unwrap_or_else(|| {
            // Packing may run other rayon tasks on this thread, so it must not hold the lock. A race packs twice.
            let packed = Arc::new(create_copy(self.weights.get_step_allocator()));
            let mut packed_matrices = cache.lock_packed_matrices();
            packed_matrices.resize_with(self.weights.get_layout().get_matrices().len(), PackedCopies::default);
            select_slot(&mut packed_matrices[index]).get_or_insert(packed).clone()
        })
    }

    pub fn get_packed_matrix(&self, index: usize, is_backward: bool) -> Arc<PackedMatrix> {
        self.get_or_create_copy(
            index,
            |copies| &mut copies.floats[usize::from(self.precision.is_bf16())][usize::from(is_backward)],
            |allocator| {
                self.pack_matrix(index, is_backward, |view| {
                    PackedMatrix::with_allocator(view, self.precision, allocator)
                })
            },
        )
    }

    fn get_quantized_matrix(&self, index: usize, is_backward: bool) -> Arc<QuantizedMatrix> {
        self.get_or_create_copy(
            index,
            |copies| &mut copies.quantized[usize::from(is_backward)],
            |allocator| {
                self.pack_matrix(index, is_backward, |view| QuantizedMatrix::new(view, OperandSide::Right, allocator))
            },
        )
    }

    /// Returns the sum of the products of each input with the matrix at its index. All must have one output width.
    fn sum_products(&self, terms: &[(usize, &[f32])], is_backward: bool) -> Buffer {
        let [_, output_width] = self.get_widths(terms[0].0, is_backward);
        let mut output = (self.allocate_buffer)(self.row_count * output_width);
        let mut mode = WriteMode::Overwrite;
        for &(index, input) in terms {
            let output = MatrixViewMut::new(&mut output, self.row_count, output_width);
            let input = MatrixView::new(input, self.row_count, self.get_widths(index, is_backward)[0]);
            if self.is_quantized(&self.weights.get_layout().get_matrices()[index]) {
                let input = QuantizedMatrix::new(input, OperandSide::Left, Buffer::allocate);
                multiply_quantized(output, &[[&input, &self.get_quantized_matrix(index, is_backward)]], mode);
            } else {
                multiply_packed(output, input, &self.get_packed_matrix(index, is_backward), mode);
            }
            mode = WriteMode::Add;
        }
        output
    }

    /// Returns the width of `rows`, or 1 if there are none.
    pub fn get_row_width(&self, rows: &[f32]) -> usize {
        rows.len().checked_div(self.row_count).unwrap_or(1)
    }

    pub fn copy_values(&self, values: &[f32]) -> Buffer {
        let mut copy = (self.allocate_buffer)(values.len());
        copy.copy_from_slice(values);
        copy
    }

    /// Converts `rows` between the interior's basis and that of the boundary at `side`, unless the two are the same.
    pub fn change_basis(&self, side: Side, direction: Direction, rows: &[f32]) -> Option<Buffer> {
        let blocks = self.weights.get_bases()?.get_blocks(side);
        let (row_count, width) = (self.row_count, blocks.last()?.channels.end);
        let mut output = (self.allocate_buffer)(rows.len());
        for block in blocks {
            let channels = block.channels.clone();
            multiply_packed(
                MatrixViewMut::with_stride(&mut output[channels.start..], row_count, channels.len(), width),
                MatrixView::new(rows, row_count, width).select_columns(channels),
                block.get_packed_matrix(self.precision, direction),
                WriteMode::Overwrite,
            );
        }
        Some(output)
    }

    /// Like [`Self::change_basis`], but copies `rows` if the bases are the same.
    pub fn copy_to_basis(&self, side: Side, direction: Direction, rows: &[f32]) -> Buffer {
        self.change_basis(side, direction, rows).unwrap_or_else(|| self.copy_values(rows))
    }

    /// Applies the matrix at `index` to `input`.
    pub fn project_rows(&self, index: usize, input: &[f32]) -> Buffer {
        self.sum_products(&[(index, input)], false)
    }

    /// Returns the gradient of an input that the matrices at the given indices share, from their outputs' gradients.
    pub fn backpropagate_rows(&self, output_gradients: &[(usize, &[f32])]) -> Buffer {
        self.sum_products(output_gradients, true)
    }
}

#[cfg(test)]
mod tests {
    use crate::{InferenceRequest, KeyValueCache, ModelConfig, Seed, StageInput, StageState};

    #[test]
    fn only_a_served_version_keeps_its_copies_for_inference() {
        let config = ModelConfig { stage_count: 1, ..ModelConfig::default() };
        let state = StageState::initialize(&config, 0, &Seed::from_bytes([1; 32]));
        let weights = state.get_weights();
        let count_copies = || {
            let matrices = weights.pass_cache.lock_packed_matrices();
            matrices.iter().flat_map(|copies| copies.floats.iter().flatten().flatten()).count()
        };
        weights.pack_training_matrices();
        weights.release_packed_matrices();
        assert_eq!(count_copies(), 0);

        let (cache, input) = (&mut KeyValueCache::new(weights), StageInput::Tokens(&[0]));
        weights.infer(&mut [InferenceRequest { cache, input, parents: None, first_output_row: 0 }]).unwrap();
        let inference_count = count_copies();
        weights.pack_training_matrices();
        weights.release_packed_matrices();
        assert!(inference_count > 0 && count_copies() == inference_count);
    }
}
