//! Token IDs in the last column of the activations, and the fixed features that each stage derives from them.

use shapeshift_kernels::{Allocator, Buffer};

use crate::{ModelConfig, StageInput, StageWeights};

/// The inputs of one pass, concatenated.
pub struct BoundaryRows {
    /// The embeddings at stage 0, and the incoming boundary's channels at the others.
    pub channels: Buffer,
    /// Empty after stage 0, unless the activations have a token column.
    pub tokens: Vec<u32>,
}

/// Returns `separator`, or the placeholder of all other tokens.
pub(crate) fn select_token(separator: u32, is_separator: bool) -> u32 {
    if is_separator { separator } else { u32::from(separator == 0) }
}

impl ModelConfig {
    /// Returns `width - boundary_width` pseudorandom signs for each token. They are public and equal at all stages.
    pub fn compute_token_features(&self, tokens: &[u32]) -> Buffer {
        let feature_count = self.width - self.get_boundary_width();
        let mut features = Buffer::allocate(tokens.len() * feature_count);
        let mut bits = vec![0; feature_count.div_ceil(8)];
        for (row, token) in features.chunks_exact_mut(feature_count).zip(tokens) {
            blake3::Hasher::new().update(&token.to_le_bytes()).finalize_xof().fill(&mut bits);
            for (index, feature) in row.iter_mut().enumerate() {
                *feature = f32::from(bits[index / 8] >> (index % 8) & 1) * 2.0 - 1.0;
            }
        }
        features
    }

    /// Returns the separator if the token column tells only that token from all others.
    pub(crate) fn get_column_separator(&self) -> Option<u32> {
        self.document_separator.filter(|_| !self.has_token_features())
    }

    /// Returns the activations that consist of a boundary's `channels` and, if the model has a token column, of
    /// `tokens`. Without token features, one placeholder replaces all tokens but the `document_separator`.
    pub fn append_token_column(&self, channels: Buffer, tokens: &[u32]) -> Buffer {
        if !self.has_token_column() {
            return channels;
        }
        let width = self.get_boundary_width();
        let mut rows = Buffer::allocate(tokens.len() * (width + 1));
        for ((row, channels), &token) in rows.chunks_exact_mut(width + 1).zip(channels.chunks_exact(width)).zip(tokens)
        {
            row[..width].copy_from_slice(channels);
            row[width] = self
                .get_column_separator()
                .map_or(token, |separator| select_token(separator, token == separator)) as f32;
        }
        rows
    }

    /// Returns `activations` without their token IDs.
    pub fn remove_token_column(&self, activations: &[f32]) -> Vec<f32> {
        Vec::from_iter(self.split_token_column(activations).map(|(channels, _)| channels)).concat()
    }

    /// Inverts [`Self::append_token_column`]: lists each row's channels and its token ID, if it has one.
    pub fn split_token_column<'a>(&self, activations: &'a [f32]) -> impl Iterator<Item = (&'a [f32], Option<u32>)> {
        let width = self.get_boundary_width();
        let rows = activations.chunks_exact(self.get_activation_width());
        rows.map(move |row| (&row[..width], row.get(width).map(|&token| token as u32)))
    }
}

impl StageWeights {
    /// Concatenates validated `inputs` of `row_count` rows in total.
    pub fn gather_inputs(&self, inputs: &[StageInput], row_count: usize, allocate_buffer: Allocator) -> BoundaryRows {
        let config = self.get_config();
        // The embedding is the first matrix of stage 0.
        let embedding_width = self.get_layout().get_matrices()[0].column_count;
        let width = if self.get_stage_index() == 0 { embedding_width } else { config.get_boundary_width() };
        let (mut channels, mut tokens) = (allocate_buffer(row_count * width), Vec::new());
        let mut rows = channels.chunks_exact_mut(width);
        let mut append_row = |(values, token): (&[f32], Option<u32>)| {
            rows.next().expect("inputs have row_count rows").copy_from_slice(values);
            tokens.extend(token);
        };
        for input in inputs {
            match *input {
                StageInput::Activations(values) => config.split_token_column(values).for_each(&mut append_row),
                StageInput::Tokens(tokens) => self.read_embedding(|embedding| {
                    let embed_token = |&token: &u32| (&embedding[token as usize * width..][..width], Some(token));
                    tokens.iter().map(embed_token).for_each(&mut append_row);
                }),
            }
        }
        BoundaryRows { channels, tokens }
    }
}
