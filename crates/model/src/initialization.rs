//! Initial weights.

use rayon::prelude::*;

use crate::numeric::get_min_task_length;
use crate::seed::RandomStream;
use crate::{Layout, MatrixLayout, MatrixRole, ModelConfig, Seed};

/// The number of values drawn from one random stream. Changing it changes the weights that a seed gives.
const STREAM_VALUE_COUNT: usize = 1 << 16;
/// Starting each block near the identity function lowers the final loss (`journal/optimizer.md`).
const OUTPUT_SCALE: f64 = 0.1;

/// Returns a stage's weight buffer. Boundary matrices are (truncated) identities, so adjacent stages fit together
/// without sharing a seed.
pub(crate) fn create_initial_weights(config: &ModelConfig, layout: &Layout, seed: &Seed) -> Vec<f32> {
    let mut weights = vec![0.0; layout.get_value_count()];
    for matrix in layout.get_matrices() {
        let values = &mut weights[matrix.get_range()];
        let deviation = match matrix.role {
            MatrixRole::Entry | MatrixRole::Exit => {
                write_identity(matrix, values);
                continue;
            }
            MatrixRole::TokenEntry => {
                write_identity(matrix, &mut values[config.get_boundary_width()..]);
                continue;
            }
            MatrixRole::Bias | MatrixRole::Gain => {
                values.fill(f32::from(matrix.role == MatrixRole::Gain));
                continue;
            }
            MatrixRole::Embedding => 1.0,
            MatrixRole::Head => 1.0 / matrix.column_count as f64,
            MatrixRole::AttentionOutput | MatrixRole::Down => {
                OUTPUT_SCALE / ((2 * config.get_block_count() * matrix.row_count) as f64).sqrt()
            }
            _ => 1.0 / (matrix.row_count as f64).sqrt(),
        };
        let chunks = values.par_chunks_mut(STREAM_VALUE_COUNT).with_min_len(get_min_task_length(STREAM_VALUE_COUNT));
        chunks.enumerate().for_each(|(chunk_index, chunk)| {
            let mut stream = RandomStream::new(&seed.derive_child(&matrix.name, chunk_index as u64));
            for (value, sample) in chunk.iter_mut().zip(stream.sample_normals()) {
                *value = (sample * deviation) as f32;
            }
        });
    }
    weights
}

/// Sets the main diagonal of the zeroed `values` to 1.
pub(crate) fn write_identity(matrix: &MatrixLayout, values: &mut [f32]) {
    values.iter_mut().step_by(matrix.column_count + 1).take(matrix.column_count).for_each(|value| *value = 1.0);
}
