//! A shard of a weight gradient as plain values, for comparisons. The order of the values depends on the codec.

use std::ops::Range;

use crate::{GradientSum, ModelError, ReductionCodec, StageState};

impl ReductionCodec {
    /// Returns the values of `blocks` in `gradient`.
    pub(crate) fn read_values(&self, gradient: &GradientSum, blocks: Range<usize>) -> Vec<f32> {
        match self {
            Self::FixedWidth(codec) => gradient.get_values(codec.get_value_indices(blocks)).to_vec(),
            Self::Whitened(codec) => codec.read_values(gradient, &blocks),
        }
    }

    /// Decodes `blocks` of an update of `parent`, in the order of [`Self::read_values`].
    pub(crate) fn decode_values(
        &self,
        parent: &StageState,
        bytes: &[u8],
        blocks: Range<usize>,
    ) -> Result<Vec<f32>, ModelError> {
        match self {
            Self::FixedWidth(codec) => {
                codec.check_length(bytes, &blocks)?;
                Ok(codec.decode_blocks(bytes, 0..blocks.len())?[..codec.get_value_indices(blocks).len()].to_vec())
            }
            Self::Whitened(codec) => codec.decode_values(parent, bytes, &blocks),
        }
    }
}
