//! Ways to assign microbatches to replicas.

use rand::Rng;
use rand::seq::SliceRandom;

use super::cost_model::{Assignment, CostModel, ReplicaCost};

/// Bounds the search and the size of a plan. Microbatches of one group share a route.
const MAX_GROUP_COUNT: usize = 128;

/// Gives each replica one range of the batch, in proportion to `get_weight`. A replica then has the fewest neighbors.
pub(super) fn assign_ranges(model: &CostModel, get_weight: impl Fn(&ReplicaCost) -> f64) -> Assignment {
    let stages = model.stages.iter().map(|stage| {
        let total_weight: f64 = stage.replicas.iter().map(&get_weight).sum();
        let (mut owners, mut cumulative_weight) = (Vec::new(), 0.0);
        for (replica_index, replica) in stage.replicas.iter().enumerate() {
            cumulative_weight += get_weight(replica);
            owners.resize(
                (model.microbatch_count as f64 * cumulative_weight / total_weight).round() as usize,
                replica_index,
            );
        }
        owners
    });
    stages.collect()
}

/// An equal split over random routes, as a baseline.
pub(super) fn assign_random_routes(model: &CostModel, rng: &mut impl Rng) -> Assignment {
    let group_size = model.microbatch_count.div_ceil(MAX_GROUP_COUNT);
    let stages = model.stages.iter().map(|stage| {
        let mut groups: Vec<_> =
            (0..stage.replicas.len()).cycle().take(model.microbatch_count.div_ceil(group_size)).collect();
        groups.shuffle(rng);
        (0..model.microbatch_count).map(|microbatch_index| groups[microbatch_index / group_size]).collect()
    });
    stages.collect()
}

/// Routes one group after another to finish as early as the loads so far allow. Routes therefore stay in a region
/// while it has capacity, and a slow replica gets little work or none.
///
/// Stage 0 works in index order, so groups are ordered by the time at which their busiest replica can take them.
pub(super) fn assign_fastest_routes(model: &CostModel) -> Assignment {
    let group_size = model.microbatch_count.div_ceil(MAX_GROUP_COUNT);
    let mut counts: Vec<_> = model.stages.iter().map(|stage| vec![0; stage.replicas.len()]).collect();
    let mut routes = Vec::new();
    for _ in 0..model.microbatch_count.div_ceil(group_size) {
        let route = find_fastest_route(model, &counts, group_size);
        let queues = model.stages.iter().zip(&route).zip(&mut counts).map(|((stage, replica_index), counts)| {
            counts[*replica_index] += group_size;
            stage.get_queue_seconds(*replica_index, counts[*replica_index])
        });
        let queue_seconds = queues.fold(0.0, f64::max);
        routes.push((queue_seconds, route));
    }
    routes.sort_by(|first, second| first.0.total_cmp(&second.0));
    let get_owners = |stage_index: usize| {
        (0..model.microbatch_count).map(|index| routes[index / group_size].1[stage_index]).collect()
    };
    (0..model.stages.len()).map(get_owners).collect()
}

/// Minimizes a route's latency plus its longest queue, by one shortest-path search for each of a few queue limits.
fn find_fastest_route(model: &CostModel, counts: &[Vec<usize>], group_size: usize) -> Vec<usize> {
    let queues: Vec<Vec<_>> = model
        .stages
        .iter()
        .zip(counts)
        .map(|(stage, counts)| {
            counts.iter().enumerate().map(|(index, count)| stage.get_queue_seconds(index, count + group_size)).collect()
        })
        .collect();
    let min_limit = queues.iter().filter_map(|stage| stage.iter().copied().reduce(f64::min)).fold(0.0, f64::max);
    let (mut best_seconds, mut best_route) = find_shortest_route(model, &queues, f64::INFINITY);
    let latency = model.get_route_seconds(&best_route);
    // A larger limit than this cannot beat the route with the least latency.
    let max_limit = best_seconds - latency;
    for fraction in [0.0, 0.03, 0.1, 0.25, 0.5] {
        let (seconds, route) =
            find_shortest_route(model, &queues, min_limit + fraction * (max_limit - min_limit).max(0.0));
        if seconds < best_seconds {
            (best_seconds, best_route) = (seconds, route);
        }
    }
    best_route
}

/// The route of least latency whose queues are within `limit`, and its finish time.
fn find_shortest_route(model: &CostModel, queues: &[Vec<f64>], limit: f64) -> (f64, Vec<usize>) {
    /// Among routes of equal latency, this prefers short queues.
    const QUEUE_WEIGHT: f64 = 0.01;
    let mut costs = Vec::<f64>::new();
    let mut successors = Vec::new();
    for (stage, queues) in model.stages.iter().zip(queues).rev() {
        let choices = stage.replicas.iter().zip(queues).map(|(replica, queue_seconds)| {
            if *queue_seconds > limit {
                return (f64::INFINITY, 0);
            }
            let (onward_cost, successor) =
                find_minimum(costs.iter().zip(&replica.round_trip_seconds).map(|(cost, hop)| cost + hop));
            (onward_cost + replica.get_transit_seconds() + QUEUE_WEIGHT * queue_seconds, successor)
        });
        let stage_successors: Vec<_>;
        (costs, stage_successors) = choices.unzip();
        successors.push(stage_successors);
    }
    let mut replica_index = find_minimum(costs.into_iter()).1;
    let route: Vec<_> = successors
        .iter()
        .rev()
        .map(|next| {
            let successor = next[replica_index];
            std::mem::replace(&mut replica_index, successor)
        })
        .collect();
    let queue_seconds = queues.iter().zip(&route).map(|(queues, index)| queues[*index]).fold(0.0, f64::max);
    (model.get_route_seconds(&route) + queue_seconds, route)
}

/// The least value and its index, or zeros if there is none.
fn find_minimum(values: impl Iterator<Item = f64>) -> (f64, usize) {
    values.zip(0..).reduce(|best, next| if next.0 < best.0 { next } else { best }).unwrap_or_default()
}
