//! Sums weight gradients on the device. The host copies only the matrices that it is encoding.

use std::collections::BTreeMap;
use std::ops::Range;

use shapeshift_kernels::add_values;
use shapeshift_model::{GradientSum, Layout};

use crate::context::Context;
use crate::kernels::OutputMode;
use crate::passes::check_range;
use crate::tensor::Tensor;
use crate::training::DeviceWeightTape;
use crate::{DeviceError, ElementType};

/// The terms that the host's sum lacks.
#[derive(Default)]
pub struct DeviceSum {
    /// By layout index.
    sums: BTreeMap<usize, Tensor>,
    has_f16_terms: bool,
}

impl DeviceSum {
    pub fn is_empty(&self) -> bool {
        self.sums.is_empty()
    }

    pub fn add_microbatch(&mut self, context: &Context, layout: &Layout, tape: DeviceWeightTape) {
        let mut get_sum = |index: usize| {
            let matrix = &layout.get_matrices()[index];
            self.sums
                .entry(index)
                .or_insert_with(|| context.allocate_zeros([matrix.row_count, matrix.column_count]))
                .clone()
        };
        let factor = 1.0 / tape.gradient_scale;
        for (index, [left, right]) in tape.products {
            self.has_f16_terms |= left.element_type == ElementType::F16;
            context.multiply_tensors(&get_sum(index), &left.transpose(), &right, OutputMode::Add { factor });
        }
        if let Some((tokens, gradient)) = tape.embedding {
            context.scatter_rows(&get_sum(0), &tokens, &gradient, factor);
        }
    }

    /// Adds the matrices that overlap `value_indices` to `host_sum`.
    pub fn add_to_host(
        &self,
        context: &Context,
        layout: &Layout,
        value_indices: Range<usize>,
        host_sum: &mut GradientSum,
    ) -> Result<(), DeviceError> {
        for (index, range) in layout.get_matrices().iter().map(|matrix| matrix.get_range()).enumerate() {
            if range.start < value_indices.end
                && value_indices.start < range.end
                && let Some(sum) = self.sums.get(&index)
            {
                let values = host_sum.get_values_mut(range);
                context.merge_values(sum, values, add_values);
                check_range(self.has_f16_terms, values, DeviceError::GradientOverflow)?;
            }
        }
        Ok(())
    }
}
