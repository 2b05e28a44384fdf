//! One matrix's Muon update on the device.

use shapeshift_model::MatrixUpdate;

use crate::ElementType::F32;
use crate::context::Context;
use crate::tensor::Tensor;

/// The new weights and momentum of one matrix. Until they are downloaded, the host can still compute the update itself.
pub struct UpdatedMatrix {
    weights: Tensor,
    momentum: Tensor,
}

impl UpdatedMatrix {
    pub fn compute_update(context: &Context, update: &MatrixUpdate) -> Self {
        let [mut weights, mut gradient] = [&update.weights, &update.gradient]
            .map(|values| context.upload_values(values, update.matrix.column_count, F32));
        let mut momentum = context.upload_values(bytemuck::cast_slice(update.momentum), 1, F32);
        update.apply_muon(context, &mut weights, &mut gradient, &mut momentum);
        Self { weights, momentum }
    }

    pub fn download_values(&self, context: &Context, update: MatrixUpdate) {
        context.download_values(&self.weights, update.weights);
        context.download_values(&self.momentum, bytemuck::cast_slice_mut(update.momentum));
    }
}
