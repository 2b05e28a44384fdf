//! Batched incremental inference with key-value caches and draft trees.
//!
//! A token's output has the same bits whatever else is in the batch, however its context was divided into calls, and
//! whether it ran in a tree or in plain decoding.

use std::ops::Range;

use shapeshift_kernels::{AttentionCache, Buffer, TreeMask};

use super::shift::{REWIND_INTERVAL, ShiftHistory};
use super::{BlockKernels, BoundaryRows};
use crate::{ModelConfig, ModelError, StageInput, StageWeights};

/// One block's keys and values, in a device's memory.
pub trait BlockCache {
    /// See [`AttentionCache::retain_positions`].
    fn retain_positions(&mut self, prefix_length: usize, rows: &[u32]);
}

impl BlockCache for AttentionCache {
    fn retain_positions(&mut self, prefix_length: usize, rows: &[u32]) {
        AttentionCache::retain_positions(self, prefix_length, rows);
    }
}

/// One request's keys and values at one stage. It is valid only for the weights that filled it.
#[derive(Clone)]
pub struct KeyValueCache<Block = AttentionCache> {
    stage_index: usize,
    blocks: Vec<Block>,
    /// One for each position that token shift reads, then one for each block's key shift.
    shift_histories: Vec<ShiftHistory>,
    /// The number of positions before the latest call's rows.
    prefix_length: usize,
    /// The number of rows in the latest call, until [`Self::retain_path`] selects among them.
    latest_row_count: usize,
    /// The latest call's tree, unless its rows form a chain.
    latest_tree: Option<TreeMask>,
}

impl ModelConfig {
    /// Returns the bytes that each position adds to a stage's [`KeyValueCache`].
    pub fn get_cache_bytes_per_position(&self, stage_index: usize) -> usize {
        self.get_stage_blocks(stage_index).len() * 2 * self.get_key_value_width() * size_of::<f32>()
    }

    /// Returns the greatest length up to `max_length` to which every stage's [`KeyValueCache`] can be rewound.
    pub fn get_rewind_length(&self, max_length: usize) -> usize {
        if self.key_shift || self.token_shift_count > 0 {
            max_length - max_length % REWIND_INTERVAL
        } else {
            max_length
        }
    }
}

impl KeyValueCache {
    /// Returns an empty cache for the stage of `weights`.
    pub fn new(weights: &StageWeights) -> Self {
        Self::with_blocks(weights, || AttentionCache::new(weights.get_config().get_attention_shape()))
    }

    /// Returns the allocated size.
    pub fn get_byte_count(&self) -> usize {
        self.blocks.iter().map(AttentionCache::get_byte_count).sum::<usize>() + self.get_shift_byte_count()
    }
}

impl<Block: BlockCache> KeyValueCache<Block> {
    /// Returns an empty cache for the stage of `weights`, with one result of `create_block` for each block.
    pub fn with_blocks(weights: &StageWeights, create_block: impl Fn() -> Block) -> Self {
        Self {
            stage_index: weights.get_stage_index(),
            blocks: weights.list_blocks().map(|_| create_block()).collect(),
            shift_histories: vec![
                ShiftHistory::default();
                weights.get_token_shift_count() + weights.list_blocks().count()
            ],
            prefix_length: 0,
            latest_row_count: 0,
            latest_tree: None,
        }
    }

    /// Returns the number of cached rows, including all of the latest call's.
    pub fn get_position_count(&self) -> usize {
        self.prefix_length + self.latest_row_count
    }

    /// Returns the positions of the latest call's rows.
    pub fn get_latest_positions(&self) -> Range<usize> {
        self.prefix_length..self.get_position_count()
    }

    /// Returns the size of the rows that the shifts keep, which are in host memory on every device.
    pub fn get_shift_byte_count(&self) -> usize {
        self.shift_histories.iter().map(ShiftHistory::get_byte_count).sum()
    }

    pub fn get_blocks(&self) -> &[Block] {
        &self.blocks
    }

    /// Returns one block's keys and values, and the latest call's tree unless its rows form a chain.
    pub fn get_block(&mut self, block_index: usize) -> (&mut Block, Option<&TreeMask>) {
        (&mut self.blocks[block_index], self.latest_tree.as_ref())
    }

    /// Keeps only the given rows of the latest call, which must be a path from a root; an empty path undoes the call.
    /// It must follow a call with a branching tree. After a chain, omitting it keeps every row.
    pub fn retain_path(&mut self, rows: &[u32]) -> Result<(), ModelError> {
        let mut previous_row = None;
        for row in rows.iter().map(|&row| row as usize) {
            if row >= self.latest_row_count || get_parent(self.latest_tree.as_ref(), row) != previous_row {
                let reason = format!(
                    "row {row} does not follow {previous_row:?} among the latest {} rows",
                    self.latest_row_count
                );
                return Err(ModelError::InvalidInput { stage_index: self.stage_index, reason });
            }
            previous_row = Some(row);
        }
        self.blocks.iter_mut().for_each(|block| block.retain_positions(self.prefix_length, rows));
        self.shift_histories
            .iter_mut()
            .for_each(|history| history.retain_rows(self.prefix_length, rows.iter().map(|row| *row as usize)));
        (self.prefix_length, self.latest_row_count, self.latest_tree) = (self.prefix_length + rows.len(), 0, None);
        Ok(())
    }

    /// Calls [`Self::retain_path`], and then keeps at most `max_length` positions, which must be a result of
    /// [`ModelConfig::get_rewind_length`] if it drops any. Returns the number of positions that remain.
    pub fn retain_prefix(&mut self, rows: &[u32], max_length: usize) -> Result<usize, ModelError> {
        self.retain_path(rows)?;
        if max_length < self.prefix_length {
            if !self.shift_histories.iter_mut().all(|history| history.rewind_rows(max_length)) {
                let reason = format!("max_length={max_length} is no multiple of {REWIND_INTERVAL}");
                return Err(ModelError::InvalidInput { stage_index: self.stage_index, reason });
            }
            self.blocks.iter_mut().for_each(|block| block.retain_positions(max_length, &[]));
            self.prefix_length = max_length;
        }
        Ok(self.prefix_length)
    }
}

/// Returns the parent of `row` among the rows of one call, which form a chain if there is no `tree`.
fn get_parent(tree: Option<&TreeMask>, row: usize) -> Option<usize> {
    tree.map_or(row.checked_sub(1), |tree| tree.get_parent(row))
}

/// Returns the predecessor of each of `rows`, which belong to the latest calls of `requests`. A call uses each
/// `shift_index` once: first those of token shift, then one for each block.
pub fn shift_request_rows<Block>(
    requests: &mut [InferenceRequest<KeyValueCache<Block>>],
    shift_index: usize,
    rows: &[f32],
) -> Buffer {
    let width = rows.len() / requests.iter().map(|request| request.cache.latest_row_count).sum::<usize>();
    let (mut shifted, mut range) = (Buffer::allocate_zeroed(rows.len()), 0..0);
    for InferenceRequest { cache, .. } in requests {
        range = range.end..range.end + cache.latest_row_count * width;
        let (history, tree) = (&mut cache.shift_histories[shift_index], cache.latest_tree.as_ref());
        history.shift_rows(&mut shifted[range.clone()], &rows[range.clone()], width, |row| get_parent(tree, row));
    }
    shifted
}

/// One request's new rows in a batch.
pub struct InferenceRequest<'a, Cache = KeyValueCache> {
    pub cache: &'a mut Cache,
    pub input: StageInput<'a>,
    /// Each new row's parent: an earlier new row, or `None` to follow the cached positions. Absent for a chain.
    pub parents: Option<&'a [Option<u32>]>,
    /// The last stage computes logits only from this row on, which may be the row count. Other stages ignore it.
    pub first_output_row: usize,
}

impl StageWeights {
    /// Validates a request. Returns its row count and, unless its rows form a chain, its tree.
    fn check_request<Block>(
        &self,
        request: &InferenceRequest<KeyValueCache<Block>>,
    ) -> Result<(usize, Option<TreeMask>), ModelError> {
        let (row_count, cache) = (self.count_input_rows(request.input)?, &*request.cache);
        self.check_input(cache.stage_index == self.get_stage_index(), || {
            format!("the cache is from stage {}", cache.stage_index)
        })?;
        self.check_input(cache.latest_tree.is_none(), || "the previous call's tree needs retain_path".into())?;
        self.check_input(!self.is_last_stage() || request.first_output_row <= row_count, || {
            format!("first_output_row {} exceeds row_count {row_count}", request.first_output_row)
        })?;
        let Some(parents) = request.parents else { return Ok((row_count, None)) };
        ModelError::check_length("parents", parents.len(), row_count)?;
        let tree = TreeMask::new(parents);
        self.check_input(tree.is_some(), || "each index in parents must be below its own row".into())?;
        Ok((row_count, tree.filter(|tree| (0..row_count).any(|row| tree.get_parent(row) != row.checked_sub(1)))))
    }

    /// Validates `requests` and makes their rows the latest of their caches. Returns each row's position in its
    /// sequence. On an error no cache has changed.
    pub fn start_requests<Block: BlockCache>(
        &self,
        requests: &mut [InferenceRequest<KeyValueCache<Block>>],
    ) -> Result<Vec<usize>, ModelError> {
        let shapes = requests.iter().map(|request| self.check_request(request)).collect::<Result<Vec<_>, _>>()?;
        let mut positions = Vec::new();
        for (InferenceRequest { cache, .. }, (row_count, tree)) in requests.iter_mut().zip(shapes) {
            let depths = tree.as_ref().map_or_else(|| (0..row_count).collect(), TreeMask::compute_depths);
            cache
                .shift_histories
                .iter_mut()
                .for_each(|history| history.retain_rows(cache.prefix_length, 0..cache.latest_row_count));
            (cache.prefix_length, cache.latest_row_count, cache.latest_tree) =
                (cache.get_position_count(), row_count, tree);
            positions.extend(depths.into_iter().map(|depth| cache.prefix_length + depth));
        }
        Ok(positions)
    }

    /// Runs the new rows of a batch of requests in f32, and appends them to their caches. Returns each request's logits
    /// at the last stage, and its outgoing activations at the others. On an error no cache has changed.
    pub fn infer(&self, requests: &mut [InferenceRequest]) -> Result<Vec<Vec<f32>>, ModelError> {
        if requests.is_empty() {
            return Ok(Vec::new());
        }
        let (config, positions) = (self.get_config(), self.start_requests(requests)?);
        self.pass_cache.is_served.store(true, std::sync::atomic::Ordering::Relaxed);
        let projector = self.create_exact_projector(positions.len());
        let rope_table = config.create_rope_table(positions);
        let inputs = Vec::from_iter(requests.iter().map(|request| request.input));
        let BoundaryRows { channels, tokens } = self.gather_inputs(&inputs, projector.row_count, Buffer::allocate);
        let mut residual =
            projector.create_residual(channels, &tokens, |index, rows| shift_request_rows(requests, index, rows));
        for (block_index, block) in self.list_blocks().enumerate() {
            projector.apply_block(block, &mut residual, &rope_table, |projections| {
                let shift_index = self.get_token_shift_count() + block_index;
                self.shift_keys(&mut projections[1], |keys| shift_request_rows(requests, shift_index, keys));
                let operands = projector.create_attention_operands(projections);
                let (mut output, mut rows) = (Buffer::allocate(projections[0].len()), 0..0);
                for InferenceRequest { cache, .. } in requests.iter_mut() {
                    rows = rows.end..rows.end + cache.latest_row_count;
                    let [queries, keys, values] = operands.select_rows(&rows);
                    let output = &mut output[rows.start * config.get_query_width()..][..queries.len()];
                    cache.blocks[block_index].attend(output, queries, keys, values, cache.latest_tree.as_ref());
                }
                output
            });
        }
        Ok(self.compute_request_outputs(requests, &mut residual, &tokens))
    }

    /// Applies the head or the exit to the rows that each request asks for.
    fn compute_request_outputs(
        &self,
        requests: &[InferenceRequest],
        residual: &mut [f32],
        tokens: &[u32],
    ) -> Vec<Vec<f32>> {
        let config = self.get_config();
        let width = residual.len() / requests.iter().map(|request| request.cache.latest_row_count).sum::<usize>();
        let (mut row_end, mut output_row_count) = (0, 0);
        let mut output_rows = Vec::with_capacity(requests.len());
        for request in requests {
            let first_row = row_end + if self.is_last_stage() { request.first_output_row } else { 0 };
            row_end += request.cache.latest_row_count;
            residual.copy_within(first_row * width..row_end * width, output_row_count * width);
            output_rows.push(output_row_count..output_row_count + row_end - first_row);
            output_row_count += row_end - first_row;
        }
        let projector = self.create_exact_projector(output_row_count);
        let output = projector.compute_output(&projector.copy_values(&residual[..output_row_count * width]), tokens);
        let output_width = if self.is_last_stage() { config.vocabulary_size } else { config.get_activation_width() };
        output_rows
            .into_iter()
            .map(|rows| output[rows.start * output_width..rows.end * output_width].to_vec())
            .collect()
    }
}
