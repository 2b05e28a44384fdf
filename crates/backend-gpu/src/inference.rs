//! Inference on the device, with the bits of [`shapeshift_model::StageWeights::infer`].

use shapeshift_model::shift::append_preceding_rows;
use shapeshift_model::{
    BlockCache, BlockKernels, Buffer, InferenceRequest, KeyValueCache, ModelError, StageInput, shift_request_rows,
};

use crate::ElementType::F32;
use crate::context::Context;
use crate::stage::{Rows, Stage, StageRows, upload_rope_table};
use crate::tensor::Tensor;

pub type DeviceCache = KeyValueCache<DeviceBlockCache>;

/// One block's keys and values for one request.
#[derive(Default)]
pub struct DeviceBlockCache {
    /// One row for each position of the capacity. The keys are stored transposed.
    tensors: Option<[Tensor; 2]>,
    /// The source and destination positions of the copies that [`BlockCache::retain_positions`] has left to do.
    pending_moves: Vec<[usize; 2]>,
}

impl BlockCache for DeviceBlockCache {
    fn retain_positions(&mut self, prefix_length: usize, rows: &[u32]) {
        let moves = rows.iter().enumerate().map(|(depth, row)| [prefix_length + *row as usize, prefix_length + depth]);
        self.pending_moves.extend(moves.filter(|[source, destination]| source != destination));
    }
}

impl DeviceBlockCache {
    pub fn is_lost(&self) -> bool {
        self.tensors.iter().flatten().any(|tensor| tensor.allocation.is_lost())
    }

    /// Stores new keys and values after the first `prefix_length` positions, and returns those of all positions.
    fn append_rows(&mut self, context: &Context, prefix_length: usize, new_rows: [Tensor; 2]) -> [Tensor; 2] {
        let (end, width) = (prefix_length + new_rows[0].row_count, new_rows[0].column_count);
        for positions in self.pending_moves.drain(..) {
            for tensor in self.tensors.iter().flatten() {
                let [source, destination] = positions.map(|position| tensor.select_rows(position..position + 1));
                context.copy_tensor(&destination, &source);
            }
        }
        let outgrown_tensors = self.tensors.take_if(|tensors| tensors[0].row_count < end);
        let tensors = self.tensors.get_or_insert_with(|| {
            let capacity = (end + end / 8).next_multiple_of(32);
            [
                context.allocate_tensor(F32, [width, capacity]).transpose(),
                context.allocate_tensor(F32, [capacity, width]),
            ]
        });
        for (tensor, outgrown) in tensors.iter().zip(outgrown_tensors.iter().flatten()) {
            context.copy_tensor(&tensor.select_rows(0..prefix_length), &outgrown.select_rows(0..prefix_length));
        }
        for (tensor, rows) in tensors.iter().zip(&new_rows) {
            context.copy_tensor(&tensor.select_rows(prefix_length..end), rows);
        }
        tensors.each_ref().map(|tensor| tensor.select_rows(0..end))
    }
}

impl Stage<'_> {
    /// The operand type must be f32, and `requests` must not be empty.
    pub fn run_inference(&self, requests: &mut [InferenceRequest<DeviceCache>]) -> Result<Vec<Vec<f32>>, ModelError> {
        let (config, positions) = (self.weights.get_config(), self.weights.start_requests(requests)?);
        let row_count = positions.len();
        let rope_table = config.create_rope_table(positions);
        let rope_table = upload_rope_table(self.context, &rope_table, row_count);
        let (mut tokens, mut activations) = (Vec::new(), Vec::new());
        for request in requests.iter() {
            match request.input {
                StageInput::Tokens(values) => tokens.extend_from_slice(values),
                StageInput::Activations(values) => activations.extend_from_slice(values),
            }
        }
        let input = if tokens.is_empty() { StageInput::Activations(&activations) } else { StageInput::Tokens(&tokens) };
        let StageRows { mut residual, tokens, .. } = self.read_input(input, |rows, _| {
            let (rows, shift_count) =
                (Buffer::copy_from(&self.context.download_tensor(&rows)), self.weights.get_token_shift_count());
            let rows = append_preceding_rows(rows, row_count, shift_count, |index, rows| {
                shift_request_rows(requests, index, rows)
            });
            self.context.upload_values(&rows, rows.len() / row_count, F32)
        });
        for (block_index, block) in self.weights.list_blocks().enumerate() {
            let attend = |projections: &mut [Rows; 3]| self.attend_to_caches(requests, block_index, projections).into();
            self.apply_block(block, &mut residual, &rope_table, attend);
        }
        Ok(self.compute_request_outputs(requests, &residual.tensor, &tokens))
    }

    fn attend_to_caches(
        &self,
        requests: &mut [InferenceRequest<DeviceCache>],
        block_index: usize,
        projections: &mut [Rows; 3],
    ) -> Tensor {
        let (context, config) = (self.context, self.weights.get_config());
        if self.weights.has_key_shift() {
            // The caches keep the rows that shifts read in host memory.
            let (mut keys, index) =
                (context.download_tensor(&projections[1].tensor), self.weights.get_token_shift_count() + block_index);
            self.weights.shift_keys(&mut keys, |keys| shift_request_rows(requests, index, keys));
            projections[1] = context.upload_values(&keys, config.get_key_value_width(), F32).into();
        }
        let (shape, (operands, _)) = (config.get_attention_shape(), self.create_attention_operands(projections));
        let (output, mut rows) = (context.allocate_tensor(F32, projections[0].tensor.get_shape()), 0..0);
        for InferenceRequest { cache, .. } in requests {
            let positions = cache.get_latest_positions();
            rows = rows.end..rows.end + positions.len();
            let [queries, keys, values] = operands.each_ref().map(|all_rows| all_rows.select_rows(rows.clone()));
            let (block_cache, tree) = cache.get_block(block_index);
            let [keys, values] = block_cache.append_rows(context, positions.start, [keys, values]);
            context.attend_to_cache(shape, [&output.select_rows(rows.clone()), &queries, &keys, &values], tree);
        }
        output
    }

    /// Applies the head or the exit to the rows that each request asks for.
    fn compute_request_outputs(
        &self,
        requests: &[InferenceRequest<DeviceCache>],
        residual: &Tensor,
        tokens: &[u32],
    ) -> Vec<Vec<f32>> {
        let (context, is_last_stage, mut row_end) = (self.context, self.weights.is_last_stage(), 0);
        let output_rows = Vec::from_iter(requests.iter().map(|request| {
            let first_row = row_end + if is_last_stage { request.first_output_row as u32 } else { 0 };
            row_end += request.cache.get_latest_positions().len() as u32;
            first_row..row_end
        }));
        let input = context.gather_rows(residual, &Vec::from_iter(output_rows.iter().cloned().flatten()));
        let (output, config) = (self.compute_output(&input.into()), self.weights.get_config());
        let (mut values, mut width) = (Buffer::allocate(output.get_element_count()), output.column_count);
        context.download_values(&output, &mut values);
        if !is_last_stage {
            (values, width) = (config.append_token_column(values, tokens), config.get_activation_width());
        }
        let mut values = values.iter().copied();
        output_rows.iter().map(|rows| values.by_ref().take(rows.len() * width).collect()).collect()
    }
}
