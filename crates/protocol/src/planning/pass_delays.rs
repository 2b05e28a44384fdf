//! Moves work away from a replica whose passes wait far longer than its peers' do (`journal/pass-delays.md`).
//!
//! Other programs can take most of a machine's processor. Its fastest jobs, from which its speed is estimated, do not
//! show that, but every microbatch on its route is late.

use super::cost_model::CostModel;
use super::measurements::{Performances, find_quantile};

/// A smaller stage has no reliable median, and needs the capacity of every replica.
const MIN_REPORT_COUNT: usize = 8;
const OUTLIER_FACTOR: f64 = 6.0;
/// A shorter delay costs less than the new routes do.
const MIN_OUTLIER_SECONDS: f64 = 0.025;

/// Counts an outlier's mean delay as its compute time.
pub(super) fn apply_pass_delays(model: &mut CostModel, performances: &Performances) {
    let get_seconds = |member_id| Some(f64::from(performances.get(&member_id)?.pass_delay_milliseconds?) / 1000.0);
    for stage in &mut model.stages {
        let delays = Vec::from_iter(stage.iter().filter_map(|replica| get_seconds(replica.member_id)));
        let median = find_quantile(delays.iter().copied(), 0.5).filter(|_| delays.len() >= MIN_REPORT_COUNT);
        let Some(limit) = median.map(|seconds| MIN_OUTLIER_SECONDS.max(OUTLIER_FACTOR * seconds)) else { continue };
        for replica in stage {
            let delay = get_seconds(replica.member_id).filter(|seconds| *seconds > limit);
            replica.compute_seconds = replica.compute_seconds.max(delay.unwrap_or_default());
        }
    }
}
