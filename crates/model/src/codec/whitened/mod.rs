//! Reduces a gradient at about 2 bits a value (`journal/whitened-reduction.md`).
//!
//! Muon amplifies a gradient's weak directions, so the rounding noise must be small against those. Each unit is
//! therefore split into coefficients along its matrix's dominant directions and a nearly white remainder, whose size
//! sets the quantization step. The split is linear, so shard owners add contributions without undoing it.

mod frame;
mod quantizer;
mod residual;
mod shard_values;
mod subspace;
mod units;

use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;
use shapeshift_kernels::{Buffer, MatrixView, MatrixViewMut, PackedMatrix, Precision, WriteMode, multiply_packed};

use self::frame::{HEADER_BYTE_COUNT, split_frames};
use self::quantizer::Codes;
pub use self::residual::Residual;
pub(crate) use self::subspace::{GradientMoments, Subspace};
pub(crate) use self::units::UnitMatrix;
use self::units::{TILE_UNIT_COUNT, Tile, get_section_lengths, list_tiles};
use crate::numeric::{join_ranges, scale_values, split_buffer};
use crate::{CodecConfig, GradientSum, Layout, ModelError, StageState};

/// Frames that start within this many units are decoded together, because a short one makes an inefficient product.
const BATCH_UNIT_COUNT: usize = 4 * TILE_UNIT_COUNT;

/// Encodes ranges of units as variable-length frames. A whole gradient is any sequence of frames that covers its units.
#[derive(Clone, Debug)]
pub struct WhitenedCodec {
    matrices: Arc<[UnitMatrix]>,
    relative_step: f32,
    feedback_factor: f32,
}

impl WhitenedCodec {
    pub(super) fn new(layout: &Layout, config: &CodecConfig) -> Self {
        Self {
            matrices: UnitMatrix::list_matrices(layout).into(),
            relative_step: config.whitening_step,
            feedback_factor: config.whitening_feedback,
        }
    }

    pub(super) fn list_matrix_ends(&self) -> Vec<usize> {
        self.matrices.iter().map(|matrix| matrix.blocks.end).collect()
    }

    pub(super) fn get_block_count(&self) -> usize {
        self.matrices.last().map_or(0, |matrix| matrix.blocks.end)
    }

    /// Returns the size of a frame whose sections are neither packed nor compressed.
    pub(super) fn get_max_byte_count(&self, blocks: &Range<usize>) -> usize {
        let count_bytes =
            |matrix: &UnitMatrix| matrix.get_units(blocks).len() * (2 + matrix.direction_count + matrix.width);
        HEADER_BYTE_COUNT + self.matrices.iter().map(count_bytes).sum::<usize>()
    }

    /// Returns the typical size of a whole gradient. Steps of 1 and 1.5 were measured at 2.40 and 1.87 bits a value.
    pub(super) fn estimate_byte_count(&self) -> f64 {
        let value_count: usize = self.matrices.iter().map(|matrix| matrix.layout.get_range().len()).sum();
        (2.4 - 0.9 * libm::log2(self.relative_step.into())).max(1.0) * value_count as f64 / 8.0
    }

    /// Returns the value indices of the matrices that have units in `blocks`.
    pub(super) fn get_value_indices(&self, blocks: &Range<usize>) -> Range<usize> {
        let matrices = self.matrices.iter().filter(|matrix| !matrix.get_units(blocks).is_empty());
        join_ranges(matrices.map(|matrix| matrix.layout.get_range()))
    }

    pub(crate) fn create_subspaces(&self) -> Vec<Subspace> {
        self.matrices.iter().map(Subspace::new).collect()
    }

    /// Encodes the consecutive `shards` of `gradient` with the feedback of `residual`, and returns the rounding errors
    /// too. Tiles span shards, because with many replicas a shard has too few units for an efficient product.
    pub(super) fn encode_shards(
        &self,
        parent: &StageState,
        gradient: &GradientSum,
        residual: &Residual,
        shards: &[Range<usize>],
    ) -> (Vec<Vec<u8>>, Residual) {
        let blocks = join_ranges(shards.iter().cloned());
        let mut tiles = list_tiles(&self.matrices, &blocks);
        tiles.iter_mut().for_each(|tile| tile.offsets = [0; 3]);
        let matrix_tiles = tiles.par_chunk_by(|left, right| left.matrix_index == right.matrix_index);
        let encoded_tiles = matrix_tiles.flat_map(|tiles| {
            let subspace = Subspace::find_in_state(parent, &tiles[0]);
            // Only this replica computes the products with them, so their bits may depend on the CPU.
            let pack_matrix = |matrix| PackedMatrix::new(matrix, parent.get_weights().get_training_precision());
            let directions =
                rayon::join(|| pack_matrix(subspace.get_view().transpose()), || pack_matrix(subspace.get_view()));
            let feedback = (residual, self.feedback_factor * subspace.clipping_factor);
            tiles.par_iter().map(move |tile| self.encode_tile(gradient, &directions, feedback, tile))
        });
        let (codes, errors): (Vec<_>, Vec<_>) = encoded_tiles.unzip();
        let codes = Codes::concatenate_all(codes);
        let get_offsets = |block| get_section_lengths(&list_tiles(&self.matrices, &(blocks.start..block)));
        let create_frame =
            |shard: &Range<usize>| codes.copy_sections(get_offsets(shard.start), get_offsets(shard.end)).into_frame();
        (shards.par_iter().map(create_frame).collect(), errors.into_iter().collect())
    }

    fn encode_tile(
        &self,
        gradient: &GradientSum,
        (transposed_directions, directions): &(PackedMatrix, PackedMatrix),
        (residual, feedback_factor): (&Residual, f32),
        tile: &Tile,
    ) -> (Codes, Residual) {
        let (mut codes, mut errors) = (Codes::default(), Residual::default());
        let (matrix, unit_count) = (tile.matrix, tile.units.len());
        let mut values = matrix.read_units(gradient.get_values(matrix.layout.get_range()), tile.units.clone());
        add_residual_to_nonzero_units(residual, tile, feedback_factor, &mut values);
        let mut coefficients = Buffer::allocate(unit_count * matrix.direction_count);
        multiply_packed(
            MatrixViewMut::new(&mut coefficients, unit_count, matrix.direction_count),
            MatrixView::new(&values, unit_count, matrix.width),
            transposed_directions,
            WriteMode::Overwrite,
        );
        let mut negated = Buffer::copy_from(&coefficients);
        scale_values(&mut negated, -1.0);
        multiply_packed(
            MatrixViewMut::new(&mut values, unit_count, matrix.width),
            MatrixView::new(&negated, unit_count, matrix.direction_count),
            directions,
            WriteMode::Add,
        );
        codes.quantize_tile(tile, &coefficients, &mut values, self.relative_step);
        errors.add_errors(tile, &values);
        (codes, errors)
    }

    /// Sums the `contributions` to `blocks` in order and encodes the sum. Returns the rounding errors too.
    pub(super) fn reduce(
        &self,
        contributions: &[&[u8]],
        blocks: &Range<usize>,
    ) -> Result<(Vec<u8>, Residual), ModelError> {
        let tiles = list_tiles(&self.matrices, blocks);
        let contributions = contributions.par_iter().map(|frame| self.read_frame(frame, blocks));
        let contributions = contributions.collect::<Result<Vec<_>, _>>()?;
        let (mut codes, mut errors) = (Codes::default(), Residual::default());
        for tile in &tiles {
            let [mut coefficients, mut remainders] = tile.allocate_values();
            contributions.iter().for_each(|part| part.add_tile(tile, &mut coefficients, &mut remainders));
            codes.quantize_tile(tile, &coefficients, &mut remainders, self.relative_step);
            errors.add_errors(tile, &remainders);
        }
        codes.check_steps()?;
        Ok((codes.into_frame(), errors))
    }

    /// Returns the norm of the coefficients and remainders in `frame`. That of its values is at most 1.42 times as large.
    pub(super) fn compute_norm(&self, frame: &[u8], blocks: &Range<usize>) -> Result<f64, ModelError> {
        let (tiles, codes) = (list_tiles(&self.matrices, blocks), self.read_frame(frame, blocks)?);
        Ok(tiles.iter().flat_map(|tile| codes.list_squared_norms(tile)).fold(0.0, |sum, norm| sum + norm).sqrt())
    }

    fn read_frame(&self, frame: &[u8], blocks: &Range<usize>) -> Result<Codes, ModelError> {
        Codes::from_frame(frame, get_section_lengths(&list_tiles(&self.matrices, blocks)))
    }

    /// Returns the numbers of blocks and of bytes in the whole frames at the start of `bytes`.
    pub(super) fn measure_prefix(bytes: &[u8]) -> (usize, usize) {
        split_frames(bytes).fold((0, 0), |(_, byte_count), (blocks, frame)| (blocks.end, byte_count + frame.len()))
    }

    /// Decodes one matrix from the frames in `bytes`, which must cover it, and measures it along the directions of
    /// `subspace`. Neither result depends on the frame boundaries.
    pub(crate) fn decode_matrix(
        &self,
        bytes: &[u8],
        matrix_index: usize,
        subspace: &Subspace,
    ) -> Result<(Buffer, GradientMoments), ModelError> {
        let matrix = &self.matrices[matrix_index];
        let frames = Vec::from_iter(split_frames(bytes).filter(|(blocks, _)| !matrix.get_units(blocks).is_empty()));
        let get_batch_index = |(blocks, _): &(Range<usize>, _)| matrix.get_units(blocks).start / BATCH_UNIT_COUNT;
        let batches = frames.chunk_by(|left, right| get_batch_index(left) == get_batch_index(right)).map(|frames| {
            let mut tiles = list_tiles(&self.matrices, &join_ranges(frames.iter().map(|(blocks, _)| blocks.clone())));
            tiles.retain(|tile| tile.matrix_index == matrix_index);
            (frames, tiles)
        });
        let batches = Vec::from_iter(batches);
        let unit_counts = batches.iter().flat_map(|(_, tiles)| tiles).map(|tile| tile.units.len());
        ModelError::check_length("the gradient's units of a matrix", unit_counts.clone().sum(), matrix.blocks.len())?;
        let mut gradient = Buffer::allocate(matrix.layout.get_range().len());
        let mut coefficients = Buffer::allocate(matrix.blocks.len() * matrix.direction_count);
        let mut outputs = (matrix.split_units(&mut gradient, unit_counts.clone()).into_iter())
            .zip(split_buffer(&mut coefficients, unit_counts.map(|count| count * matrix.direction_count)));
        let tasks = batches.iter().map(|batch| (batch, Vec::from_iter(outputs.by_ref().take(batch.1.len()))));
        let directions = PackedMatrix::new(subspace.get_view(), Precision::EXACT);
        let squared_norms = Vec::from_iter(tasks).into_par_iter().map(|((frames, tiles), outputs)| {
            let codes = frames.iter().map(|(blocks, frame)| self.read_frame(frame, blocks));
            let codes = Codes::concatenate_all(codes.collect::<Result<Vec<_>, _>>()?);
            let tile_norms = tiles.par_iter().zip(outputs).flat_map_iter(|(tile, (units, tile_coefficients))| {
                let [coefficients, values] = decode_tile(&codes, tile, &directions);
                tile_coefficients.copy_from_slice(&coefficients);
                matrix.write_units(units, &values);
                codes.list_squared_norms(tile)
            });
            Ok(tile_norms.collect::<Vec<_>>())
        });
        let squared_norms = squared_norms.collect::<Result<Vec<_>, ModelError>>()?;
        let squared_norm = squared_norms.iter().flatten().fold(0.0, |sum, norm| sum + norm);
        let products = matrix.sum_weighted_units(&gradient, &coefficients);
        Ok((gradient, GradientMoments { products, squared_norm }))
    }
}

/// Returns the coefficients of `tile` and its values.
fn decode_tile(codes: &Codes, tile: &Tile, directions: &PackedMatrix) -> [Buffer; 2] {
    let ([mut coefficients, mut values], unit_count) = (tile.allocate_values(), tile.units.len());
    codes.add_tile(tile, &mut coefficients, &mut values);
    multiply_packed(
        MatrixViewMut::new(&mut values, unit_count, tile.matrix.width),
        MatrixView::new(&coefficients, unit_count, tile.matrix.direction_count),
        directions,
        WriteMode::Add,
    );
    [coefficients, values]
}

/// A zero unit, such as the embedding of a token that did not occur, stays zero and so takes almost no bytes.
fn add_residual_to_nonzero_units(residual: &Residual, tile: &Tile, factor: f32, values: &mut [f32]) {
    let units = values.chunks_exact(tile.matrix.width);
    let zero_flags = Vec::from_iter(units.map(|unit| unit.iter().all(|value| *value == 0.0)));
    residual.add_to_tile(tile, factor, values);
    for (unit, _) in values.chunks_exact_mut(tile.matrix.width).zip(zero_flags).filter(|(_, is_zero)| *is_zero) {
        unit.fill(0.0);
    }
}
