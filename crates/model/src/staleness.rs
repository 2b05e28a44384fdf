//! The weights on which a stage runs its passes while several steps are in flight (`journal/pipeline-depth.md`).

use crate::StageState;
use crate::optimizer::OptimizerState;

/// Returns by how many versions the passes of stage `stage_index` lag behind the version that their step updates.
///
/// The lag falls linearly from `steps_in_flight - 1` at stage 0, like the time from a stage's forward pass to its
/// update. `stale_stage_count` sets the slope: it is the number of stages that lag with two steps in flight.
pub fn compute_stage_lag(steps_in_flight: u64, stale_stage_count: usize, stage_index: usize) -> u64 {
    let decrease = (steps_in_flight * stage_index as u64).checked_div(2 * stale_stage_count as u64);
    decrease.map_or(0, |decrease| steps_in_flight.saturating_sub(1 + decrease))
}

impl StageState {
    /// Returns these weights plus `factor` times their difference from `previous`, which is in the same bases. The
    /// result is for passes only: it has no optimizer state.
    pub fn extrapolate_weights(&self, previous: &Self, factor: f32) -> Self {
        let weights = self.get_weights();
        let mut values = weights.to_vec();
        for (index, matrix) in weights.get_layout().get_trainable_matrices().iter().enumerate() {
            for (value, previous_value) in
                values[matrix.get_range()].iter_mut().zip(&*previous.get_weights().read_matrix(index))
            {
                *value += factor * (*value - previous_value);
            }
        }
        Self::from_parts(weights.with_values(values), None, OptimizerState::default(), self.get_data_seed())
    }
}
