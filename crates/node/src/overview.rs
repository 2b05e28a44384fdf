//! Builds the public overview that the dashboard and `/metrics` show.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use shapeshift_gateway::overview::{
    Bottleneck, Contributor, FormerMember, Joiner, MemberOverview, MemberState, NodeCounters, Overview, StageOverview,
    StepProgress, Timeline, Validation,
};
use shapeshift_protocol::ledger::admission::AdmissionStatus;
use shapeshift_protocol::ledger::{Ledger, MemberId};
use shapeshift_protocol::message;
use shapeshift_protocol::status::{MemberStatus, StageStatus, Status};

use crate::dataset::DATASET_WAIT_REASON;
use crate::handle::NodeStatus;
use crate::history::get_unix_seconds;

/// Credit outlives membership, so the list would grow for the whole run. `shapeshift usage` prints all of it.
const MAX_CONTRIBUTOR_COUNT: usize = 1000;
const MAX_FORMER_MEMBER_COUNT: usize = 1000;
/// Peers send several heartbeats in this time.
const ISOLATION_THRESHOLD: Duration = Duration::from_secs(5);
const ISOLATION_REASON: &str =
    "this node receives nothing from any peer, so the figures below may be outdated; check its network connection";

/// What an overview needs besides the status and the ledger.
#[derive(Default)]
pub(crate) struct OverviewState {
    /// When `local` will end training.
    training_deadline: Option<Instant>,
    /// The number of received bytes, and when it last changed.
    last_receipt: Option<(u64, Instant)>,
}

impl OverviewState {
    pub fn set_time_limit(&mut self, limit: Option<Duration>) {
        self.training_deadline = limit.and_then(|limit| Instant::now().checked_add(limit));
    }

    pub fn create_overview(&mut self, status: NodeStatus, ledger: Option<&Ledger>) -> Overview {
        let link_error = (status.status.serving.unreachable_stage_index)
            .map(|stage_index| format!("this node can connect to too few replicas of stage {stage_index}"));
        let (mut overview, now) = (describe_run(status, ledger), Instant::now());
        overview.serving_error = match ledger.filter(|ledger| ledger.get_served_position().is_some()) {
            None => Some("the run has no version that has passed a check".to_owned()),
            Some(_) if overview.is_availability_unknown => Some("this node reaches no coordinator".to_owned()),
            Some(ledger) => {
                shapeshift_protocol::serving::check_stages(ledger, None).err().map(|it| it.to_string()).or(link_error)
            }
        };
        overview.time_limit_seconds = self.training_deadline.map(|deadline| (deadline - now).as_secs_f64());
        self.last_receipt.take_if(|(byte_count, _)| *byte_count != overview.node.downlink_bytes);
        let (_, receipt_time) = *self.last_receipt.get_or_insert((overview.node.downlink_bytes, now));
        // A first voter receives nothing until the others start.
        let has_had_peers = overview.is_initialized;
        if has_had_peers && overview.is_availability_unknown && now - receipt_time > ISOLATION_THRESHOLD {
            overview.wait_reasons.insert(0, ISOLATION_REASON.into());
            (overview.activity, overview.bottleneck) = ("disconnected from all peers".into(), None);
        }
        overview
    }
}

/// Selects what anyone may see: no addresses, invitations, API keys or account names.
fn describe_run(node_status: NodeStatus, ledger: Option<&Ledger>) -> Overview {
    let NodeStatus { identity, addresses, mut status, metrics } = node_status;
    let texts = status.wait_reasons.iter_mut().chain(&mut status.warnings).chain([&mut status.activity]);
    texts.for_each(|text| remove_addresses(text, &addresses));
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
            is_joining: true,
            node,
            ..Overview::default()
        };
    };
    let stages: Vec<_> = status.stages.iter().map(|stage| describe_stage(stage, &status, ledger)).collect();
    let joiners = ledger.get_join_queue().into_iter();
    let bottleneck = if status.is_availability_unknown {
        Some(Bottleneck { stage_index: 0, resource: None, reason: "which has no reachable coordinator".into() })
    } else {
        find_bottleneck(&stages, status.bottleneck)
    };
    Overview {
        identity,
        context_length: None,
        serving_error: None,
        is_availability_unknown: status.is_availability_unknown,
        is_initialized: status.is_initialized,
        saved_step: status.saved_step,
        is_saved_step_unconfirmed: status.has_unconfirmed_step(),
        saved_tokens: status.saved_tokens,
        batch_tokens: status.batch_tokens,
        remaining_tokens: ledger.count_remaining_tokens(),
        is_joining: false,
        total_steps: status.total_steps,
        is_paused: status.is_paused,
        training_loss: status.training_loss,
        validation: describe_validation(ledger),
        learning_rates: list_learning_rates(ledger, status.saved_step + 1),
        time_limit_seconds: None,
        epoch_age_seconds: ledger.get_epoch_start().map(|start| (get_unix_seconds() - start.as_secs_f64()).max(0.0)),
        former_members: list_former_members(ledger),
        timeline: describe_timeline(ledger),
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

/// Removes the node's own `addresses` from `text`, and the cause of a dataset's failure, which may name its store.
fn remove_addresses(text: &mut String, addresses: &[String]) {
    *text = text.replace(&format!(" {addresses:?}"), "");
    addresses.iter().for_each(|address| *text = text.replace(&format!(" {address}"), ""));
    if let Some(index) = text.find(DATASET_WAIT_REASON) {
        text.replace_range(index + DATASET_WAIT_REASON.len().., "; `shapeshift status` gives the cause");
    }
}

/// Returns the learning rate of each group of parameters in `step`.
pub(crate) fn list_learning_rates(ledger: &Ledger, step: u64) -> BTreeMap<&'static str, f32> {
    let (config, scale) = (&ledger.get_config().optimizer, ledger.get_learning_rate_scale(step));
    let peak_rates = [
        ("muon", config.muon_learning_rate),
        ("boundary", config.boundary_learning_rate),
        ("embedding", config.embedding_learning_rate),
        ("head", config.head_learning_rate),
    ];
    peak_rates.map(|(group, peak_rate)| (group, peak_rate * scale)).into()
}

fn describe_validation(ledger: &Ledger) -> Option<Validation> {
    let (result, config) = (ledger.serving.validation.as_ref()?, ledger.get_config());
    let sequence_count = config.serving.get_validation_sequence_count(&config.model).max(result.dataset_losses.len());
    let periodic_token_count = sequence_count * config.model.sequence_length;
    Some(Validation {
        step: result.position.step,
        loss: result.loss,
        token_count: result.token_count,
        may_be_periodic: result.token_count <= periodic_token_count as u64,
    })
}

/// Returns the operator of `member_id`, unless the member is its own.
fn find_other_operator(ledger: &Ledger, member_id: MemberId) -> Option<String> {
    let identity = ledger.members.get(&member_id)?.public_key;
    ledger.get_operator(member_id).filter(|operator| *operator != identity).map(|operator| operator.to_string())
}

/// Lists those that left last.
fn list_former_members(ledger: &Ledger) -> Vec<FormerMember> {
    let records = ledger.admission.records.iter();
    let mut records = Vec::from_iter(
        records.filter(|(_, record)| matches!(record.status, AdmissionStatus::Inactive | AdmissionStatus::Removed)),
    );
    records.sort_by_key(|(_, record)| Reverse(record.exposure.last().map(|interval| interval.last_epoch)));
    let members = records.into_iter().take(MAX_FORMER_MEMBER_COUNT).filter_map(|(member_id, record)| {
        let member = ledger.members.get(member_id)?;
        Some(FormerMember {
            identity: member.public_key.to_string(),
            operator: find_other_operator(ledger, *member_id),
            stage_index: member.stage_index,
            is_removed: record.status == AdmissionStatus::Removed,
            suspension_end_epoch: ledger.get_suspension_end(*member_id),
        })
    });
    members.collect()
}

pub(crate) fn describe_timeline(ledger: &Ledger) -> Timeline {
    let ancestors = ledger.checkpoints.retained.iter().filter(|checkpoint| !checkpoint.is_abandoned);
    let checkpoints = ancestors.map(|checkpoint| (checkpoint.saved.position.step, checkpoint.saved.position.epoch));
    Timeline { first_epoch: ledger.checkpoints.timeline_epoch, checkpoints: checkpoints.collect() }
}

fn describe_stage(stage: &StageStatus, status: &Status, ledger: &Ledger) -> StageOverview {
    let describe_member = |member: &MemberStatus| {
        let member_id = ledger.find_member_id(&member.identity)?;
        let state = match member {
            MemberStatus { is_replica: true, is_available: true, .. } => MemberState::Available,
            MemberStatus { is_replica: true, .. } => MemberState::Unavailable,
            _ if ledger.admission.is_active(member_id) => MemberState::Learner,
            _ => return None,
        };
        Some(MemberOverview {
            identity: member.identity.to_string(),
            operator: find_other_operator(ledger, member_id),
            state,
            is_open: !ledger.is_quorum_member(member_id),
            is_quarantined: member.quarantine.is_some(),
            is_coordinator: status.coordinator == Some(member.identity),
            microbatch_count: member.microbatch_count,
        })
    };
    // A repair repeats passes, and the last stage runs both passes in its backward job.
    let get_fraction = |count: u32| (f64::from(count) / f64::from(ledger.get_config().get_microbatch_count())).min(1.0);
    let [forward, backward] = stage.metrics.pass_counts.map_or([0; 2], |counts| counts.1).map(get_fraction);
    StageOverview {
        gradient_norm: stage.metrics.gradient_norm.map(|(_, norm)| norm),
        step_progress: StepProgress { forward: forward.max(backward), backward },
        is_guarded: stage.guarded,
        quorum_size: ledger.get_quorum_size(stage.stage_index),
        available_quorum_replica_count: stage.available_quorum_replica_count,
        members: stage.members.iter().filter_map(describe_member).collect(),
    }
}

/// Names the most depleted stage that cannot save, or else the `measured` one.
fn find_bottleneck(stages: &[StageOverview], measured: Option<message::Bottleneck>) -> Option<Bottleneck> {
    let blocked_stages = stages.iter().enumerate().filter_map(|(stage_index, stage)| {
        let available_count = stage.available_quorum_replica_count;
        (available_count < stage.quorum_size).then_some((available_count, stage_index, stage.quorum_size))
    });
    if let Some((available_count, stage_index, quorum_size)) = blocked_stages.min() {
        let reason = format!("which has {available_count} of the {quorum_size} voting replicas that a save needs");
        return Some(Bottleneck { stage_index, resource: None, reason });
    }
    measured.map(|it| Bottleneck {
        stage_index: it.stage_index,
        resource: Some(it.resource.get_name()),
        reason: it.to_string(),
    })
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
    fn overview_has_neither_an_address_nor_the_url_of_the_dataset() {
        let addresses = vec!["192.0.2.7:4000".to_owned(), "http://relay.example:3340".to_owned()];
        let dataset_reason = format!("{DATASET_WAIT_REASON}: http://store.example/token/manifest.json: 503");
        let status = Status {
            activity: format!("waiting: {dataset_reason}"),
            wait_reasons: vec![format!("check that its addresses {addresses:?} accept UDP"), dataset_reason.clone()],
            warnings: vec![
                format!("for a scheduled dataset, {dataset_reason}"),
                format!("the relay {} is unreachable", addresses[1]),
            ],
            ..Status::default()
        };
        let identity = shapeshift_protocol::identity::PublicKey([1; 32]);
        let overview = describe_run(NodeStatus { identity, addresses, status, metrics: Default::default() }, None);
        assert_eq!(overview.wait_reasons[0], "check that its addresses accept UDP");
        let text = serde_json::to_string(&overview).unwrap();
        assert!(text.contains(DATASET_WAIT_REASON) && !text.contains("example") && !text.contains("192.0"), "{text}");
    }

    #[test]
    fn blocked_stage_takes_precedence_over_the_slowest() {
        let find_index = |replica_counts: [usize; 3], measured_index: Option<usize>| {
            let stages = replica_counts.map(|count| StageOverview {
                quorum_size: 2,
                available_quorum_replica_count: count,
                ..StageOverview::default()
            });
            let resource = message::Resource::Disk;
            let measured =
                measured_index.map(|stage_index| message::Bottleneck { stage_index, resource, milliseconds: 9 });
            find_bottleneck(&stages, measured).map(|bottleneck| bottleneck.stage_index)
        };
        assert_eq!(find_index([3, 3, 3], None), None);
        assert_eq!(find_index([3, 2, 3], Some(1)), Some(1));
        assert_eq!(find_index([1, 2, 0], Some(1)), Some(2));
    }
}
