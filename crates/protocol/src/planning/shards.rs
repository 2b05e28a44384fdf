//! Chooses which replicas sum and broadcast the parts of a stage's gradient.

use super::cost_model::{CostModel, count_microbatches};

/// A replica whose uplink is slower than the stage's best by this factor owns no shard.
const MAX_OWNER_SLOWDOWN: f64 = 4.0;
/// The part of a stage's slack that fewer owners may use up.
const SLACK_FRACTION: f64 = 0.25;
const MIN_OWNER_COUNT: usize = 2;
const MAX_WEIGHT: f64 = 8.0;

/// One weight a replica, in proportion to its uplink.
///
/// With every replica as an owner, the reduction is fastest but needs messages and connections between all pairs. A
/// late stage has slack, so it uses only as many owners as keep the reduction off the critical path.
pub(super) fn choose_shard_weights(model: &CostModel, stage_index: usize, owners: &[usize]) -> Vec<u16> {
    let stage = &model.stages[stage_index];
    let replica_count = stage.len();
    let upload_times = stage.iter().map(|replica| replica.reduction_seconds);
    let fastest_seconds = upload_times.fold(f64::INFINITY, f64::min).max(f64::MIN_POSITIVE);
    let (slack_seconds, counts) = (model.get_slack_seconds(stage_index), count_microbatches(replica_count, owners));
    let get_weight = |index: usize| {
        let speed = fastest_seconds / stage[index].reduction_seconds.max(f64::MIN_POSITIVE);
        if speed * MAX_OWNER_SLOWDOWN < 1.0 { 0 } else { (MAX_WEIGHT * speed).round() as u16 }
    };
    // Contributors first: they have to be reachable anyway.
    let mut candidates: Vec<_> = (0..replica_count).collect();
    candidates.sort_by_key(|index| (std::cmp::Reverse(get_weight(*index).div_ceil(3)), counts[*index] == 0));
    let (mut weights, mut total_speed) = (vec![0; replica_count], 0.0);
    for (rank, index) in candidates.into_iter().enumerate() {
        let reduction_seconds = 2.0 * fastest_seconds * replica_count as f64 / total_speed;
        if rank >= MIN_OWNER_COUNT && reduction_seconds <= SLACK_FRACTION * slack_seconds {
            break;
        }
        weights[index] = get_weight(index);
        total_speed += f64::from(weights[index]) / MAX_WEIGHT;
    }
    weights
}
