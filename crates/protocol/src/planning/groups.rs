//! Groups of microbatches that share a route: the units of both route searches.

use std::ops::Range;

use super::cost_model::{Assignment, CostModel, ReplicaTable};

/// Bounds the search and the size of a plan.
const MAX_GROUP_COUNT: usize = 128;
/// The exponent of the norm that compares the remaining work on two routes.
const ORDER_EXPONENT: i32 = 4;
/// A longer route is sent earlier, by this fraction of its latency.
const ORDER_LATENCY_WEIGHT: f64 = 0.3;

pub(super) struct Group {
    pub microbatch_count: usize,
    /// One replica index a stage.
    pub route: Vec<usize>,
    pub latency_seconds: f64,
}

impl Group {
    pub fn new(model: &CostModel, microbatch_count: usize, route: Vec<usize>) -> Self {
        let hops = route.iter().enumerate().map(|(stage_index, replica_index)| {
            model.get_hop_seconds(&model.stages[stage_index][*replica_index], route.get(stage_index + 1).copied())
        });
        Self { microbatch_count, latency_seconds: hops.sum(), route }
    }
}

pub(super) fn get_group_size(model: &CostModel) -> usize {
    model.microbatch_count.div_ceil(MAX_GROUP_COUNT)
}

/// Divides the microbatch indices into groups.
pub(super) fn list_group_ranges(model: &CostModel) -> impl Iterator<Item = Range<usize>> {
    let (microbatch_count, group_size) = (model.microbatch_count, get_group_size(model));
    (0..microbatch_count).step_by(group_size).map(move |start| start..microbatch_count.min(start + group_size))
}

/// Adds `factor` times the service time to each replica of `route`.
pub(super) fn add_load(loads: &mut ReplicaTable, service_seconds: &ReplicaTable, route: &[usize], factor: f64) {
    for ((loads, seconds), replica_index) in loads.iter_mut().zip(service_seconds).zip(route) {
        loads[*replica_index] += factor * seconds[*replica_index];
    }
}

/// The route with the least sum of `get_cost` over its replicas, and of its round trips times `hop_weights`, which has
/// one weight for the links from each stage.
pub(super) fn find_cheapest_route(
    model: &CostModel,
    hop_weights: &[f64],
    get_cost: impl Fn(usize, usize) -> f64,
) -> Vec<usize> {
    // By replica of the stage after the current one: the cost from there on. `ranking` is in order of cost.
    let (mut costs, mut ranking) = (Vec::<f64>::new(), Vec::<usize>::new());
    let mut successors = Vec::<Vec<usize>>::new();
    for (stage_index, (stage, weight)) in model.stages.iter().zip(hop_weights).enumerate().rev() {
        let default_cost = weight * model.default_round_trip_seconds;
        let choices = stage.iter().enumerate().map(|(replica_index, replica)| {
            let unlisted = ranking.iter().find(|next| replica.links.iter().all(|(index, _)| index != *next));
            let listed = replica.links.iter().map(|(next, seconds)| (costs[*next] + weight * seconds, *next));
            let options = unlisted.map(|next| (costs[*next] + default_cost, *next)).into_iter().chain(listed);
            let (onward_cost, successor) = options.min_by(|left, right| left.0.total_cmp(&right.0)).unwrap_or_default();
            (onward_cost + get_cost(stage_index, replica_index), successor)
        });
        let stage_successors;
        (costs, stage_successors) = choices.unzip();
        successors.push(stage_successors);
        ranking = (0..costs.len()).collect();
        ranking.sort_by(|left, right| costs[*left].total_cmp(&costs[*right]));
    }
    let mut replica_index = ranking[0];
    let follow_successor = |next: &Vec<usize>| {
        let successor = next[replica_index];
        std::mem::replace(&mut replica_index, successor)
    };
    successors.iter().rev().map(follow_successor).collect()
}

/// Stage 0 sends in index order. Sending the group whose replicas have the most work left spreads each replica's work
/// over the whole step.
pub(super) fn assign_groups(model: &CostModel, service_seconds: &ReplicaTable, mut groups: Vec<Group>) -> Assignment {
    let mut remaining = model.build_table(|_, _| 0.0);
    for group in &groups {
        add_load(&mut remaining, service_seconds, &group.route, group.microbatch_count as f64);
    }
    let mut assignment = vec![Vec::new(); model.stages.len()];
    loop {
        let get_urgency = |group: &Group| {
            let loads = remaining.iter().zip(&group.route).map(|(stage, index)| stage[*index].powi(ORDER_EXPONENT));
            loads.sum::<f64>().powf(1.0 / f64::from(ORDER_EXPONENT)) + ORDER_LATENCY_WEIGHT * group.latency_seconds
        };
        let urgencies = groups.iter().map(get_urgency).enumerate();
        let Some((group_index, _)) = urgencies.max_by(|left, right| left.1.total_cmp(&right.1)) else {
            return assignment;
        };
        let group = groups.swap_remove(group_index);
        add_load(&mut remaining, service_seconds, &group.route, -(group.microbatch_count as f64));
        for (owners, replica_index) in assignment.iter_mut().zip(group.route) {
            owners.extend(std::iter::repeat_n(replica_index, group.microbatch_count));
        }
    }
}
