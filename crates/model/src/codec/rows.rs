//! The encoding of one microbatch's activations or activation gradients.

use serde::{Deserialize, Serialize};
use shapeshift_kernels::Buffer;

use super::whitened_rows::{decode_whitened, encode_whitened};
use super::{CodecConfig, decode_rows_with, encode_rows};
use crate::passes::select_token;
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
        self.model.has_token_column() && !self.is_gradient
    }

    /// Encodes whole rows. Token IDs, if the rows have any, come first and are exact.
    pub fn encode(&self, values: &[f32]) -> Vec<u8> {
        let width = self.model.get_boundary_width();
        let bytes = match (self.is_whitened, self.has_token_column()) {
            (true, has_tokens) => encode_whitened(values, width, width + usize::from(has_tokens), self.bits),
            (false, true) => encode_rows(&self.model.remove_token_column(values), width, self.bits),
            (false, false) => encode_rows(values, width, self.bits),
        };
        if !self.has_token_column() {
            return bytes;
        }
        let tokens = Vec::from_iter(self.model.split_token_column(values).filter_map(|(_, token)| token));
        [self.encode_tokens(&tokens), bytes].concat()
    }

    /// Inverts [`Self::encode`]. Refuses another `row_count`, malformed bytes and non-finite values.
    pub fn decode(&self, bytes: &[u8], row_count: usize) -> Result<Buffer, ModelError> {
        if !self.has_token_column() {
            return self.decode_channels(bytes, row_count);
        }
        let (tokens, bytes) = self.decode_tokens(bytes, row_count)?;
        self.model.check_tokens(&tokens)?;
        if !self.is_whitened {
            return Ok(self.model.append_token_column(self.decode_channels(bytes, row_count)?, &tokens));
        }
        let width = self.model.get_boundary_width();
        let mut rows = decode_whitened(bytes, row_count, width, width + 1)?;
        rows.chunks_exact_mut(width + 1).zip(tokens).for_each(|(row, token)| row[width] = token as f32);
        Ok(rows)
    }

    /// A column that only marks separators takes one bit a row.
    fn encode_tokens(&self, tokens: &[u32]) -> Vec<u8> {
        let Some(separator) = self.model.get_column_separator() else {
            return tokens.iter().flat_map(|token| token.to_le_bytes().into_iter().take(TOKEN_BYTE_COUNT)).collect();
        };
        let append_bit = |byte: u8, token: &u32| byte << 1 | u8::from(*token == separator);
        tokens.chunks(8).map(|tokens| tokens.iter().rfold(0, append_bit)).collect()
    }

    /// Inverts [`Self::encode_tokens`] at the start of `bytes`. Returns the remaining bytes too.
    fn decode_tokens<'b>(&self, bytes: &'b [u8], row_count: usize) -> Result<(Vec<u32>, &'b [u8]), ModelError> {
        let separator = self.model.get_column_separator();
        let length = if separator.is_some() { row_count.div_ceil(8) } else { row_count * TOKEN_BYTE_COUNT };
        let (bytes, remaining_bytes) = bytes.split_at(bytes.len().min(length));
        ModelError::check_length("encoded token IDs", bytes.len(), length)?;
        let read_token = |&[low, middle, high]: &[u8; TOKEN_BYTE_COUNT]| u32::from_le_bytes([low, middle, high, 0]);
        let tokens = match separator {
            Some(separator) => {
                (0..row_count).map(|row| select_token(separator, bytes[row / 8] >> (row % 8) & 1 == 1)).collect()
            }
            None => bytes.as_chunks().0.iter().map(read_token).collect(),
        };
        Ok((tokens, remaining_bytes))
    }

    fn decode_channels(&self, bytes: &[u8], row_count: usize) -> Result<Buffer, ModelError> {
        let width = self.model.get_boundary_width();
        if self.is_whitened {
            decode_whitened(bytes, row_count, width, width)
        } else {
            decode_rows_with(bytes, row_count, width, self.bits, Buffer::allocate)
        }
    }
}
