//! Compares gradients before orthogonalization, which would amplify the rounding of a tiny model's weak directions.
//!
//! The momentum is linear in the gradient, so two consecutive states reveal the gradient that a stage has applied.

use shapeshift_model::{MatrixRole, OptimizerConfig, StageState};

/// Returns the distance between the gradients that led from `parent` to `expected` and to `actual`, relative to the
/// length of the first.
pub(super) fn compute_gradient_error(optimizer: &OptimizerConfig, [parent, expected, actual]: [&StageState; 3]) -> f64 {
    let matrices = parent.get_weights().get_layout().get_trainable_matrices();
    let [parent, expected, actual] = [parent, expected, actual].map(StageState::get_momentum);
    let (mut squared_error, mut squared_length) = (0.0, 0.0_f64);
    for matrix in matrices {
        let is_adam = matches!(matrix.role, MatrixRole::Embedding | MatrixRole::Head);
        let (decay_rate, weight) =
            if is_adam { (optimizer.adam_beta1, 1.0 - optimizer.adam_beta1) } else { (optimizer.muon_momentum, 1.0) };
        for index in matrix.get_range() {
            let retained = decay_rate * parent.get(index).unwrap_or(&0.0);
            squared_error += f64::from((actual[index] - expected[index]) / weight).powi(2);
            squared_length += f64::from((expected[index] - retained) / weight).powi(2);
        }
    }
    (squared_error / squared_length.max(f64::MIN_POSITIVE)).sqrt()
}
