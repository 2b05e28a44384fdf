//! Launchers for the kernels in `shaders/`. They choose block sizes, and panic if shapes disagree.

mod attention;
mod cached_attention;
mod copy;
mod muon;
mod product;
mod rows;
mod unfused_attention;

pub use product::OutputMode;

use crate::context::Context;
use crate::{ElementType, MatrixUnits};

impl Context {
    /// Returns the tiles of `element_type`, which must be f32 or the type of the device's matrix units.
    fn get_tile_format(&self, element_type: ElementType) -> MatrixUnits {
        let units = self.properties.matrix_units.filter(|units| units.element_type == element_type);
        assert!(units.is_some() || element_type == ElementType::F32, "the device has no {element_type:?} tiles");
        units.unwrap_or(MatrixUnits { element_type, tile_size: 4, group_size: 1 })
    }
}

/// Returns the 16-byte vectors that a block takes in shared memory, with the padding of `tile.glsl`.
fn count_block_vectors(element_type: ElementType, row_count: usize, column_count: usize) -> usize {
    row_count * (column_count / element_type.get_vector_length() + 1)
}
