//! Incremental attention over cached keys and values, for chains and trees of new tokens.

use super::{AttentionShape, HeadContext, attend_head};
use crate::dispatch::run_tasks;
use crate::gemm::{PackedView, RightOperand, get_panel_width, transpose_matrix};
use crate::{MatrixView, MatrixViewMut};

const PANEL_WIDTH: usize = get_panel_width::<f32>();

/// A forest over the new rows of one call. Each row sees the earlier calls' positions, its ancestors and itself.
#[derive(Clone, Debug)]
pub struct TreeMask {
    parents: Vec<Option<u32>>,
}

impl TreeMask {
    /// Returns `None` unless each parent's index is below its child's. A row without a parent follows the cache.
    pub fn new(parents: &[Option<u32>]) -> Option<Self> {
        let is_ordered =
            parents.iter().enumerate().all(|(row, parent)| parent.is_none_or(|index| (index as usize) < row));
        is_ordered.then(|| Self { parents: parents.to_vec() })
    }

    /// Returns the parent of `row`.
    pub fn get_parent(&self, row: usize) -> Option<usize> {
        self.parents[row].map(|parent| parent as usize)
    }

    /// Returns each row's number of ancestors.
    pub fn compute_depths(&self) -> Vec<usize> {
        let mut depths = Vec::with_capacity(self.parents.len());
        for row in 0..self.parents.len() {
            depths.push(self.get_parent(row).map_or(0, |parent| depths[parent] + 1));
        }
        depths
    }

    /// Replaces `path` with the rows from the root to `row`.
    pub fn collect_path(&self, row: usize, path: &mut Vec<usize>) {
        path.clear();
        path.extend(std::iter::successors(Some(row), |&child| self.get_parent(child)));
        path.reverse();
    }
}

/// One layer's keys and values for one request.
#[derive(Clone)]
pub struct AttentionCache {
    shape: AttentionShape,
    position_count: usize,
    /// The transposed keys in panels, `[position / 32][key_value_width][position % 32]`, so decoding never packs them.
    keys: Vec<f32>,
    /// `[position][key_value_width]`.
    values: Vec<f32>,
}

impl AttentionCache {
    /// Returns an empty cache.
    pub fn new(shape: AttentionShape) -> Self {
        Self { shape, position_count: 0, keys: Vec::new(), values: Vec::new() }
    }

    /// Returns the allocated size.
    pub fn get_byte_count(&self) -> usize {
        (self.keys.capacity() + self.values.capacity()) * size_of::<f32>()
    }

    fn get_key_offset(&self, position: usize) -> usize {
        position / PANEL_WIDTH * PANEL_WIDTH * self.shape.get_key_value_width() + position % PANEL_WIDTH
    }

    /// Sets the number of positions. Capacity grows by at least an eighth, in whole panels.
    fn resize(&mut self, position_count: usize) {
        let width = self.shape.get_key_value_width();
        let padded_length = position_count.next_multiple_of(PANEL_WIDTH) * width;
        for (buffer, length) in [(&mut self.keys, padded_length), (&mut self.values, position_count * width)] {
            if buffer.capacity() < length {
                buffer.reserve_exact(padded_length.max(buffer.capacity() + buffer.capacity() / 8) - buffer.len());
            }
            buffer.resize(length, 0.0);
        }
        self.position_count = position_count;
    }

    /// Appends the new rows' `keys` and `values`, and writes the attention output of their `queries`.
    /// The rows form a chain unless `tree` is given. Panics if the lengths disagree.
    pub fn attend(
        &mut self,
        output: &mut [f32],
        queries: &[f32],
        keys: &[f32],
        values: &[f32],
        tree: Option<&TreeMask>,
    ) {
        let shape = self.shape;
        let (query_width, width) = (shape.get_query_width(), shape.get_key_value_width());
        let (prefix_length, row_count) = (self.position_count, queries.len() / query_width);
        self.resize(prefix_length + row_count);
        self.values[prefix_length * width..].copy_from_slice(values);
        let mut row = 0;
        while row < row_count {
            let position = prefix_length + row;
            let count = (PANEL_WIDTH - position % PANEL_WIDTH).min(row_count - row);
            let offset = self.get_key_offset(position);
            let destination = MatrixViewMut::with_stride(&mut self.keys[offset..], width, count, PANEL_WIDTH);
            transpose_matrix(destination, MatrixView::new(&keys[row * width..], count, width));
            row += count;
        }
        let position_count = self.position_count;
        let heads = MatrixViewMut::new(output, row_count, query_width).split_into_blocks(row_count, shape.head_width);
        run_tasks(heads.into_iter().enumerate().collect(), 2 * queries.len() * position_count, |(head, output)| {
            let columns = shape.get_head_columns(head / shape.get_group_size());
            let context = HeadContext {
                keys: PackedView::new(&self.keys, width, position_count).select_rows(columns.clone()),
                values: RightOperand::View(
                    MatrixView::new(&self.values, position_count, width).select_columns(columns),
                ),
                position_count,
                scale: shape.get_score_scale(),
                tree,
            };
            let queries = MatrixView::new(queries, row_count, query_width).select_columns(shape.get_head_columns(head));
            attend_head(output, queries, context);
        });
    }

    /// Keeps the first `prefix_length` positions, followed by the positions `prefix_length + row` for the ascending
    /// `rows`. Panics if a position does not exist.
    pub fn retain_positions(&mut self, prefix_length: usize, rows: &[u32]) {
        let width = self.shape.get_key_value_width();
        assert!(prefix_length + rows.len() <= self.position_count);
        for (destination, &row) in (prefix_length..).zip(rows) {
            let source = prefix_length + row as usize;
            self.values.copy_within(source * width..(source + 1) * width, destination * width);
            let (source, destination) = (self.get_key_offset(source), self.get_key_offset(destination));
            for offset in (0..width).map(|column| column * PANEL_WIDTH) {
                self.keys[destination + offset] = self.keys[source + offset];
            }
        }
        self.resize(prefix_length + rows.len());
    }
}
