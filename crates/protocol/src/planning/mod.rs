//! Divides each stage's work among its replicas, from their measured speeds, uplinks and round trips.
//!
//! The planner builds a few candidate plans, predicts the step time of each, and prefers the simplest one that is
//! nearly the best. `journal/planning.md` compares them.

mod cost_model;
mod link_survey;
mod routes;
mod shards;
mod speed_estimate;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use rand::Rng;

use self::cost_model::{Assignment, CostModel};
pub(crate) use self::link_survey::LinkSurvey;
pub(crate) use self::speed_estimate::{PassKind, SpeedEstimate};
use crate::config::Routing;
use crate::control::Performance;
use crate::ledger::{Ledger, MemberId, Plan, Share, StagePlan};

/// When many replicas return at once, the plan waits this long for the rest of them.
const SETTLING_TIME: Duration = Duration::from_millis(500);
/// How often a plan that still covers the available replicas is compared with new measurements.
const REVIEW_INTERVAL: Duration = Duration::from_secs(2);
/// A plan replaces a simpler or an existing one only if its predicted step time is below this fraction of theirs.
/// Measurements are noisy, and every change of routes costs handshakes.
const REQUIRED_IMPROVEMENT: f64 = 0.95;

#[derive(Default)]
pub(crate) struct Planner {
    /// Since when the running step has needed a new plan.
    deficit_time: Option<Instant>,
    review_time: Option<Instant>,
}

impl Planner {
    /// Returns a plan if the newest one does not fit the available replicas, or if a faster one exists.
    ///
    /// `next_step` is the first step that has not started, or `None` if it may start before a plan could arrive.
    pub fn decide_plan(
        &mut self,
        ledger: &Ledger,
        now: Instant,
        next_step: Option<u64>,
        performances: &BTreeMap<MemberId, &Performance>,
        rng: &mut impl Rng,
    ) -> Option<Plan> {
        let stage_indices = || 0..ledger.get_stage_count();
        let get_available = |stage_index| ledger.get_available_replicas(stage_index).collect::<BTreeSet<_>>();
        if ledger.saved.is_none() || stage_indices().any(|stage_index| get_available(stage_index).is_empty()) {
            self.deficit_time = None;
            return None;
        }
        let routing = ledger.get_config().training.routing;
        let is_depleted = |plan: &Plan| {
            stage_indices().any(|index| {
                let has_worker = plan.stages[index].get_active_shares().next().is_some();
                !has_worker || 2 * get_active_members(&plan.stages[index]).len() < get_available(index).len()
            })
        };
        if ledger.plans.is_empty() || ledger.plans.iter().any(is_depleted) {
            let is_everyone_back = stage_indices().all(|index| get_available(index) == ledger.replicas[index]);
            let is_settled = now - *self.deficit_time.get_or_insert(now) >= SETTLING_TIME;
            return (is_everyone_back || is_settled).then(|| {
                let model = CostModel::new(ledger, performances);
                build_plan(&model, &choose_assignment(&model, routing, rng), ledger.get_saved_step() + 1)
            });
        }
        self.deficit_time = None;
        let (first_step, newest) = (next_step?, ledger.plans.last()?);
        let is_outdated = stage_indices().any(|index| {
            let stage = &newest.stages[index];
            stage.shares.iter().any(|share| !share.is_active) || get_active_members(stage) != get_available(index)
        });
        let is_review_due =
            routing == Routing::Measured && self.review_time.is_none_or(|time| now - time >= REVIEW_INTERVAL);
        if !is_outdated && !is_review_due {
            return None;
        }
        self.review_time = Some(now);
        let model = CostModel::new(ledger, performances);
        let assignment = choose_assignment(&model, routing, rng);
        let is_faster = || {
            let current = model.read_assignment(newest);
            model.predict_step_seconds(&assignment) < REQUIRED_IMPROVEMENT * model.predict_step_seconds(&current)
        };
        let has_stale_shards = || shards::has_slow_owner(&model, newest);
        (is_outdated || is_faster() || has_stale_shards()).then(|| build_plan(&model, &assignment, first_step))
    }
}

fn get_active_members(stage: &StagePlan) -> BTreeSet<MemberId> {
    stage.get_active_shares().map(|share| share.member_id).collect()
}

fn choose_assignment(model: &CostModel, routing: Routing, rng: &mut impl Rng) -> Assignment {
    if routing == Routing::Random {
        return routes::assign_random_routes(model, rng);
    }
    let mut best = routes::assign_ranges(model, |_| 1.0);
    if !model.has_compute_times {
        return best;
    }
    let mut best_seconds = model.predict_step_seconds(&best);
    let proportional = routes::assign_ranges(model, |replica| 1.0 / replica.get_service_seconds());
    for candidate in [proportional, routes::assign_fastest_routes(model)] {
        let seconds = model.predict_step_seconds(&candidate);
        if seconds < REQUIRED_IMPROVEMENT * best_seconds {
            (best, best_seconds) = (candidate, seconds);
        }
    }
    best
}

/// Encodes `assignment` as runs. A replica without work gets an empty share, so that it can take over a failed one's.
fn build_plan(model: &CostModel, assignment: &Assignment, first_step: u64) -> Plan {
    let stages = model.stages.iter().zip(assignment).enumerate().map(|(stage_index, (stage, owners))| {
        let runs = owners.chunk_by(|first, second| first == second).map(|run| (run[0], run.len() as u32));
        let idle = (0..stage.replicas.len()).filter(|replica_index| !owners.contains(replica_index));
        let mut shard_weights = shards::choose_shard_weights(model, stage_index, owners);
        let shares =
            runs.chain(idle.map(|replica_index| (replica_index, 0))).map(|(replica_index, microbatch_count)| Share {
                member_id: stage.replicas[replica_index].member_id,
                microbatch_count,
                shard_weight: std::mem::take(&mut shard_weights[replica_index]),
                is_active: true,
            });
        StagePlan { revision: 0, shares: shares.collect(), load: model.predict_stage_load(stage_index, owners) }
    });
    Plan { first_step, stages: stages.collect() }
}

#[cfg(test)]
mod tests;
