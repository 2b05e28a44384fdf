//! Causal grouped-query attention.
//!
//! Training and inference share [`attend_head`]. A row's result depends only on the keys and values that it sees, in
//! their order: masked positions contribute exact zeros to the same multiply-add chains.

mod cache;
mod training;

use std::ops::Range;

pub use cache::{AttentionCache, TreeMask};
pub use training::{AttentionInputs, backpropagate_attention, compute_attention};

use crate::gemm::{PackedView, RightOperand, multiply_operands};
use crate::rows::apply_softmax;
use crate::vector::{LANE_COUNT, dispatch_vector};
use crate::{Buffer, MatrixView, MatrixViewMut, WriteMode};

/// The number of queries whose scores are held at once. A block skips all keys after its last query.
const QUERY_BLOCK_SIZE: usize = 32;

/// The heads of an attention layer. Consecutive query heads share a key and value head.
#[derive(Clone, Copy, Debug)]
pub struct AttentionShape {
    pub head_count: usize,
    pub key_value_head_count: usize,
    pub head_width: usize,
}

impl AttentionShape {
    pub(crate) fn get_query_width(&self) -> usize {
        self.head_count * self.head_width
    }

    pub(crate) fn get_key_value_width(&self) -> usize {
        self.key_value_head_count * self.head_width
    }

    /// Returns the number of query heads for each key and value head.
    pub fn get_group_size(&self) -> usize {
        self.head_count / self.key_value_head_count
    }

    fn get_head_columns(&self, head: usize) -> Range<usize> {
        head * self.head_width..(head + 1) * self.head_width
    }

    /// Returns the factor on the products of queries and keys.
    pub fn get_score_scale(&self) -> f32 {
        1.0 / (self.head_width as f32).sqrt()
    }
}

/// Splits `row_count` queries into blocks.
fn list_query_blocks(row_count: usize) -> impl Iterator<Item = Range<usize>> {
    (0..row_count).step_by(QUERY_BLOCK_SIZE).map(move |start| start..row_count.min(start + QUERY_BLOCK_SIZE))
}

/// One head's keys and values. The queries belong to the last positions.
#[derive(Clone, Copy)]
struct HeadContext<'a> {
    /// `head_width x position_count`.
    keys: PackedView<'a, f32>,
    /// `position_count x head_width`.
    values: RightOperand<'a, f32>,
    position_count: usize,
    scale: f32,
    /// The ancestry of the queries. Without it, each query sees every earlier one.
    tree: Option<&'a TreeMask>,
}

impl HeadContext<'_> {
    /// Returns the attention probabilities of `queries`, which are the rows `rows` after `prefix_length` positions, and
    /// their row stride. The columns are the positions up to the last query's.
    fn compute_probabilities(
        &self,
        queries: MatrixView<f32>,
        rows: Range<usize>,
        prefix_length: usize,
    ) -> (Buffer, usize) {
        let visible_count = prefix_length + rows.end;
        let row_stride = visible_count.next_multiple_of(LANE_COUNT);
        let mut scores = Buffer::allocate(rows.len() * row_stride);
        // Panels are padded to whole vectors. The softmax masks the padding's scores.
        let keys = RightOperand::Packed(self.keys.select_padded_columns(row_stride));
        multiply_operands(MatrixViewMut::new(&mut scores, rows.len(), row_stride), queries, keys, WriteMode::Overwrite);
        let mut path = Vec::new();
        dispatch_vector!(V => {
            for (row, row_scores) in rows.zip(scores.chunks_exact_mut(row_stride)) {
                let Some(tree) = self.tree else {
                    apply_softmax::<V>(row_scores, prefix_length + row + 1, self.scale, 1.0);
                    continue;
                };
                // The softmax runs on the path's scores at the indices that plain decoding would give them.
                tree.collect_path(row, &mut path);
                for (depth, &ancestor) in path.iter().enumerate() {
                    row_scores[prefix_length + depth] = row_scores[prefix_length + ancestor];
                }
                apply_softmax::<V>(row_scores, prefix_length + path.len(), self.scale, 1.0);
                for (depth, &ancestor) in path.iter().enumerate().rev() {
                    row_scores.swap(prefix_length + depth, prefix_length + ancestor);
                }
            }
        });
        (scores, row_stride)
    }
}

/// Computes one query head's attention output.
fn attend_head(mut output: MatrixViewMut<f32>, queries: MatrixView<f32>, context: HeadContext) {
    let prefix_length = context.position_count - queries.row_count;
    for rows in list_query_blocks(queries.row_count) {
        let visible_count = prefix_length + rows.end;
        let (probabilities, row_stride) =
            context.compute_probabilities(queries.select_rows(rows.clone()), rows.clone(), prefix_length);
        let probabilities = MatrixView::with_stride(&probabilities, rows.len(), visible_count, row_stride);
        let output = output.select_block(rows, 0..queries.column_count);
        multiply_operands(
            output,
            probabilities,
            context.values.select_leading_rows(visible_count),
            WriteMode::Overwrite,
        );
    }
}
