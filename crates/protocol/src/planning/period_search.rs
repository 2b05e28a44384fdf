//! Finds routes with a short period while several steps are in flight.
//!
//! The objective is the sum of a high power of the bounds in `steady_state.rs`, with power means in place of their
//! maxima. It leaves spare capacity in the stages that are not the bottleneck. Starting from regional routes, the search
//! moves one group at a time to the route that the objective's gradient favors.

use super::balancing::assign_balanced_routes;
use super::cost_model::{Assignment, CostModel, ReplicaTable};
use super::groups::{Group, assign_groups, find_cheapest_route};
use super::regional_routes::{PreviousOwners, build_regional_routes};
use super::shards::{ShardCosts, choose_fastest_shard_weights};
use super::steady_state::SPREAD_FRACTION;

const EXPONENT: i32 = 12;
/// Up to this lag of stage 0, latency binds, so the routes of synchronous steps are the better start.
const MAX_SHALLOW_LAG: u64 = 2;
const MAX_SWEEP_COUNT: usize = 4;
/// A move must lower the objective to this fraction, because a new link costs a handshake.
const REQUIRED_IMPROVEMENT: f64 = 0.9999;

/// Weighted sums over one stage, of times to the power `EXPONENT`. The weights of each sum add up to 1.
#[derive(Clone, Default)]
struct StageSums {
    /// The replicas' work, weighted by their capacity, which makes equal times the minimum.
    work: f64,
    /// The groups' round trips to the last stage, with their owner's serial time.
    latency: f64,
    /// The duration of the reduction for each group's owner.
    reduction: f64,
}

struct Search<'a> {
    model: &'a CostModel,
    shards: &'a [ShardCosts],
    capacity_fractions: ReplicaTable,
    microbatch_counts: Vec<Vec<usize>>,
    sums: Vec<StageSums>,
}

fn compute_root(sum: f64) -> f64 {
    sum.max(f64::MIN_POSITIVE).powf(1.0 / f64::from(EXPONENT))
}

impl<'a> Search<'a> {
    fn new(model: &'a CostModel, shards: &'a [ShardCosts], groups: &[Group]) -> Self {
        let rates = model.build_table(|_, replica| 1.0 / replica.get_service_seconds());
        let capacity_fractions = model.build_table(|stage_index, replica| {
            1.0 / replica.get_service_seconds() / rates[stage_index].iter().sum::<f64>()
        });
        let microbatch_counts = model.stages.iter().map(|stage| vec![0; stage.len()]).collect();
        let mut search =
            Self { model, shards, capacity_fractions, microbatch_counts, sums: vec![Default::default(); shards.len()] };
        groups.iter().for_each(|group| search.add_microbatches(&group.route, group.microbatch_count as isize));
        search
    }

    fn get_work_term(&self, stage_index: usize, index: usize, microbatch_count: usize) -> f64 {
        let seconds =
            self.shards[stage_index].get_busy_seconds(&self.model.stages[stage_index], index, microbatch_count);
        self.capacity_fractions[stage_index][index] * seconds.powi(EXPONENT)
    }

    /// The reduction waits for a contributor however small its share is, so a slow replica's fair share counts like an
    /// average one's.
    fn get_contributor_term(&self, stage_index: usize, index: usize, other_seconds: f64) -> f64 {
        let stage = &self.model.stages[stage_index];
        let relative_capacity = self.capacity_fractions[stage_index][index] * stage.len() as f64;
        (stage[index].get_serial_seconds() + other_seconds).powi(EXPONENT) / relative_capacity.min(1.0)
    }

    fn get_reduction_term(&self, stage_index: usize, index: usize) -> f64 {
        self.get_contributor_term(stage_index, index, self.shards[stage_index].exchange_seconds)
    }

    /// Returns the round trip of `route` from each stage to the last one, starting with the last stage.
    fn list_latencies(&self, route: &[usize]) -> Vec<f64> {
        let mut seconds = 0.0;
        let latencies = route.iter().enumerate().rev().map(|(stage_index, index)| {
            let replica = &self.model.stages[stage_index][*index];
            seconds += self.model.get_hop_seconds(replica, route.get(stage_index + 1).copied());
            seconds
        });
        latencies.collect()
    }

    /// A negative `count` removes microbatches from `route`.
    fn add_microbatches(&mut self, route: &[usize], count: isize) {
        let fraction = count as f64 / self.model.microbatch_count as f64;
        for ((stage_index, &index), latency) in route.iter().enumerate().rev().zip(self.list_latencies(route)) {
            let counts = &mut self.microbatch_counts[stage_index];
            counts[index] = counts[index].saturating_add_signed(count);
            let counts = self.microbatch_counts[stage_index].iter().enumerate();
            self.sums[stage_index].work =
                counts.map(|(index, count)| self.get_work_term(stage_index, index, *count)).sum();
            self.sums[stage_index].latency += fraction * self.get_contributor_term(stage_index, index, latency);
            self.sums[stage_index].reduction += fraction * self.get_reduction_term(stage_index, index);
        }
    }

    /// Returns the objective, and its derivative by each stage's sums.
    fn evaluate_objective(&self) -> (f64, Vec<StageSums>) {
        let (mut objective, mut later_work, mut gradient) = (0.0, 0.0, self.sums.clone());
        for (stage_index, sums) in self.sums.iter().enumerate().rev() {
            later_work += sums.work;
            let (latency, work) = (compute_root(sums.latency), compute_root(later_work));
            let (spread, period_count) = match self.model.get_fresh_fraction(stage_index) {
                Some(fraction) => (fraction * SPREAD_FRACTION, 1.0),
                None => (SPREAD_FRACTION, (self.model.lags[stage_index] + 1) as f64),
            };
            let bound = (latency + spread * work + self.shards[stage_index].exchange_seconds) / period_count;
            objective += sums.work + sums.reduction + bound.powi(EXPONENT);
            let get_derivative = |part: f64| (bound / part).powi(EXPONENT - 1) / period_count;
            gradient[stage_index] =
                StageSums { work: spread * get_derivative(work), latency: get_derivative(latency), reduction: 1.0 };
        }
        // A stage's work is a bound of its own, and part of the cycles of all stages up to it.
        let mut work_derivative = 1.0;
        for derivatives in &mut gradient {
            work_derivative += derivatives.work;
            derivatives.work = work_derivative;
        }
        (objective, gradient)
    }

    fn propose_route(&self, group: &Group, gradient: &[StageSums]) -> Vec<usize> {
        let fraction = group.microbatch_count as f64 / self.model.microbatch_count as f64;
        let latencies: Vec<_> = self.list_latencies(&group.route).into_iter().rev().collect();
        // A hop is part of the cycles of all stages up to it.
        let hop_weights = group.route.iter().enumerate().scan(0.0, |weight, (stage_index, &index)| {
            let seconds = latencies[stage_index] + self.model.stages[stage_index][index].get_serial_seconds();
            let term = fraction * self.get_contributor_term(stage_index, index, latencies[stage_index]);
            *weight += gradient[stage_index].latency * f64::from(EXPONENT) * term / seconds;
            Some(*weight)
        });
        let hop_weights: Vec<_> = hop_weights.collect();
        find_cheapest_route(self.model, &hop_weights, |stage_index, index| {
            let replica = &self.model.stages[stage_index][index];
            let own_count = if group.route[stage_index] == index { group.microbatch_count } else { 0 };
            let other_count = self.microbatch_counts[stage_index][index] - own_count;
            let added_work = self.get_work_term(stage_index, index, other_count + group.microbatch_count)
                - self.get_work_term(stage_index, index, other_count);
            gradient[stage_index].work * added_work
                + fraction * self.get_reduction_term(stage_index, index)
                + hop_weights[stage_index] * replica.get_transit_seconds()
                + gradient[stage_index].latency
                    * fraction
                    * self.get_contributor_term(stage_index, index, latencies[stage_index])
        })
    }

    /// Moves `group` to a better route, and returns whether there was one.
    fn reroute_group(&mut self, group: &mut Group) -> bool {
        let (objective, gradient) = self.evaluate_objective();
        let (route, count) = (self.propose_route(group, &gradient), group.microbatch_count as isize);
        if route == group.route {
            return false;
        }
        let original = (self.sums.clone(), self.microbatch_counts.clone());
        self.add_microbatches(&group.route, -count);
        self.add_microbatches(&route, count);
        let is_better = self.evaluate_objective().0 < REQUIRED_IMPROVEMENT * objective;
        if is_better {
            *group = Group::new(self.model, group.microbatch_count, route);
        } else {
            (self.sums, self.microbatch_counts) = original;
        }
        is_better
    }
}

/// Plans without regard to an earlier plan.
pub(super) fn assign_overlapped_routes(model: &CostModel) -> Assignment {
    let start = if model.lags[0] <= MAX_SHALLOW_LAG { assign_balanced_routes(model) } else { Vec::new() };
    improve_routes(model, &start.into_iter().map(|owners| owners.into_iter().map(Some).collect()).collect())
}

/// Starts from the owners in `previous`, which may be empty, so that a plan changes only where that gains something.
pub(super) fn improve_routes(model: &CostModel, previous: &PreviousOwners) -> Assignment {
    let shards: Vec<_> =
        model.stages.iter().map(|stage| ShardCosts::new(stage, &choose_fastest_shard_weights(stage))).collect();
    let mut groups = build_regional_routes(model, &shards, previous);
    for _ in 0..MAX_SWEEP_COUNT {
        // New sums discard the rounding errors that large removed terms have left.
        let mut search = Search::new(model, &shards, &groups);
        groups.sort_by(|left, right| right.latency_seconds.total_cmp(&left.latency_seconds));
        if groups.iter_mut().map(|group| search.reroute_group(group)).filter(|has_moved| *has_moved).count() == 0 {
            break;
        }
    }
    assign_groups(model, &model.build_table(|_, replica| replica.get_service_seconds()), groups)
}
