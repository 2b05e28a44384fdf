//! Builds the public overview that the dashboard and `/metrics` show.

use shapeshift_gateway::overview::{
    Bottleneck, Contributor, Joiner, MemberOverview, MemberState, NodeCounters, Overview, StageOverview, Validation,
};
use shapeshift_protocol::ledger::{Ledger, StageLoad};
use shapeshift_protocol::status::{MemberStatus, StageStatus, Status};

use crate::handle::NodeStatus;

/// Credit outlives membership, so the list would grow for the whole run. `shapeshift usage` prints all of it.
const MAX_CONTRIBUTOR_COUNT: usize = 1000;

/// Selects what anyone may see: no addresses, invitations, API keys or account names.
pub(crate) fn create_overview(
    NodeStatus { identity, status, metrics, .. }: NodeStatus,
    ledger: Option<&Ledger>,
) -> Overview {
    let node = NodeCounters {
        uplink_bytes: metrics.uplink_bytes,
        downlink_bytes: metrics.downlink_bytes,
        connection_count: metrics.connection_count,
        rejected_message_count: status.rejected_message_count,
        peak_memory_bytes: metrics.peak_memory_bytes,
        request_count: status.serving.request_count,
    };
    let identity = identity.to_string();
    let Some(ledger) = ledger else {
        return Overview {
            identity,
            activity: status.activity,
            wait_reasons: status.wait_reasons,
            node,
            ..Overview::default()
        };
    };
    let stages: Vec<_> = status.stages.iter().map(|stage| describe_stage(stage, &status, ledger)).collect();
    let plan = ledger.get_plan(status.saved_step + 1).filter(|_| ledger.is_training());
    let loads: Vec<_> = plan.iter().flat_map(|plan| &plan.stages).map(|stage| stage.load).collect();
    let joiners = ledger.get_join_queue().into_iter();
    let bottleneck = if status.is_availability_unknown {
        Some(Bottleneck { stage_index: 0, reason: "which has no reachable coordinator".into() })
    } else {
        find_bottleneck(&stages, &loads)
    };
    Overview {
        identity,
        context_length: None,
        is_availability_unknown: status.is_availability_unknown,
        is_initialized: status.is_initialized,
        saved_step: status.saved_step,
        saved_tokens: status.saved_tokens,
        total_steps: status.total_steps,
        is_paused: status.is_paused,
        training_loss: status.training_loss,
        validation: status
            .serving
            .validation
            .map(|result| Validation { step: result.position.step, loss: result.loss }),
        epoch: status.epoch,
        pending_epoch: status.pending_epoch,
        rotation_count: status.rotation_count,
        rotation_interval_seconds: ledger.rotation_interval.as_secs_f64(),
        bottleneck,
        stages,
        join_queue: joiners
            .map(|(identity, stage_index)| Joiner { identity: identity.to_string(), stage_index })
            .collect(),
        contributors: list_contributors(ledger),
        activity: status.activity,
        wait_reasons: status.wait_reasons,
        warnings: status.warnings,
        node,
    }
}

fn describe_stage(stage: &StageStatus, status: &Status, ledger: &Ledger) -> StageOverview {
    let describe_member = |member: &MemberStatus| {
        let state = match member {
            MemberStatus { is_replica: true, is_available: true, .. } => MemberState::Available,
            MemberStatus { is_replica: true, .. } => MemberState::Unavailable,
            _ if ledger.admission.is_active(ledger.find_member_id(&member.identity)?) => MemberState::Learner,
            _ => return None,
        };
        Some(MemberOverview {
            identity: member.identity.to_string(),
            state,
            is_coordinator: status.coordinator == Some(member.identity),
            microbatch_count: member.microbatch_count,
        })
    };
    StageOverview {
        is_guarded: stage.guarded,
        quorum_size: ledger.get_quorum_size(stage.stage_index),
        available_quorum_replica_count: stage.available_quorum_replica_count,
        members: stage.members.iter().filter_map(describe_member).collect(),
    }
}

/// Names the most depleted stage that cannot save, or else the one with the largest planned load.
fn find_bottleneck(stages: &[StageOverview], loads: &[StageLoad]) -> Option<Bottleneck> {
    let blocked_stages = stages.iter().enumerate().filter_map(|(stage_index, stage)| {
        let available_count = stage.available_quorum_replica_count;
        (available_count < stage.quorum_size).then_some((available_count, stage_index, stage.quorum_size))
    });
    if let Some((available_count, stage_index, quorum_size)) = blocked_stages.min() {
        let reason = format!("which has {available_count} of the {quorum_size} replicas that a save needs");
        return Some(Bottleneck { stage_index, reason });
    }
    let (stage_index, load) = loads.iter().enumerate().max_by_key(|(_, load)| load.milliseconds)?;
    let resource = if load.is_compute_bound { "compute" } else { "uplink" };
    let reason = format!("whose busiest replica needs an estimated {} ms of {resource} a step", load.milliseconds);
    (load.milliseconds > 0).then_some(Bottleneck { stage_index, reason })
}

fn list_contributors(ledger: &Ledger) -> Vec<Contributor> {
    let mut volunteers = ledger.metering.create_report().volunteers;
    volunteers.sort_by(|first, second| second.share.total_cmp(&first.share));
    let contributors = volunteers.into_iter().take(MAX_CONTRIBUTOR_COUNT).map(|volunteer| Contributor {
        identity: volunteer.identity,
        training_tokens: volunteer.training_tokens,
        served_tokens: volunteer.served_tokens,
        share: volunteer.share,
    });
    contributors.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocked_stage_takes_precedence_over_the_slowest() {
        let find_index = |replica_counts: [usize; 3], milliseconds: &[u32]| {
            let stages = replica_counts.map(|count| StageOverview {
                is_guarded: false,
                quorum_size: 2,
                available_quorum_replica_count: count,
                members: Vec::new(),
            });
            let loads: Vec<_> =
                milliseconds.iter().map(|&milliseconds| StageLoad { milliseconds, is_compute_bound: true }).collect();
            find_bottleneck(&stages, &loads).map(|bottleneck| bottleneck.stage_index)
        };
        assert_eq!(find_index([3, 3, 3], &[]), None);
        assert_eq!(find_index([3, 2, 3], &[5, 9, 5]), Some(1));
        assert_eq!(find_index([1, 2, 0], &[5, 9, 5]), Some(2));
    }
}
