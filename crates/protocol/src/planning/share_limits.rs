//! Keeps each replica's share within its memory, because it holds the share's tensors until the step is saved.

use super::cost_model::{Assignment, CostModel, count_microbatches};
use super::measurements::Performances;
use super::shards::MAX_OWNER_SLOWDOWN;
use crate::ledger::{Ledger, MemberId, Plan};
use crate::message::Performance;

/// Whether members with `performances` can hold a batch together. One without a report can hold any share.
pub(crate) fn can_hold_batch<'a>(ledger: &Ledger, performances: impl Iterator<Item = Option<&'a Performance>>) -> bool {
    let max_counts = performances.map(|performance| performance?.max_microbatch_count);
    let total_count = max_counts.map(|count| count.unwrap_or(u32::MAX)).fold(0, u32::saturating_add);
    total_count >= ledger.get_config().get_microbatch_count()
}

/// Whether a plan gives `member_id` more than its memory allows, as it can once the member replaces a failed one.
pub(crate) fn has_excessive_share(ledger: &Ledger, member_id: MemberId, performance: &Performance) -> bool {
    let Some((max_count, stage_index)) = performance.max_microbatch_count.zip(ledger.get_member_stage(member_id))
    else {
        return false;
    };
    let count_owned = |plan: &Plan| match &plan.stages[stage_index] {
        stage if stage.shares.iter().all(|share| share.is_active) => {
            stage.shares.iter().filter(|share| share.member_id == member_id).map(|share| share.microbatch_count).sum()
        }
        stage => stage.get_microbatch_owners().iter().filter(|owner| **owner == member_id).count() as u32,
    };
    ledger.plans.iter().any(|plan| count_owned(plan) > max_count)
}

/// Makes the plans give the replicas at `indices` neither microbatches nor shards, unless the others cannot hold the batch.
pub(super) fn exclude_replicas(model: &mut CostModel, stage_index: usize, indices: &[usize]) {
    let stage = &model.stages[stage_index];
    let others = (0..stage.len()).filter(|index| !indices.contains(index));
    let max_count = others.map(|index| model.get_max_count(&stage[index])).fold(0, usize::saturating_add);
    let slowest_seconds = stage.iter().map(|replica| replica.reduction_seconds).fold(0.0, f64::max);
    for index in indices.iter().filter(|_| max_count >= model.microbatch_count) {
        let replica = &mut model.stages[stage_index][*index];
        (replica.is_measured, replica.reduction_seconds) = (true, 2.0 * MAX_OWNER_SLOWDOWN * slowest_seconds);
        model.max_counts.insert(replica.member_id, 0);
    }
}

/// Gives the microbatches beyond a replica's limit to those that would be the least busy with them, as far as they fit.
pub(super) fn limit_shares(model: &CostModel, mut assignment: Assignment) -> Assignment {
    for (stage, owners) in model.stages.iter().zip(&mut assignment).filter(|_| !model.max_counts.is_empty()) {
        let max_counts = Vec::from_iter(stage.iter().map(|replica| model.get_max_count(replica)));
        let mut counts = count_microbatches(stage.len(), owners);
        let (mut moved_indices, mut recipients) = (Vec::new(), Vec::new());
        for (microbatch_index, &owner) in owners.iter().enumerate().rev() {
            let get_seconds = |index: &usize| (counts[*index] + 1) as f64 * stage[*index].get_service_seconds();
            let candidates = (0..stage.len()).filter(|index| counts[*index] < max_counts[*index]);
            if counts[owner] > max_counts[owner]
                && let Some(recipient) =
                    candidates.min_by(|left, right| get_seconds(left).total_cmp(&get_seconds(right)))
            {
                (counts[owner], counts[recipient]) = (counts[owner] - 1, counts[recipient] + 1);
                moved_indices.push(microbatch_index);
                recipients.push(recipient);
            }
        }
        // Consecutive microbatches keep the plan short.
        recipients.sort_unstable();
        moved_indices.into_iter().zip(recipients).for_each(|(index, recipient)| owners[index] = recipient);
    }
    assignment
}

/// Whether `plan` needs a new attempt, because a replica with a limit would keep the tensors of its previous share too.
pub(crate) fn requires_new_attempt(ledger: &Ledger, plan: &Plan, performances: &Performances) -> bool {
    plan.first_step <= ledger.get_saved_step() + 1
        && ledger.get_plan(plan.first_step).is_some()
        && performances.iter().any(|(id, it)| it.max_microbatch_count.is_some() && ledger.is_available(*id))
}
