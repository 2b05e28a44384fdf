//! Divides each stage's work among its available replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use super::Performance;
use crate::ledger::{Ledger, MemberId, Plan, Share, StagePlan};

/// When many replicas return at once, the plan waits this long for the rest of them.
const SETTLING_TIME: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Planner {
    /// Since when the running step has needed a new plan.
    deficit_time: Option<Instant>,
}

impl Planner {
    /// Returns a plan if the newest one does not fit the available replicas.
    ///
    /// `next_step` is the first step that has not started, or `None` if it may start before a plan could arrive.
    pub fn decide_plan(
        &mut self,
        ledger: &Ledger,
        now: Instant,
        next_step: Option<u64>,
        _performances: &BTreeMap<MemberId, Performance>,
    ) -> Option<Plan> {
        let stage_indices = || 0..ledger.get_stage_count();
        let get_available = |stage_index| ledger.get_available_replicas(stage_index).collect::<BTreeSet<_>>();
        if ledger.saved.is_none() || stage_indices().any(|stage_index| get_available(stage_index).is_empty()) {
            self.deficit_time = None;
            return None;
        }
        let unsaved_step = ledger.get_saved_step() + 1;
        let is_depleted = |plan: &Plan| {
            stage_indices().any(|index| 2 * get_active_members(&plan.stages[index]).len() < get_available(index).len())
        };
        if ledger.plans.is_empty() || ledger.plans.iter().any(is_depleted) {
            let is_everyone_back = stage_indices().all(|index| get_available(index) == ledger.replicas[index]);
            let is_settled = now - *self.deficit_time.get_or_insert(now) >= SETTLING_TIME;
            return (is_everyone_back || is_settled).then(|| create_plan(ledger, unsaved_step));
        }
        self.deficit_time = None;
        let newest = ledger.plans.last()?;
        let is_outdated = stage_indices().any(|index| {
            let stage = &newest.stages[index];
            stage.shares.iter().any(|share| !share.is_active) || get_active_members(stage) != get_available(index)
        });
        next_step.filter(|_| is_outdated).map(|first_step| create_plan(ledger, first_step))
    }
}

fn get_active_members(stage: &StagePlan) -> BTreeSet<MemberId> {
    stage.get_active_shares().map(|share| share.member_id).collect()
}

fn create_plan(ledger: &Ledger, first_step: u64) -> Plan {
    let total = ledger.get_config().get_microbatch_count();
    let plan_stage = |stage_index| {
        let members: Vec<_> = ledger.get_available_replicas(stage_index).collect();
        let get_start = |rank: usize| (u64::from(total) * rank as u64 / members.len() as u64) as u32;
        let shares = members.iter().enumerate().map(|(rank, member_id)| Share {
            member_id: *member_id,
            microbatch_count: get_start(rank + 1) - get_start(rank),
            shard_weight: 1,
            is_active: true,
        });
        StagePlan { revision: 0, shares: shares.collect() }
    };
    Plan { first_step, stages: (0..ledger.get_stage_count()).map(plan_stage).collect() }
}
