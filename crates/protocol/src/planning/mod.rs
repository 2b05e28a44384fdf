//! Divides each stage's work among its replicas, from their measured speeds, uplinks and round trips.
//!
//! The planner builds a few candidate plans, predicts the step time of each, and prefers the simplest one that is
//! nearly the best. `journal/planning.md` compares them.

mod balancing;
mod candidate;
mod cost_model;
mod departures;
mod depth;
mod groups;
mod link_survey;
mod long_steps;
mod measurements;
mod pass_delays;
mod period_search;
mod projection;
mod regional_routes;
mod regions;
mod routes;
mod shards;
mod share_limits;
mod simulation;
mod slow_updates;
mod speed_estimate;
mod steady_state;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use rand::Rng;

use self::candidate::{Candidate, list_previous_owners};
use self::cost_model::CostModel;
pub use self::cost_model::UploadSizes;
use self::departures::DepartureRate;
use self::depth::{DepthSelector, find_sufficient_depth, list_lags};
pub(crate) use self::link_survey::LinkSurvey;
use self::long_steps::{Slowdowns, choose_round_count, has_long_steps};
use self::measurements::{MeasurementHistory, Performances};
pub use self::projection::{MachineSpeed, project_step_seconds};
use self::share_limits::limit_shares;
pub(crate) use self::share_limits::{can_hold_batch, has_excessive_share, requires_new_attempt};
pub(crate) use self::slow_updates::UpdateTimer;
pub(crate) use self::speed_estimate::{PassKind, SpeedEstimate};
use self::steady_state::PeriodBounds;
use crate::config::Routing;
use crate::ledger::{Ledger, MemberId, Plan, StagePlan};
use crate::message::Performance;

/// When many replicas return at once, the plan waits this long for the rest of them.
const SETTLING_TIME: Duration = Duration::from_millis(500);
/// A stage without a report looks uniform, so a new coordinator waits this long for all before it replaces a plan.
const REPORT_TIMEOUT: Duration = Duration::from_millis(1500);
/// How often a plan that still covers the available replicas is compared with new measurements.
const MIN_REVIEW_INTERVAL: Duration = Duration::from_secs(2);
/// A large run is reviewed less often, so that planning takes a constant fraction of the coordinator's time.
const REVIEW_INTERVAL_PER_REPLICA: Duration = Duration::from_millis(10);
/// The same for a change of the available replicas, whose rate grows with the run. The ledger has already moved a failed
/// replica's work, so the delay only postpones a better division.
const REPAIR_INTERVAL_PER_REPLICA: Duration = Duration::from_micros(2500);
/// A plan replaces a simpler or an existing one only if its predicted step time is below this fraction of theirs.
/// Measurements are noisy, and every change of routes costs handshakes.
const REQUIRED_IMPROVEMENT: f64 = 0.95;
/// Every plan is sent to every node, so one that is younger than this needs `URGENT_IMPROVEMENT` to be replaced.
const MIN_PLAN_AGE: Duration = Duration::from_secs(10);
const URGENT_IMPROVEMENT: f64 = 0.85;

#[derive(Default)]
pub(crate) struct Planner {
    start_time: Option<Instant>,
    /// Since when the running step has needed a new plan.
    deficit_time: Option<Instant>,
    review_time: Option<Instant>,
    /// When a review or a change of the replicas last produced a plan.
    plan_time: Option<Instant>,
    history: MeasurementHistory,
    slowdowns: Slowdowns,
    departures: Option<DepartureRate>,
    /// Those of the newest plan, from a review that kept it until the next decision about the depth.
    reviewed_bounds: Option<PeriodBounds>,
    depth: DepthSelector,
}

impl Planner {
    /// Returns a plan if the newest one does not fit the available replicas, or if a faster one exists.
    ///
    /// `next_step` is the first step that has not started, or `None` if it may start before a plan could arrive.
    /// `step_duration` is the measured time between saves.
    pub fn decide_plan(
        &mut self,
        ledger: &Ledger,
        now: Instant,
        next_step: Option<u64>,
        step_duration: Option<Duration>,
        performances: &BTreeMap<MemberId, &Performance>,
        rng: &mut impl Rng,
    ) -> Option<Plan> {
        let start_time = *self.start_time.get_or_insert(now);
        let stage_indices = || 0..ledger.get_stage_count();
        let get_available = |stage_index| ledger.get_available_replicas(stage_index).collect::<BTreeSet<_>>();
        if ledger.saved.is_none() || stage_indices().any(|stage_index| get_available(stage_index).is_empty()) {
            self.deficit_time = None;
            return None;
        }
        self.history.record_step(ledger.get_saved_step(), performances);
        let round_count = ledger.plans.last().and_then(|plan| Some(plan.stages[0].interleaving?.round_count));
        self.history.sample_uplinks(now, round_count.map(|_| performances));
        self.departures
            .get_or_insert_with(|| DepartureRate::new(round_count.is_some_and(|count| count.get() > 1)))
            .record_step(ledger.get_saved_step(), stage_indices().flat_map(get_available));
        let routing = ledger.get_config().training.routing;
        let is_depleted = |plan: &Plan| {
            stage_indices().any(|index| {
                let has_worker = plan.stages[index].get_active_shares().next().is_some();
                let is_understaffed = is_understaffed(&plan.stages[index], get_available(index).len(), step_duration);
                !has_worker || (is_understaffed && !ledger.repeats_refused_work())
            })
        };
        // A plan that was proposed before a rollback and committed after it starts later than the next step.
        let lacks_plan = ledger.plans.first().is_none_or(|plan| plan.first_step > ledger.get_saved_step() + 1);
        // An open member with an excessive share is quarantined instead, so that it cannot abort steps at will.
        let lacks_memory = |index| {
            let replicas = || ledger.get_available_replicas(index).map(|id| (id, performances.get(&id).copied()));
            let is_excessive = |(id, performance): (_, Option<_>)| {
                ledger.is_quorum_member(id) && performance.is_some_and(|it| has_excessive_share(ledger, id, it))
            };
            replicas().any(is_excessive) && can_hold_batch(ledger, replicas().map(|(_, performance)| performance))
        };
        if lacks_plan || ledger.plans.iter().any(is_depleted) || stage_indices().any(lacks_memory) {
            let is_everyone_back = stage_indices().all(|index| get_available(index) == ledger.replicas[index]);
            let is_settled = now - *self.deficit_time.get_or_insert(now) >= SETTLING_TIME;
            return (is_everyone_back || is_settled).then(|| {
                let model = self.build_cost_model(ledger, performances);
                build_plan(&model, choose_candidate(&model, routing, None, rng), ledger.get_saved_step() + 1)
            });
        }
        self.deficit_time = None;
        let (first_step, newest) = (next_step?, ledger.plans.last()?);
        let is_outdated = stage_indices().any(|index| {
            let stage = &newest.stages[index];
            stage.shares.iter().any(|share| !share.is_active) || get_active_members(stage) != get_available(index)
        });
        let replica_count = ledger.replicas.iter().map(BTreeSet::len).sum::<usize>() as u32;
        let review_interval = MIN_REVIEW_INTERVAL.max(REVIEW_INTERVAL_PER_REPLICA * replica_count);
        let interval = if is_outdated { REPAIR_INTERVAL_PER_REPLICA * replica_count } else { review_interval };
        let is_due = self.review_time.is_none_or(|time| now - time >= interval);
        if !is_due || (!is_outdated && routing != Routing::Measured) {
            return None;
        }
        let has_reports =
            stage_indices().all(|index| get_available(index).iter().any(|id| performances.contains_key(id)));
        if !has_reports && (!is_outdated || now - start_time < REPORT_TIMEOUT) {
            return None;
        }
        self.review_time = Some(now);
        let model = self.build_cost_model(ledger, performances);
        let candidate = choose_candidate(&model, routing, Some(newest), rng);
        let is_young = self.plan_time.is_some_and(|time| now - time < MIN_PLAN_AGE);
        let has_other_rounds = round_count.zip(choose_round_count(&model)).is_some_and(|(old, new)| old != new);
        if !is_outdated
            && !has_other_rounds
            && let current = Candidate::from_plan(&model, newest)
            && !should_replace_plan(&model, &current, &candidate, is_young, step_duration)
        {
            self.reviewed_bounds = model.has_compute_times.then(|| PeriodBounds::new(&model, &current));
            return None;
        }
        self.plan_time = Some(now);
        Some(build_plan(&model, candidate, first_step))
    }

    fn build_cost_model(&mut self, ledger: &Ledger, performances: &Performances) -> CostModel {
        let mut model = self.history.build_cost_model(ledger, performances);
        model.has_frequent_departures = self.departures.as_ref().is_some_and(|rate| rate.is_frequent);
        if has_long_steps(&model) {
            self.slowdowns.apply_lags(&mut model, performances);
        } else {
            pass_delays::apply_pass_delays(&mut model, performances);
        }
        slow_updates::exclude_slow_replicas(&mut model, performances);
        model
    }

    /// Returns a new number of steps in flight. `step_duration` is the measured time between saves.
    pub fn decide_depth(&mut self, ledger: &Ledger, step_duration: Option<Duration>) -> Option<u64> {
        let bounds = self.reviewed_bounds.take()?;
        let get_latency_seconds = |depth| bounds.get_latency_seconds(&list_lags(ledger.get_config(), depth));
        let sufficient_depth = find_sufficient_depth(
            ledger.get_depth_range(),
            bounds.capacity_seconds,
            step_duration?,
            get_latency_seconds,
        );
        self.depth
            .select_depth(ledger.get_target_depth(), sufficient_depth)
            .filter(|depth| ledger.accepts_depth(*depth))
    }
}

fn build_plan(model: &CostModel, candidate: Candidate, first_step: u64) -> Plan {
    let mut plan = candidate.build_plan(model, first_step);
    if model.is_uniform() && model.max_counts.is_empty() {
        plan.stages.iter_mut().for_each(|stage| stage.takeover_weights.clear());
    }
    plan
}

fn get_active_members(stage: &StagePlan) -> BTreeSet<MemberId> {
    stage.get_active_shares().map(|share| share.member_id).collect()
}

fn choose_candidate(model: &CostModel, routing: Routing, current: Option<&Plan>, rng: &mut impl Rng) -> Candidate {
    if routing == Routing::Random {
        return Candidate::new(model, routes::assign_random_routes(model, rng));
    }
    let mut best = Candidate::new(model, routes::assign_equal_ranges(model));
    if !model.has_compute_times || model.is_uniform() {
        return best;
    }
    if has_long_steps(model) {
        let balanced = long_steps::balance_stages(model);
        return Candidate {
            assignment: limit_shares(model, routes::add_probes(model, balanced.assignment)),
            ..balanced
        };
    }
    let mut best_seconds = best.predict_step_seconds(model);
    let mut assignments = vec![routes::assign_proportional_ranges(model)];
    if model.overlaps_steps() {
        assignments
            .extend(current.map(|plan| period_search::improve_routes(model, &list_previous_owners(model, plan))));
        assignments.push(period_search::assign_overlapped_routes(model));
    } else {
        assignments.push(balancing::assign_balanced_routes(model));
    }
    for assignment in assignments {
        let candidate = Candidate::new(model, routes::add_probes(model, assignment));
        let seconds = candidate.predict_step_seconds(model);
        if seconds < REQUIRED_IMPROVEMENT * best_seconds {
            (best, best_seconds) = (candidate, seconds);
        }
    }
    best
}

/// Whether the running steps are worth aborting, so that all `available_count` replicas share the work of `stage`. That
/// takes over twice its active replicas, whose work must fill half of a step. Otherwise a later plan costs less.
fn is_understaffed(stage: &StagePlan, available_count: usize, step_duration: Option<Duration>) -> bool {
    let planned_count = BTreeSet::from_iter(stage.shares.iter().map(|share| share.member_id)).len() as u32;
    let active_count = get_active_members(stage).len();
    let planned_work = Duration::from_millis(stage.load.milliseconds.into()) * planned_count;
    2 * active_count < available_count
        && step_duration.is_none_or(|duration| 2 * planned_work >= duration * active_count as u32)
}

/// A plan that is not young is also replaced to measure an idle replica, and to return to equal ranges.
///
/// The predicted gain is compared with `step_duration` if that exceeds the prediction. Otherwise the noise of overloaded
/// machines would cause a new plan at every review, whose handshakes add to the overload.
fn should_replace_plan(
    model: &CostModel,
    current: &Candidate,
    candidate: &Candidate,
    is_young: bool,
    step_duration: Option<Duration>,
) -> bool {
    if current == candidate {
        return false;
    }
    // The predictions omit the delay for which a replica was excluded.
    if !is_young && candidate.count_excluded_participants(model) < current.count_excluded_participants(model) {
        return true;
    }
    if has_long_steps(model) {
        return !is_young && long_steps::has_different_shares(model, current, candidate);
    }
    let current_seconds = current.predict_step_seconds(model);
    let gained_seconds = current_seconds - candidate.predict_step_seconds(model);
    let ratio = 1.0 - gained_seconds / current_seconds.max(step_duration.unwrap_or_default().as_secs_f64());
    if is_young {
        return ratio < URGENT_IMPROVEMENT;
    }
    let equal_ranges = routes::assign_equal_ranges(model);
    let is_simpler = candidate.assignment == equal_ranges && current.assignment != equal_ranges;
    ratio < REQUIRED_IMPROVEMENT
        || (is_simpler && ratio <= 1.0)
        || candidate.count_idle_unmeasured_replicas(model) < current.count_idle_unmeasured_replicas(model)
}

#[cfg(test)]
mod tests;
