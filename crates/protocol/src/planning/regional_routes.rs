//! Builds routes stage by stage, with work in proportion to capacity and as few long links as that allows.

use super::cost_model::{CostModel, ReplicaCost};
use super::groups::{Group, list_group_ranges};
use super::shards::ShardCosts;

/// A link counts as regional if its round trip is within this factor of the boundary's shortest.
const REGIONAL_FACTOR: f64 = 2.0;

/// For each stage and microbatch, the index of its owner in an earlier plan if that replica is still available.
pub(super) type PreviousOwners = Vec<Vec<Option<usize>>>;

/// Divides `group_count` groups of `group_size` microbatches so that the busiest replica has the least work.
fn compute_quotas(stage: &[ReplicaCost], shards: &ShardCosts, group_count: usize, group_size: usize) -> Vec<usize> {
    let mut quotas = vec![0; stage.len()];
    for _ in 0..group_count {
        let times = (0..stage.len())
            .map(|index| (index, shards.get_busy_seconds(stage, index, (quotas[index] + 1) * group_size)));
        let (index, _) = times.min_by(|left, right| left.1.total_cmp(&right.1)).unwrap_or_default();
        quotas[index] += 1;
    }
    quotas
}

/// Keeps the owners in `previous`, which may be empty. Among the other groups, the longest route so far chooses first.
pub(super) fn build_regional_routes(model: &CostModel, shards: &[ShardCosts], previous: &PreviousOwners) -> Vec<Group> {
    let ranges: Vec<_> = list_group_ranges(model).collect();
    let create_group = |microbatch_count| Group { microbatch_count, route: Vec::new(), latency_seconds: 0.0 };
    let mut groups: Vec<_> = ranges.iter().map(|range| (range.start, create_group(range.len()))).collect();
    for (stage_index, stage) in model.stages.iter().enumerate() {
        let mut quotas = compute_quotas(stage, &shards[stage_index], ranges.len(), ranges[0].len());
        let upstream_index = stage_index.checked_sub(1);
        let get_round_trip = |group: &Group, index| {
            upstream_index.map_or(0.0, |upstream| {
                model.get_round_trip_seconds(&model.stages[upstream][group.route[upstream]], index)
            })
        };
        let get_delay = |group: &Group, index: usize| get_round_trip(group, index) + stage[index].get_transit_seconds();
        let regional_seconds =
            REGIONAL_FACTOR * upstream_index.map_or(0.0, |index| model.get_min_round_trip_seconds(index));
        groups.sort_by(|(_, left), (_, right)| right.latency_seconds.total_cmp(&left.latency_seconds));
        for max_round_trip in [None, Some(regional_seconds), Some(f64::INFINITY)] {
            for (first_index, group) in groups.iter_mut().filter(|(_, group)| group.route.len() == stage_index) {
                let owner = match max_round_trip {
                    None => previous.get(stage_index).and_then(|owners| *owners.get(*first_index)?),
                    Some(limit) => (0..stage.len())
                        .filter(|index| quotas[*index] > 0 && get_round_trip(group, *index) <= limit)
                        .min_by(|left, right| get_delay(group, *left).total_cmp(&get_delay(group, *right))),
                };
                let Some(index) = owner else { continue };
                quotas[index] = quotas[index].saturating_sub(1);
                group.latency_seconds += get_delay(group, index);
                group.route.push(index);
            }
        }
    }
    groups.into_iter().map(|(_, group)| group).collect()
}
