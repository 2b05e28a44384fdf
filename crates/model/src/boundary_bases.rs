//! The orthogonal matrices between a stage's private interior and its two boundaries. A rotation changes only these
//! (`journal/boundary-folds.md`).

use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;
use shapeshift_kernels::{MatrixView, PackedMatrix, Precision};

use crate::transform::{Transform, create_identity, list_channel_groups};
use crate::{ModelConfig, ModelError, Seed};

const SCALE_BYTE_COUNT: usize = size_of::<f64>();
const MAX_CODE: f64 = i32::MAX as f64;
/// No entry of an orthogonal matrix exceeds 1, apart from rounding.
const MAX_SCALE: f64 = 2.0 / MAX_CODE;

/// One of a stage's two boundaries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Incoming,
    Outgoing,
}

impl Side {
    pub const ALL: [Self; 2] = [Self::Incoming, Self::Outgoing];
}

/// Whether rows enter a stage's interior or leave it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    ToInterior,
    ToBoundary,
}

/// The stored form of [`BoundaryBases`]: for each block, an f64 scale and row-major i32 codes, little-endian.
///
/// The codes take the space of f32, but their rounding errors, which accumulate over rotations, are 20 times smaller.
#[derive(Clone)]
pub struct EncodedBases {
    pub bytes: Bytes,
    pub digest: [u8; 32],
}

/// A square block on the diagonal of the matrix that maps interior rows to the boundary at `side`.
pub struct BasisBlock {
    pub side: Side,
    pub channels: Range<usize>,
    /// Row-major.
    pub values: Vec<f32>,
    encoded: Bytes,
    /// Indexed by `[is_bf16][direction]`.
    packed_copies: [[OnceLock<PackedMatrix>; 2]; 2],
}

impl BasisBlock {
    pub(crate) fn get_packed_matrix(&self, precision: Precision, direction: Direction) -> &PackedMatrix {
        self.packed_copies[usize::from(precision.is_bf16())][direction as usize].get_or_init(|| {
            let matrix = MatrixView::new(&self.values, self.channels.len(), self.channels.len());
            PackedMatrix::new(if direction == Direction::ToBoundary { matrix } else { matrix.transpose() }, precision)
        })
    }
}

/// The bases of a stage's boundaries in one epoch.
pub struct BoundaryBases {
    encoded: EncodedBases,
    blocks: Vec<BasisBlock>,
}

impl BoundaryBases {
    /// Returns the size of the encoded bases of a stage, which is what a rotation writes to disk.
    pub fn get_byte_count(config: &ModelConfig, stage_index: usize) -> usize {
        list_blocks(config, stage_index).map(|(_, channels)| get_block_byte_count(&channels)).sum()
    }

    /// Returns the bases that invert the transforms of `private_seeds`, which are indexed by [`Side`].
    pub(crate) fn create_inverse(config: &ModelConfig, stage_index: usize, private_seeds: &[Seed; 2]) -> Self {
        let blocks = list_blocks(config, stage_index).map(|(side, channels)| {
            let mut values = create_identity(channels.len());
            Transform::create_for_group(config, &private_seeds[side as usize], &channels)
                .multiply_left_transposed(&mut values);
            values
        });
        Self::encode_blocks(config, stage_index, blocks)
    }

    /// Multiplies each side by the transform of its seed.
    pub(crate) fn fold(&self, config: &ModelConfig, stage_index: usize, seeds: [Option<&Seed>; 2]) -> Self {
        let blocks = self.blocks.iter().map(|block| {
            let mut values = Vec::from_iter(decode_values(&block.encoded));
            if let Some(seed) = seeds[block.side as usize] {
                Transform::create_for_group(config, seed, &block.channels).multiply_right(&mut values);
            }
            values
        });
        Self::encode_blocks(config, stage_index, blocks)
    }

    fn encode_blocks(config: &ModelConfig, stage_index: usize, blocks: impl Iterator<Item = Vec<f64>>) -> Self {
        let mut bytes = Vec::with_capacity(Self::get_byte_count(config, stage_index));
        for values in blocks {
            let maximum = values.iter().fold(0.0, |maximum, value| value.abs().max(maximum));
            let scale = (maximum / MAX_CODE).min(MAX_SCALE);
            let codes = Vec::from_iter(values.iter().map(|value| (value / scale + 0.5_f64.copysign(*value)) as i32));
            bytes.extend_from_slice(&scale.to_le_bytes());
            bytes.extend_from_slice(bytemuck::cast_slice(&codes));
        }
        Self::decode(config, stage_index, bytes.into()).expect("the blocks have the stage's shapes")
    }

    /// Inverts [`Self::get_encoded`]. Refuses another length, and a scale that no orthogonal matrix has.
    pub(crate) fn decode(config: &ModelConfig, stage_index: usize, bytes: Bytes) -> Result<Self, ModelError> {
        ModelError::check_length("boundary bases", bytes.len(), Self::get_byte_count(config, stage_index))?;
        let mut remaining_bytes = bytes.clone();
        let blocks = list_blocks(config, stage_index).map(|(side, channels)| {
            let encoded = remaining_bytes.split_to(get_block_byte_count(&channels));
            let scale = decode_scale(&encoded);
            if !(0.0..=MAX_SCALE).contains(&scale) {
                let reason = format!("a boundary basis has the scale {scale}, expected 0 to {MAX_SCALE}");
                return Err(ModelError::InvalidSnapshot { reason });
            }
            let values = decode_values(&encoded).map(|value| value as f32).collect();
            Ok(BasisBlock { side, channels, values, encoded, packed_copies: Default::default() })
        });
        let digest = blake3::derive_key("shapeshift v1 boundary bases", &bytes);
        Ok(Self { blocks: blocks.collect::<Result<_, _>>()?, encoded: EncodedBases { bytes, digest } })
    }

    pub fn get_encoded(&self) -> &EncodedBases {
        &self.encoded
    }

    /// Returns the blocks of one side, in channel order. There are none before the first stage and after the last.
    pub fn get_blocks(&self, side: Side) -> &[BasisBlock] {
        let (incoming, outgoing) = self.blocks.split_at(self.blocks.partition_point(|it| it.side == Side::Incoming));
        if side == Side::Incoming { incoming } else { outgoing }
    }

    /// Returns the map from the interior to the boundary at `side`, if the stage has one there.
    pub(crate) fn create_transform(&self, side: Side) -> Option<Transform> {
        let blocks = self.get_blocks(side);
        let convert_block =
            |block: &BasisBlock| Transform::from_matrix(block.channels.len(), decode_values(&block.encoded).collect());
        (!blocks.is_empty()).then(|| Transform::from_diagonal_blocks(blocks.iter().map(convert_block).collect()))
    }
}

fn list_blocks(config: &ModelConfig, stage_index: usize) -> impl Iterator<Item = (Side, Range<usize>)> {
    let sides = Side::ALL.into_iter().zip([stage_index > 0, stage_index + 1 < config.stage_count]);
    let sides = sides.filter_map(|(side, has_boundary)| has_boundary.then_some(side));
    sides.flat_map(|side| list_channel_groups(config).map(move |channels| (side, channels)))
}

fn get_block_byte_count(channels: &Range<usize>) -> usize {
    SCALE_BYTE_COUNT + size_of::<i32>() * channels.len().pow(2)
}

fn decode_scale(block: &[u8]) -> f64 {
    bytemuck::pod_read_unaligned(&block[..SCALE_BYTE_COUNT])
}

fn decode_values(block: &[u8]) -> impl Iterator<Item = f64> {
    let (scale, codes) = (decode_scale(block), block[SCALE_BYTE_COUNT..].as_chunks().0);
    codes.iter().map(move |code| f64::from(i32::from_le_bytes(*code)) * scale)
}
