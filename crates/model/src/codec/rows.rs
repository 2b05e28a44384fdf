//! The encoding of one microbatch's activations or activation gradients.

use serde::{Deserialize, Serialize};
use shapeshift_kernels::Buffer;

use super::whitened_rows::{decode_whitened, encode_whitened};
use super::{CodecConfig, decode_rows_with, encode_rows};
use crate::{ModelConfig, ModelError};

/// Holds any token ID, because `vocabulary_size` is at most 2^20.
const TOKEN_BYTE_COUNT: usize = 3;

/// The format of activations and activation gradients of at most 8 bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RowCoding {
    /// Codes of a fixed length, with one scale a row.
    Fixed,
    /// Decorrelated and entropy-coded, with the bit width as the codes' entropy. It saves about a bit a value at equal
    /// loss. It takes CPU time, so only wide models have it by default; turn it on when activations fill the uplink
    /// (`journal/row-codec.md`).
    Whitened,
}

/// The codec of one direction of a boundary. It has no state, so every message can be decoded alone.
#[derive(Clone, Copy)]
pub struct RowCodec<'a> {
    model: &'a ModelConfig,
    bits: u8,
    is_whitened: bool,
    is_gradient: bool,
}

impl<'a> RowCodec<'a> {
    /// Returns the codec of activations.
    pub fn for_activations(model: &'a ModelConfig, codec: &CodecConfig) -> Self {
        Self::new(model, codec.row_coding, codec.activation_bits, false)
    }

    /// Returns the codec of activation gradients.
    pub fn for_gradients(model: &'a ModelConfig, codec: &CodecConfig) -> Self {
        Self::new(model, codec.row_coding, codec.gradient_bits, true)
    }

    fn new(model: &'a ModelConfig, coding: RowCoding, bits: u8, is_gradient: bool) -> Self {
        Self { model, bits, is_whitened: coding == RowCoding::Whitened && bits <= 8, is_gradient }
    }

    fn has_token_column(&self) -> bool {
        self.model.has_token_features() && !self.is_gradient
    }

    /// Encodes whole rows. Token IDs, if the rows have any, come first and are exact.
    pub fn encode(&self, values: &[f32]) -> Vec<u8> {
        if !self.has_token_column() {
            return self.encode_channels(values);
        }
        let (mut bytes, mut channels) = (Vec::new(), Vec::with_capacity(values.len()));
        for (row, token) in self.model.split_token_column(values) {
            bytes.extend(token.into_iter().flat_map(u32::to_le_bytes).take(TOKEN_BYTE_COUNT));
            channels.extend_from_slice(row);
        }
        [bytes, self.encode_channels(&channels)].concat()
    }

    /// Inverts [`Self::encode`]. Refuses another `row_count`, malformed bytes and non-finite values.
    pub fn decode(&self, bytes: &[u8], row_count: usize) -> Result<Buffer, ModelError> {
        if !self.has_token_column() {
            return self.decode_channels(bytes, row_count);
        }
        let (token_bytes, bytes) = bytes.split_at(bytes.len().min(row_count * TOKEN_BYTE_COUNT));
        ModelError::check_length("encoded token IDs", token_bytes.len(), row_count * TOKEN_BYTE_COUNT)?;
        let read_token = |&[low, middle, high]: &[u8; TOKEN_BYTE_COUNT]| u32::from_le_bytes([low, middle, high, 0]);
        let tokens = Vec::from_iter(token_bytes.as_chunks().0.iter().map(read_token));
        self.model.check_tokens(&tokens)?;
        Ok(self.model.append_token_column(self.decode_channels(bytes, row_count)?, &tokens))
    }

    fn encode_channels(&self, values: &[f32]) -> Vec<u8> {
        let width = self.model.get_boundary_width();
        if self.is_whitened { encode_whitened(values, width, self.bits) } else { encode_rows(values, width, self.bits) }
    }

    fn decode_channels(&self, bytes: &[u8], row_count: usize) -> Result<Buffer, ModelError> {
        let width = self.model.get_boundary_width();
        if self.is_whitened {
            decode_whitened(bytes, row_count, width)
        } else {
            decode_rows_with(bytes, row_count, width, self.bits, Buffer::allocate)
        }
    }
}
