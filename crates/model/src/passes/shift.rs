//! Token shift and key shift, through which a row reads the rows of the preceding positions without attention
//! (`journal/recipe.md`). Zeros precede a document.

use std::ops::Range;

use shapeshift_kernels::Buffer;

use crate::numeric::add_multiple;
use crate::{ModelConfig, StageWeights};

/// The factor on the preceding positions' rows. With 1, they outweigh the position's own row in the first norms.
const TOKEN_SHIFT_GAIN: f32 = 0.25;

/// Returns the factor on the row from `distance` positions earlier.
pub fn get_shift_gain(distance: usize) -> f32 {
    if distance == 0 { 1.0 } else { TOKEN_SHIFT_GAIN }
}

/// Returns the rows that have a successor in `document`, and those successors. `is_backward` swaps the two.
pub fn get_shift_ranges(document: &Range<usize>, is_backward: bool) -> [Range<usize>; 2] {
    let (earlier, later) = (document.start..document.end - 1, document.start + 1..document.end);
    if is_backward { [later, earlier] } else { [earlier, later] }
}

/// Returns the predecessor of each of `rows` in its document. With `is_backward` it returns the successors, which is
/// the gradient of that operation.
pub(super) fn shift_document_rows(rows: &[f32], documents: &[Range<usize>], is_backward: bool) -> Buffer {
    let width = rows.len() / documents.last().map_or(1, |document| document.end);
    let mut shifted = Buffer::allocate_zeroed(rows.len());
    for document in documents {
        let [source, destination] =
            get_shift_ranges(document, is_backward).map(|rows| rows.start * width..rows.end * width);
        shifted[destination].copy_from_slice(&rows[source]);
    }
    shifted
}

/// Appends its `shift_count` predecessors to each of `rows`. `shift_rows` takes an index below `shift_count` and rows,
/// and returns their predecessors.
pub fn append_preceding_rows(
    rows: Buffer,
    row_count: usize,
    shift_count: usize,
    mut shift_rows: impl FnMut(usize, &[f32]) -> Buffer,
) -> Buffer {
    if shift_count == 0 {
        return rows;
    }
    let width = rows.len() / row_count;
    let (mut output, mut rows) = (Buffer::allocate_zeroed((shift_count + 1) * rows.len()), rows);
    for distance in 0..=shift_count {
        for (output, row) in output.chunks_exact_mut((shift_count + 1) * width).zip(rows.chunks_exact(width)) {
            add_multiple(&mut output[distance * width..][..width], get_shift_gain(distance), row);
        }
        if distance < shift_count {
            rows = shift_rows(distance, &rows);
        }
    }
    output
}

/// Returns the gradient of the input of [`append_preceding_rows`] in `documents`.
pub(super) fn backpropagate_token_shift(gradient: Buffer, shift_count: usize, documents: &[Range<usize>]) -> Buffer {
    if shift_count == 0 {
        return gradient;
    }
    let mut sums = Buffer::allocate_zeroed(gradient.len() / (shift_count + 1));
    let width = sums.len() / documents.last().map_or(1, |document| document.end);
    for distance in (0..=shift_count).rev() {
        for (sum, row) in sums.chunks_exact_mut(width).zip(gradient.chunks_exact((shift_count + 1) * width)) {
            add_multiple(sum, get_shift_gain(distance), &row[distance * width..][..width]);
        }
        if distance > 0 {
            sums = shift_document_rows(&sums, documents, true);
        }
    }
    sums
}

impl ModelConfig {
    /// Returns the channels of each half of a key head that `key_shift` takes from the preceding position. They have
    /// the lowest rotary frequencies.
    pub fn get_shifted_key_channels(&self) -> Range<usize> {
        self.get_head_width() / 4..self.get_head_width() / 2
    }
}

impl StageWeights {
    /// Returns whether `key_shift` applies to this stage.
    pub fn has_key_shift(&self) -> bool {
        self.get_config().key_shift && self.get_stage_index() >= self.get_config().first_shifted_stage
    }

    /// With key shift, replaces the shifted channels of `keys` by the result of `shift_rows` on `keys`.
    pub fn shift_keys(&self, keys: &mut [f32], shift_rows: impl FnOnce(&[f32]) -> Buffer) {
        if !self.has_key_shift() {
            return;
        }
        let (shifted, channels) = (shift_rows(keys), self.get_config().get_shifted_key_channels());
        for (half, shifted_half) in keys.chunks_exact_mut(channels.end).zip(shifted.chunks_exact(channels.end)) {
            half[channels.clone()].copy_from_slice(&shifted_half[channels.clone()]);
        }
    }
}

/// A cache with shifts can be rewound to the multiples of this length.
pub(super) const REWIND_INTERVAL: usize = 16;

/// The rows that one shift of one request may still read.
#[derive(Clone, Default)]
pub(super) struct ShiftHistory {
    /// The row before those of the latest call. It is empty at the start of the sequence.
    preceding_row: Vec<f32>,
    latest_rows: Vec<Vec<f32>>,
    /// The last row of every `REWIND_INTERVAL` retained ones.
    interval_rows: Vec<Vec<f32>>,
}

impl ShiftHistory {
    /// Records the latest call's `rows`, and writes their predecessors to the zeroed `shifted`. `get_parent` returns
    /// `None` for a row that follows the earlier calls.
    pub fn shift_rows(
        &mut self,
        shifted: &mut [f32],
        rows: &[f32],
        width: usize,
        get_parent: impl Fn(usize) -> Option<usize>,
    ) {
        self.latest_rows = rows.chunks_exact(width).map(<[f32]>::to_vec).collect();
        for (row, output) in shifted.chunks_exact_mut(width).enumerate() {
            let source = get_parent(row).map_or(&self.preceding_row, |parent| &self.latest_rows[parent]);
            output[..source.len()].copy_from_slice(source);
        }
    }

    /// Makes the next call follow the `path` of rows of the latest call, which began at `prefix_length`.
    pub fn retain_rows(&mut self, prefix_length: usize, path: impl Iterator<Item = usize>) {
        let mut rows = std::mem::take(&mut self.latest_rows);
        for (length, index) in (prefix_length + 1..).zip(path) {
            let Some(row) = rows.get_mut(index) else { return };
            self.preceding_row = std::mem::take(row);
            self.interval_rows.extend(length.is_multiple_of(REWIND_INTERVAL).then(|| self.preceding_row.clone()));
        }
    }

    /// Makes the next call follow the first `length` retained rows. Returns false if their last one was not kept.
    pub fn rewind_rows(&mut self, length: usize) -> bool {
        let is_unused = self.preceding_row.is_empty();
        self.interval_rows.truncate(length / REWIND_INTERVAL);
        self.preceding_row = self.interval_rows.last().cloned().unwrap_or_default();
        is_unused || length.is_multiple_of(REWIND_INTERVAL)
    }

    pub fn get_byte_count(&self) -> usize {
        self.latest_rows
            .iter()
            .chain(&self.interval_rows)
            .chain([&self.preceding_row])
            .map(|row| size_of_val(&row[..]))
            .sum()
    }
}
