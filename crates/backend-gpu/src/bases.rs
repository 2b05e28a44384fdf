//! A stage's [`BoundaryBases`] on the device. They change with every rotation, while the other weights stay resident.

use std::ops::Range;
use std::sync::{Arc, Weak};

use shapeshift_model::{BasisBlock, BoundaryBases, Direction, Side, StageWeights};

use crate::ElementType;
use crate::context::Context;
use crate::kernels::OutputMode;
use crate::stage::{Rows, Stage};
use crate::tensor::Tensor;

/// The channels and the matrix of each block, indexed by [`Side`].
pub type DeviceBases = [Vec<(Range<usize>, Tensor)>; 2];

/// The uploaded bases of the versions that are alive.
#[derive(Default)]
pub struct ResidentBases(Vec<(Weak<BoundaryBases>, ElementType, DeviceBases)>);

impl ResidentBases {
    /// Uploads the bases of `weights` unless the device holds them.
    pub fn load_bases(&mut self, context: &Context, weights: &StageWeights, operand_type: ElementType) -> DeviceBases {
        self.0.retain(|(bases, ..)| bases.strong_count() > 0);
        let Some(bases) = weights.get_bases() else { return DeviceBases::default() };
        let key = Arc::downgrade(bases);
        if let Some((.., tensors)) = self.0.iter().find(|entry| entry.0.ptr_eq(&key) && entry.1 == operand_type) {
            return tensors.clone();
        }
        let upload_block = |BasisBlock { channels, values, .. }: &BasisBlock| {
            (channels.clone(), context.upload_values(values, channels.len(), operand_type))
        };
        let tensors: DeviceBases = Side::ALL.map(|side| bases.get_blocks(side).iter().map(upload_block).collect());
        self.0.push((key, operand_type, tensors.clone()));
        tensors
    }
}

impl Stage<'_> {
    /// Converts f32 `rows` between the interior's basis and that of the boundary at `side`.
    pub fn change_basis(&self, side: Side, direction: Direction, rows: Rows) -> Rows {
        let blocks = &self.bases[side as usize];
        if blocks.is_empty() {
            return rows;
        }
        let input = self.get_operand(&rows);
        let output = self.context.allocate_tensor(ElementType::F32, input.get_shape());
        for (channels, matrix) in blocks {
            let matrix = if direction == Direction::ToBoundary { matrix } else { &matrix.transpose() };
            let [output, input] = [&output, &input].map(|tensor| tensor.select_columns(channels.clone()));
            self.context.multiply_tensors(&output, &input, matrix, OutputMode::Overwrite);
        }
        output.into()
    }
}
