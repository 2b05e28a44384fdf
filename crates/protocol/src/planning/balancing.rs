//! Finds routes for synchronous steps, which balance short latency against the utilization of the replicas.
//!
//! In a step of duration T, a route of latency L can be fed during a window of T - L, so a microbatch on it takes the
//! fraction `service time / (T - L)` of each replica that it visits. The search reroutes one group of microbatches at a
//! time to lower the sum of a high power of these utilizations. That approximates the quickest flow, and also leaves
//! spare capacity in the stages that are not the bottleneck.

use super::cost_model::{Assignment, CostModel, PASS_FRACTION, ReplicaTable};
use super::groups::{Group, add_load, assign_groups, find_cheapest_route, list_group_ranges};

const UTILIZATION_EXPONENT: i32 = 12;
const SWEEP_COUNT: usize = 4;
const BISECTION_COUNT: usize = 14;
/// Loaded routes are longer than the shortest ones, so a stage has about this multiple of its least slack.
const SLACK_FACTOR: f64 = 3.0;
/// The part of the mean latency by which work that may lag extends its window.
const LAG_FRACTION: f64 = 0.8;
const MIN_WINDOW_SECONDS: f64 = 1e-6;

struct Search<'a> {
    model: &'a CostModel,
    /// What a replica adds to a route's latency: its transit time, and the part of its reduction that is not hidden.
    delays: ReplicaTable,
    service_seconds: ReplicaTable,
    utilizations: ReplicaTable,
    step_seconds: f64,
}

impl<'a> Search<'a> {
    fn new(model: &'a CostModel) -> Self {
        let get_slack = |stage_index| SLACK_FACTOR * model.get_slack_seconds(stage_index);
        let slacks: Vec<_> = (0..model.stages.len()).map(get_slack).collect();
        let delays = model.build_table(|stage_index, replica| {
            replica.get_transit_seconds() + (replica.reduction_seconds - slacks[stage_index]).max(0.0)
        });
        let service_seconds = model.build_table(|_, replica| replica.get_service_seconds());
        Self { model, delays, service_seconds, utilizations: model.build_table(|_, _| 0.0), step_seconds: 0.0 }
    }

    fn create_group(&self, microbatch_count: usize, route: Vec<usize>) -> Group {
        let hops = route.iter().enumerate().map(|(stage_index, replica_index)| {
            let replica = &self.model.stages[stage_index][*replica_index];
            let round_trip = route.get(stage_index + 1).map(|next| self.model.get_round_trip_seconds(replica, *next));
            self.delays[stage_index][*replica_index] + round_trip.unwrap_or(0.0)
        });
        Group { microbatch_count, latency_seconds: hops.sum(), route }
    }

    fn get_window_seconds(&self, group: &Group) -> f64 {
        (self.step_seconds - group.latency_seconds).max(MIN_WINDOW_SECONDS)
    }

    /// Microbatches a second.
    fn get_rate(&self, group: &Group) -> f64 {
        group.microbatch_count as f64 / self.get_window_seconds(group)
    }

    /// `sign` is 1 to add the group, and -1 to remove it.
    fn add_utilization(&mut self, group: &Group, sign: f64) {
        let rate = sign * self.get_rate(group);
        add_load(&mut self.utilizations, &self.service_seconds, &group.route, rate);
    }

    /// Sets `step_seconds`, and returns the highest utilization at that duration.
    fn set_step_seconds(&mut self, groups: &[Group], step_seconds: f64) -> f64 {
        self.step_seconds = step_seconds;
        self.utilizations.iter_mut().for_each(|stage| stage.fill(0.0));
        groups.iter().for_each(|group| self.add_utilization(group, 1.0));
        self.utilizations.iter().flatten().copied().fold(0.0, f64::max)
    }

    /// Selects the shortest step at which no utilization exceeds 1.
    fn fit_step_seconds(&mut self, groups: &[Group]) {
        let mut lower = groups.iter().map(|group| group.latency_seconds).fold(0.0, f64::max);
        // Utilizations fall at least in inverse proportion to the shortest window.
        let max_work = self.set_step_seconds(groups, 2.0 * lower) * 2.0 * lower;
        let mut upper = lower + max_work;
        for _ in 0..BISECTION_COUNT {
            let middle = (lower + upper) / 2.0;
            *if self.set_step_seconds(groups, middle) > 1.0 { &mut lower } else { &mut upper } = middle;
        }
        self.set_step_seconds(groups, upper);
    }

    /// Scales each kind of work to one window. The backward traffic of a stage lags its forward traffic by the latency
    /// of the later stages, so the two together have more time. Weight gradients may lag by that of the earlier stages.
    fn update_service_seconds(&mut self, latency_seconds: f64) {
        let window = (self.step_seconds - latency_seconds).max(MIN_WINDOW_SECONDS);
        let hop_seconds = LAG_FRACTION * latency_seconds / self.model.stages.len() as f64;
        self.service_seconds = self.model.build_table(|stage_index, replica| {
            let pass_seconds = PASS_FRACTION * replica.compute_seconds;
            let backward_lag = hop_seconds * (self.model.stages.len() - 1 - stage_index) as f64;
            let weight_lag = (hop_seconds * stage_index as f64 - replica.reduction_seconds).max(0.0);
            let limits = [
                (pass_seconds.max(replica.forward_upload_seconds).max(replica.backward_upload_seconds), 0.0),
                (replica.get_upload_seconds().max(2.0 * pass_seconds), backward_lag),
                (2.0 * pass_seconds, weight_lag),
                (replica.compute_seconds, backward_lag + weight_lag),
            ];
            limits.into_iter().map(|(seconds, lag)| seconds * window / (window + lag)).fold(0.0, f64::max)
        });
    }

    /// The increase of the objective if a replica carries `rate` more microbatches a second.
    fn get_load_cost(&self, stage_index: usize, replica_index: usize, rate: f64) -> f64 {
        let utilization = self.utilizations[stage_index][replica_index];
        let added = rate * self.service_seconds[stage_index][replica_index];
        (utilization + added).powi(UTILIZATION_EXPONENT) - utilization.powi(UTILIZATION_EXPONENT)
    }

    fn get_route_cost(&self, route: &[usize], rate: f64) -> f64 {
        route.iter().enumerate().map(|(stage_index, index)| self.get_load_cost(stage_index, *index, rate)).sum()
    }

    /// The route with the least sum of `get_cost` and `latency_weight` times its latency.
    fn find_cheapest_route(&self, latency_weight: f64, get_cost: impl Fn(usize, usize) -> f64) -> Vec<usize> {
        let get_cost =
            |stage: usize, replica: usize| latency_weight * self.delays[stage][replica] + get_cost(stage, replica);
        find_cheapest_route(self.model, &vec![latency_weight; self.delays.len()], get_cost)
    }

    /// Adds `group` to the utilizations, on a cheaper route than its own if there is one.
    fn insert_group(&mut self, group: &mut Group) {
        /// The relative change of the window from which the cost of latency is derived.
        const PERTURBATION: f64 = 0.01;
        let rate = self.get_rate(group);
        let cost = self.get_route_cost(&group.route, rate);
        let cost_increase = self.get_route_cost(&group.route, rate / (1.0 - PERTURBATION)) - cost;
        let latency_weight = cost_increase / (PERTURBATION * self.get_window_seconds(group));
        let route = self.find_cheapest_route(latency_weight, |stage, replica| self.get_load_cost(stage, replica, rate));
        let candidate = self.create_group(group.microbatch_count, route);
        if self.get_route_cost(&candidate.route, self.get_rate(&candidate)) < cost {
            *group = candidate;
        }
        self.add_utilization(group, 1.0);
    }
}

/// Routes stay in a region while it has capacity, and a slow replica gets little work or none.
pub(super) fn assign_balanced_routes(model: &CostModel) -> Assignment {
    let mut search = Search::new(model);
    let shortest_route = search.find_cheapest_route(1.0, |_, _| 0.0);
    let sizes = list_group_ranges(model).map(|range| range.len());
    let mut groups: Vec<_> = sizes.map(|size| search.create_group(size, shortest_route.clone())).collect();

    let rates = search.service_seconds.iter().map(|stage| stage.iter().map(|seconds| 1.0 / seconds).sum());
    search.step_seconds =
        groups[0].latency_seconds + model.microbatch_count as f64 / rates.fold(f64::INFINITY, f64::min);
    groups.iter_mut().for_each(|group| search.insert_group(group));
    for _ in 0..SWEEP_COUNT {
        search.update_service_seconds(
            groups.iter().map(|group| group.latency_seconds).sum::<f64>() / groups.len() as f64,
        );
        search.fit_step_seconds(&groups);
        for group in &mut groups {
            search.add_utilization(group, -1.0);
            search.insert_group(group);
        }
    }
    assign_groups(model, &search.service_seconds, groups)
}
