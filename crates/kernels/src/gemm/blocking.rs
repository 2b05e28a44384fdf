//! Divides a product among threads, cache blocks and register tiles. No division changes the order of any sum.

use super::microkernel::{
    MAX_PANEL_WIDTH, MAX_TILE_ROW_COUNT, Microkernel, MicrokernelSet, Tile, UNROLL_FACTOR, prefetch_line,
};
use super::packing::{PANEL_ROW_BYTE_COUNT, get_panel_width};
use super::{PackedView, Precision, RightOperand, Scalar, WriteMode};
use crate::dispatch::MIN_PARALLEL_WORK;
use crate::{Buffer, MatrixView, MatrixViewMut};

/// The most depth steps of a microkernel call.
const MAX_BLOCK_DEPTH: usize = 512;
/// The size of a block of the right operand, which stays in the L2 cache while the left operand's rows pass.
const RIGHT_BLOCK_BYTE_COUNT: usize = 256 << 10;
/// The most rows of the left operand that are packed at once.
const MAX_BLOCK_ROW_COUNT: usize = 2048;
/// The largest depth stride, in bytes, at which an operand is read in place. Larger ones cause cache-set conflicts.
const MAX_UNPACKED_STRIDE: usize = 2048;
/// The row count below which a product is bound by reading the right operand.
const MEMORY_BOUND_ROW_COUNT: usize = 16;
/// The largest span, in bytes, of a right operand that is read in place by several tiles: it fits the L1 cache.
const MAX_UNPACKED_SPAN: usize = 16 << 10;
const CACHE_LINE_SIZE: usize = 64;

/// One call of `output = left * right` or `output += left * right`.
pub struct Product<'a, T> {
    pub(super) output: MatrixViewMut<'a, T>,
    pub(super) left: MatrixView<'a, T>,
    pub(super) right: RightOperand<'a, T>,
    pub(super) precision: Precision,
    pub(super) mode: WriteMode,
    /// If set, only elements with `column <= row + diagonal_offset` are required.
    pub(super) diagonal_offset: Option<isize>,
}

/// The addressing of a block of either operand. A lane is a row of the left operand or a column of the right one.
#[derive(Clone, Copy)]
struct Panels<T> {
    pointer: *const T,
    panel_stride: usize,
    lane_stride: usize,
    depth_stride: usize,
}

impl<T: Scalar> Panels<T> {
    /// Addresses a `depth x lane_count` view in place.
    fn from_view(view: MatrixView<T>) -> Self {
        let (lane_stride, depth_stride) = (view.column_stride, view.row_stride);
        let panel_stride = lane_stride * get_panel_width::<T>();
        Self { pointer: view.values.as_ptr(), panel_stride, lane_stride, depth_stride }
    }

    fn from_packed(values: &[T], panel_stride: usize) -> Self {
        Self { pointer: values.as_ptr(), panel_stride, lane_stride: 1, depth_stride: get_panel_width::<T>() }
    }

    /// Packs a `depth x lane_count` view into a new buffer, which is stored in `scratch`.
    fn pack_view(view: MatrixView<T>, precision: Precision, scratch: &mut Option<Buffer<T>>) -> Self {
        let panel_stride = precision.get_step_count(view.row_count) * get_panel_width::<T>();
        *scratch = None;
        let panels =
            scratch.insert(Buffer::allocate(view.column_count.div_ceil(get_panel_width::<T>()) * panel_stride));
        T::pack_panels(view, precision, panels);
        Self::from_packed(panels, panel_stride)
    }

    #[inline(always)]
    fn get_lane(&self, lane: usize) -> *const T {
        let panel_width = get_panel_width::<T>();
        self.pointer.wrapping_add(lane / panel_width * self.panel_stride + lane % panel_width * self.lane_stride)
    }
}

impl<T: Scalar> Product<'_, T> {
    /// Checks the shapes and computes the product.
    pub(super) fn compute(mut self) {
        let (row_count, column_count, depth) =
            (self.output.row_count, self.output.column_count, self.left.column_count);
        let right_shape = self.right.get_shape();
        assert!(
            self.left.row_count == row_count && right_shape == (depth, column_count),
            "cannot multiply {} x {depth} by {right_shape:?} into {row_count} x {column_count}",
            self.left.row_count
        );
        if row_count == 0 || column_count == 0 {
            return;
        }
        if depth == 0 && self.mode == WriteMode::Overwrite {
            (0..row_count).for_each(|row| self.output.get_row_mut(row).fill(T::default()));
        }
        let thread_count = if self.get_work() >= MIN_PARALLEL_WORK { rayon::current_num_threads() } else { 1 };
        // Extra tasks balance unequal threads, and a triangle's unequal halves.
        let tasks_per_thread = if self.diagonal_offset.is_some() { 8 } else { 2 };
        self.compute_tasks(if thread_count == 1 { 1 } else { thread_count * tasks_per_thread });
    }

    fn get_work(&self) -> usize {
        self.output.row_count.max(MEMORY_BOUND_ROW_COUNT) * self.output.column_count * self.left.column_count
    }

    /// Splits the longer side of the output recursively into at most `task_count` parallel tasks.
    fn compute_tasks(self, task_count: usize) {
        let (row_count, column_count) = (self.output.row_count, self.output.column_count);
        let panel_count = row_count.max(column_count).div_ceil(get_panel_width::<T>());
        if task_count == 1 || panel_count == 1 || self.get_work() < MIN_PARALLEL_WORK / 4 {
            return self.compute_blocks();
        }
        let first_task_count = task_count / 2;
        let split = (panel_count * first_task_count / task_count).max(1) * get_panel_width::<T>();
        let Self { output, left, right, diagonal_offset, .. } = self;
        let (first, second) = if row_count > column_count {
            let (top, bottom) = output.split_at_row(split);
            let diagonal_offset = diagonal_offset.map(|offset| offset + split as isize);
            (
                Product { output: top, left: left.select_rows(0..split), ..self },
                Product { output: bottom, left: left.select_rows(split..row_count), diagonal_offset, ..self },
            )
        } else {
            let (first, second) = output.split_at_column(split);
            let diagonal_offset = diagonal_offset.map(|offset| offset - split as isize);
            (
                Product { output: first, right: right.select_columns(0..split), ..self },
                Product { output: second, right: right.select_columns(split..column_count), diagonal_offset, ..self },
            )
        };
        rayon::join(|| first.compute_tasks(first_task_count), || second.compute_tasks(task_count - first_task_count));
    }

    /// Computes the product on this thread, one cache block at a time.
    fn compute_blocks(self) {
        let Self { mut output, left, right, precision, mode, diagonal_offset } = self;
        let (row_count, column_count, depth) = (output.row_count, output.column_count, left.column_count);
        let microkernels = T::get_microkernels(precision);
        let depth_block_count = precision.get_step_count(depth).div_ceil(MAX_BLOCK_DEPTH).max(1);
        let block_depth = depth.div_ceil(depth_block_count).max(1).next_multiple_of(2 * UNROLL_FACTOR);
        let block_panel_count = RIGHT_BLOCK_BYTE_COUNT / (precision.get_step_count(block_depth) * PANEL_ROW_BYTE_COUNT);
        let block_column_count = block_panel_count * get_panel_width::<T>();
        let (mut left_scratch, mut right_scratch) = (None, None);
        for first_row in (0..row_count).step_by(MAX_BLOCK_ROW_COUNT) {
            let rows = first_row..row_count.min(first_row + MAX_BLOCK_ROW_COUNT);
            let column_count = count_required_columns(diagonal_offset, rows.end, column_count);
            for first_step in (0..depth).step_by(block_depth).take_while(|_| column_count > 0) {
                let steps = first_step..depth.min(first_step + block_depth);
                let left_block = left.select_rows(rows.clone()).select_columns(steps.clone());
                let left_panels = prepare_left_block(left_block, column_count, precision, &mut left_scratch);
                for first_column in (0..column_count).step_by(block_column_count) {
                    let columns = first_column..column_count.min(first_column + block_column_count);
                    let mut next_right = None;
                    let right_panels = match right.select_columns(columns.clone()) {
                        RightOperand::View(view) => {
                            let view = view.select_rows(steps.clone());
                            prepare_right_block(view, rows.len(), precision, &mut right_scratch)
                        }
                        RightOperand::Packed(PackedView { values, panel_stride, .. }) => {
                            let offset = precision.get_step_count(first_step) * get_panel_width::<T>();
                            let panels = Panels::from_packed(&values[offset..], panel_stride);
                            let next_pointer = panels.get_lane(block_column_count);
                            next_right =
                                (columns.end < column_count).then_some(Panels { pointer: next_pointer, ..panels });
                            panels
                        }
                    };
                    let block = Block {
                        microkernels,
                        left: left_panels,
                        right: right_panels,
                        next_right,
                        depth: precision.get_step_count(steps.len()),
                        is_accumulating: first_step > 0 || mode == WriteMode::Add,
                        diagonal_offset: diagonal_offset
                            .map(|offset| offset + first_row as isize - first_column as isize),
                    };
                    // SAFETY: the panels cover `rows`, `columns` and `steps`, and their scratch buffers are alive.
                    unsafe { block.compute_tiles(output.select_block(rows.clone(), columns)) };
                }
            }
        }
    }
}

/// Returns how many of `column_count` leading columns the rows before `row_end` require.
#[inline(always)]
fn count_required_columns(diagonal_offset: Option<isize>, row_end: usize, column_count: usize) -> usize {
    diagonal_offset.map_or(column_count, |offset| row_end.saturating_add_signed(offset).min(column_count))
}

fn prepare_left_block<T: Scalar>(
    block: MatrixView<T>,
    column_count: usize,
    precision: Precision,
    scratch: &mut Option<Buffer<T>>,
) -> Panels<T> {
    if precision.is_bf16() && block.column_stride == 1 {
        let pair_count = precision.get_step_count(block.column_count);
        *scratch = None;
        let pairs = scratch.insert(Buffer::allocate(block.row_count * pair_count));
        T::pack_bf16_rows(block, precision, pairs);
        return Panels::from_view(MatrixView::new(pairs, block.row_count, pair_count).transpose());
    }
    let is_read_once = column_count <= get_panel_width::<T>();
    if !precision.is_bf16() && (is_read_once || block.column_stride * size_of::<T>() <= MAX_UNPACKED_STRIDE) {
        return Panels::from_view(block.transpose());
    }
    Panels::pack_view(block.transpose(), precision, scratch)
}

fn prepare_right_block<T: Scalar>(
    block: MatrixView<T>,
    row_count: usize,
    precision: Precision,
    scratch: &mut Option<Buffer<T>>,
) -> Panels<T> {
    // The microkernels load whole vectors, which must not extend past the view.
    let has_whole_vectors =
        block.column_stride == 1 && block.column_count.is_multiple_of(T::get_microkernels(precision).lane_count);
    let is_packing_slower =
        row_count <= MAX_TILE_ROW_COUNT || block.row_count * block.row_stride * size_of::<T>() <= MAX_UNPACKED_SPAN;
    if !precision.is_bf16() && has_whole_vectors && is_packing_slower {
        return Panels::from_view(block);
    }
    Panels::pack_view(block, precision, scratch)
}

/// The operands of one cache block.
struct Block<T: 'static> {
    microkernels: &'static MicrokernelSet<T>,
    left: Panels<T>,
    right: Panels<T>,
    /// The next block of a packed right operand, which the microkernels prefetch from memory.
    next_right: Option<Panels<T>>,
    depth: usize,
    is_accumulating: bool,
    diagonal_offset: Option<isize>,
}

impl<T: Scalar> Block<T> {
    /// # Safety
    /// `left` must cover the rows of `output`, and `right` its columns rounded up to whole vectors, for `depth` steps.
    unsafe fn compute_tiles(&self, mut output: MatrixViewMut<T>) {
        let (row_count, row_stride) = (output.row_count, output.row_stride);
        let MicrokernelSet { lane_count, kernels, tile_row_counts } = self.microkernels;
        let lane_count = *lane_count;
        let panel_width = get_panel_width::<T>();
        let prefetch_stride = match self.next_right {
            Some(_) => {
                (UNROLL_FACTOR * PANEL_ROW_BYTE_COUNT).div_ceil(row_count.div_ceil(kernels.len())).min(CACHE_LINE_SIZE)
            }
            None => 0,
        };
        let (mut first_row, mut prefetch_offset) = (0, 0);
        while first_row < row_count {
            // Tiles never cross a panel of the left operand, and divide its rows evenly.
            let remaining_row_count = (panel_width - first_row % panel_width).min(row_count - first_row);
            let tile_row_count = usize::from(tile_row_counts[remaining_row_count]);
            let rows = first_row..first_row + tile_row_count;
            let column_count = count_required_columns(self.diagonal_offset, rows.end, output.column_count);
            let mut first_column = 0;
            while first_column < column_count {
                let columns = first_column..column_count.min(first_column + 2 * lane_count);
                let next_tile = if columns.end < column_count {
                    first_row * row_stride + columns.end
                } else {
                    rows.end * row_stride
                };
                for row in 0..tile_row_count {
                    let address = output.pointer.wrapping_add(next_tile + row * row_stride).cast::<u8>();
                    prefetch_line(address);
                    prefetch_line(address.wrapping_add(CACHE_LINE_SIZE));
                }
                let right = self.right.get_lane(first_column);
                let tile = Tile {
                    left: self.left.get_lane(first_row),
                    left_row_stride: self.left.lane_stride,
                    left_depth_stride: self.left.depth_stride,
                    right,
                    right_depth_stride: self.right.depth_stride,
                    output: output.pointer.wrapping_add(first_row * row_stride + first_column),
                    output_row_stride: row_stride,
                    depth: self.depth,
                    is_accumulating: self.is_accumulating,
                    prefetch_address: self.next_right.map_or(right.cast(), |next| {
                        next.get_lane(first_column).cast::<u8>().wrapping_add(prefetch_offset)
                    }),
                    prefetch_stride,
                };
                let vector_count = if columns.len() > lane_count { 2 } else { 1 };
                let kernel = kernels[tile_row_count - 1][vector_count - 1];
                first_column = columns.end;
                // SAFETY: the CPU supports `microkernels`, the caller guarantees the inputs, and a tile of whole
                // vectors is inside `output`.
                unsafe {
                    if columns.len() == vector_count * lane_count {
                        kernel(&tile);
                    } else {
                        compute_partial_tile(kernel, tile, output.select_block(rows.clone(), columns));
                    }
                }
            }
            first_row = rows.end;
            prefetch_offset += self.depth / UNROLL_FACTOR * prefetch_stride;
        }
    }
}

/// Computes a tile whose last vector is wider than `output` in a temporary array.
///
/// # Safety
/// `kernel` must be callable with the inputs of `tile`.
unsafe fn compute_partial_tile<T: Scalar>(kernel: Microkernel<T>, tile: Tile<T>, mut output: MatrixViewMut<T>) {
    let mut sums = [[T::default(); MAX_PANEL_WIDTH]; MAX_TILE_ROW_COUNT];
    let (row_count, column_count) = (output.row_count, output.column_count);
    if tile.is_accumulating {
        (0..row_count).for_each(|row| sums[row][..column_count].copy_from_slice(output.get_row_mut(row)));
    }
    // SAFETY: `sums` holds the largest tile of any kernel.
    unsafe { kernel(&Tile { output: sums.as_mut_ptr().cast(), output_row_stride: MAX_PANEL_WIDTH, ..tile }) };
    (0..row_count).for_each(|row| output.get_row_mut(row).copy_from_slice(&sums[row][..column_count]));
}
