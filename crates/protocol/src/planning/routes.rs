//! Assignments of microbatches to replicas that need no search.

use rand::Rng;
use rand::seq::SliceRandom;

use super::cost_model::{Assignment, CostModel, ReplicaCost, count_microbatches};
use super::groups::get_group_size;

/// Each round adds a share for every replica to the plan.
const MAX_ROUND_COUNT: usize = 4;
/// Shorter ranges would be dominated by rounding.
const MIN_RANGE_LENGTH: usize = 16;
/// Enough for a compute time.
const PROBE_MICROBATCH_COUNT: usize = 4;

/// Gives each replica one equal range of the batch. A replica then has the fewest neighbors.
pub(super) fn assign_equal_ranges(model: &CostModel) -> Assignment {
    assign_ranges(model, 1, |_| 1.0)
}

/// Gives each replica ranges in proportion to its speed, so it still has few neighbors.
///
/// The ranges of two stages are then not aligned, and a replica that follows only the end of another's range would get
/// all its work late. A large batch is therefore divided into rounds that repeat the same ranges.
pub(super) fn assign_proportional_ranges(model: &CostModel) -> Assignment {
    let round_count = model.microbatch_count / (MIN_RANGE_LENGTH * model.get_max_replica_count());
    assign_ranges(model, round_count.clamp(1, MAX_ROUND_COUNT), |replica| 1.0 / replica.get_service_seconds())
}

fn assign_ranges(model: &CostModel, round_count: usize, get_weight: impl Fn(&ReplicaCost) -> f64) -> Assignment {
    let stages = model.stages.iter().map(|stage| {
        let total_weight = round_count as f64 * stage.iter().map(&get_weight).sum::<f64>();
        let (mut owners, mut cumulative_weight) = (Vec::new(), 0.0);
        for (replica_index, replica) in stage.iter().enumerate().cycle().take(round_count * stage.len()) {
            cumulative_weight += get_weight(replica);
            let end_index = (model.microbatch_count as f64 * cumulative_weight / total_weight).round() as usize;
            owners.resize(end_index, replica_index);
        }
        owners
    });
    stages.collect()
}

/// An equal split over random routes, as a baseline.
pub(super) fn assign_random_routes(model: &CostModel, rng: &mut impl Rng) -> Assignment {
    let group_size = get_group_size(model);
    let stages = model.stages.iter().map(|stage| {
        let mut groups: Vec<_> = (0..stage.len()).cycle().take(model.microbatch_count.div_ceil(group_size)).collect();
        groups.shuffle(rng);
        (0..model.microbatch_count).map(|microbatch_index| groups[microbatch_index / group_size]).collect()
    });
    stages.collect()
}

/// Gives some of the earliest microbatches to each unmeasured replica without work, so that it is measured.
pub(super) fn add_probes(model: &CostModel, mut assignment: Assignment) -> Assignment {
    for (stage, owners) in model.stages.iter().zip(&mut assignment) {
        let counts = count_microbatches(stage.len(), owners);
        let unmeasured = (0..stage.len()).filter(|index| !stage[*index].is_measured && counts[*index] == 0);
        owners.chunks_mut(PROBE_MICROBATCH_COUNT).zip(unmeasured).for_each(|(probe, index)| probe.fill(index));
    }
    assignment
}
