//! A node's account of the run and of itself, for `status`, the dashboard and metrics. It contains no secrets.

mod checkpoints;
mod recovery;
mod verification;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use self::checkpoints::{CheckpointStatus, PublishedModelStatus};
use self::checkpoints::{
    describe_dropped_checkpoints, describe_failed_rollback, describe_fallback, describe_pending_pins,
    describe_rollback_wait, describe_served_step, describe_unchecked_publications, list_checkpoints,
    list_published_models,
};
pub use self::recovery::{HALTED_ACTIVITY, HistoryStatus, LedgerQueryResult, REPLAY_WAIT_REASON, UPGRADE_WAIT_REASON};
pub use self::verification::{VerdictStatus, VerificationStatus};
use crate::event::{QuarantineCause, omit_zero_loss};
use crate::identity::PublicKey;
use crate::ledger::Ledger;
use crate::ledger::serving::Validation;
use crate::message::{Bottleneck, ExpiryNotice, RecoveryRefusal, StageMetrics};
use crate::version::Position;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// This node's stage; `None` until it is admitted.
    pub stage_index: Option<usize>,
    /// One line that says what this node is doing or waiting for.
    pub activity: String,
    /// Whether the ledger has confirmed this process. If not, the fields about the run may be outdated.
    pub is_registered: bool,
    pub is_lead: bool,
    pub is_coordinator: bool,
    pub coordinator: Option<PublicKey>,
    /// The newest position that this node holds, saved or not.
    pub held_position: Option<Position>,
    pub download: Option<DownloadProgress>,
    pub rejected_message_count: u64,
    pub ledger_index: u64,
    /// This process has confirmed that no restart with one old disk a stage can lose the entries up to this index.
    #[serde(default)]
    pub confirmed_ledger_index: u64,
    /// The saved step at `confirmed_ledger_index`.
    #[serde(default)]
    pub confirmed_step: Option<u64>,
    /// Changes when the node restarts or replaces its history. The indices and steps of two statuses are comparable only
    /// if this is equal. Nodes of 0.3.0 omit it.
    #[serde(default)]
    pub history_id: u32,
    /// The protocol version of the ledger.
    #[serde(default)]
    pub protocol_version: u32,
    /// Whether the initial weights are saved.
    pub is_initialized: bool,
    pub saved_step: u64,
    /// The step of the version that new answers use.
    #[serde(default)]
    pub served_step: Option<u64>,
    /// Why that is not the saved step.
    #[serde(default)]
    pub served_step_reason: Option<String>,
    pub saved_tokens: u64,
    /// The tokens of the next step.
    #[serde(default)]
    pub batch_tokens: usize,
    pub total_steps: u64,
    /// The number of steps in flight that the coordinator has chosen.
    #[serde(default)]
    pub steps_in_flight: u64,
    /// What limits the rate of steps, once that is measured.
    #[serde(default)]
    pub bottleneck: Option<Bottleneck>,
    pub epoch: u64,
    pub rotation_count: u64,
    /// The epoch of the rotation in progress.
    pub pending_epoch: Option<u64>,
    pub is_paused: bool,
    pub training_loss: Option<f32>,
    /// The founders' factor on the learning rates of the next step, unless it is 1.
    #[serde(default)]
    pub learning_rate_factor: Option<f32>,
    /// The settings that proposals have changed.
    #[serde(default)]
    pub changed_settings: BTreeMap<String, String>,
    /// The fraction of the next step's tokens from each dataset, by the digest of its manifest.
    #[serde(default)]
    pub datasets: BTreeMap<String, f64>,
    /// The changes of settings and datasets that start at a later step.
    #[serde(default)]
    pub pending_changes: Vec<String>,
    /// The complete checkpoints, by step.
    #[serde(default)]
    pub checkpoints: Vec<CheckpointStatus>,
    #[serde(default)]
    pub published_models: Vec<PublishedModelStatus>,
    /// Why the run has paused itself.
    #[serde(default)]
    pub divergence: Option<String>,
    #[serde(default)]
    pub verification: VerificationStatus,
    pub serving: ServingStatus,
    pub stages: Vec<StageStatus>,
    /// Whether no coordinator is reachable to record failures, so that `stages` may count failed replicas as available.
    #[serde(default)]
    pub is_availability_unknown: bool,
    /// Why the run or this node is not making progress. Empty when all is well.
    pub wait_reasons: Vec<String>,
    /// What the founders should act on although the run makes progress.
    pub warnings: Vec<String>,
    /// This node's position among those that wait for admission, counted from 1.
    pub queue_position: Option<usize>,
    /// Present for a few seconds after the coordinator has dropped an expired proposal that this node submitted.
    #[serde(default)]
    pub expiry_notice: Option<ExpiryNotice>,
    /// Why this node, which is leaving, has not handed its stage over yet.
    #[serde(default)]
    pub handover_wait_reason: Option<String>,
    /// Present for a few seconds after the first voter has refused a recovery that this node submitted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovery_refusal: Option<RecoveryRefusal>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DownloadProgress {
    pub received_bytes: u64,
    pub total_bytes: u64,
    pub remaining_seconds: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StageStatus {
    pub stage_index: usize,
    pub replica_count: usize,
    pub available_replica_count: usize,
    /// The replicas that count toward quorums, which excludes open members, and how many of them are available or
    /// quarantined.
    #[serde(default)]
    pub quorum_replica_count: usize,
    #[serde(default)]
    pub available_quorum_replica_count: usize,
    pub guarded: bool,
    pub members: Vec<MemberStatus>,
    /// Empty unless this node exports metrics.
    #[serde(skip)]
    pub metrics: StageMetrics,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MemberStatus {
    pub identity: PublicKey,
    /// False for a learner and for an evicted member.
    pub is_replica: bool,
    pub is_available: bool,
    /// Why a replica that still votes is not available for work.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quarantine: Option<QuarantineCause>,
    #[serde(default)]
    pub is_vetted: bool,
    /// The member's part of the next step.
    pub microbatch_count: u32,
}

impl Status {
    /// Whether a restart could still lose `saved_step`, as far as this process knows.
    pub fn has_unconfirmed_step(&self) -> bool {
        self.is_initialized && self.confirmed_step < Some(self.saved_step)
    }

    /// Returns the first reason for waiting, and how many more there are.
    pub fn summarize_wait_reasons(&self) -> Option<String> {
        let (first, others) = self.wait_reasons.split_first()?;
        Some(if others.is_empty() { first.clone() } else { format!("{first} (and {} more)", others.len()) })
    }

    /// The fields that follow from the ledger alone.
    pub fn from_ledger(ledger: &Ledger) -> Self {
        let saved_step = ledger.get_saved_step();
        let stages = list_member_statuses(ledger).into_iter().enumerate();
        let stages: Vec<_> = stages.map(|(index, members)| get_stage_status(ledger, index, members)).collect();
        let divergence = ledger.checkpoints.divergence.as_ref().map(ToString::to_string);
        let reasons = describe_rollback_wait(ledger).into_iter().chain(divergence.clone());
        let mut status = Self {
            ledger_index: ledger.index,
            protocol_version: ledger.get_protocol_version(),
            is_initialized: ledger.saved.is_some(),
            saved_step,
            served_step: ledger.get_served_position().map(|position| position.step),
            served_step_reason: describe_served_step(ledger),
            saved_tokens: ledger.count_saved_tokens(),
            batch_tokens: ledger.get_config().training.batch_tokens,
            total_steps: ledger.total_steps,
            steps_in_flight: ledger.get_target_depth(),
            epoch: ledger.get_saved_position().map_or(0, |position| position.epoch),
            rotation_count: ledger.rotation_count,
            pending_epoch: ledger.rotation.as_ref().map(|rotation| rotation.epoch),
            is_paused: ledger.is_paused,
            training_loss: ledger.saved.as_ref().and_then(|saved| omit_zero_loss(saved.training_loss)),
            checkpoints: list_checkpoints(ledger),
            published_models: list_published_models(ledger),
            learning_rate_factor: Some(ledger.get_learning_rate_factor(saved_step + 1)).filter(|factor| *factor != 1.0),
            changed_settings: ledger.get_setting_changes(),
            datasets: ledger
                .get_mixture()
                .list_fractions()
                .map(|(digest, fraction)| (hex::encode(digest.0), fraction))
                .collect(),
            pending_changes: ledger.list_pending_changes().map(ToString::to_string).collect(),
            wait_reasons: reasons.chain(stages.iter().filter_map(|stage| get_wait_reason(ledger, stage))).collect(),
            divergence,
            warnings: ledger
                .get_admission_warnings()
                .into_iter()
                .chain(describe_failed_rollback(ledger))
                .chain(describe_fallback(ledger))
                .chain(describe_dropped_checkpoints(ledger))
                .chain(describe_pending_pins(ledger))
                .chain(describe_unchecked_publications(ledger))
                .collect(),
            stages,
            verification: VerificationStatus::from_ledger(ledger),
            ..Self::default()
        };
        status.warnings.extend(status.verification.list_warnings(saved_step));
        status
    }
}

/// A status omits the departed members that are not among this many newest ones.
const LISTED_NEWEST_MEMBER_COUNT: usize = 1024;

/// Returns each stage's members, in one pass over them.
fn list_member_statuses(ledger: &Ledger) -> Vec<Vec<MemberStatus>> {
    let mut microbatch_counts = BTreeMap::<_, u32>::new();
    for stage in ledger.get_plan(ledger.get_saved_step() + 1).iter().flat_map(|plan| &plan.stages) {
        for run in stage.get_microbatch_owners().chunk_by(PartialEq::eq) {
            *microbatch_counts.entry(run[0]).or_default() += run.len() as u32;
        }
    }
    let mut stages = vec![Vec::new(); ledger.get_stage_count()];
    let newest_members = ledger.members.iter().rev().take(LISTED_NEWEST_MEMBER_COUNT);
    for (member_id, member) in BTreeMap::from_iter(ledger.list_present_members().chain(newest_members)) {
        stages[member.stage_index].push(MemberStatus {
            identity: member.public_key,
            is_replica: ledger.replicas[member.stage_index].contains(member_id),
            is_available: member.is_available,
            quarantine: member.quarantine,
            is_vetted: ledger.admission.is_vetted(*member_id),
            microbatch_count: microbatch_counts.get(member_id).copied().unwrap_or(0),
        });
    }
    stages
}

fn get_stage_status(ledger: &Ledger, stage_index: usize, members: Vec<MemberStatus>) -> StageStatus {
    StageStatus {
        stage_index,
        replica_count: ledger.replicas[stage_index].len(),
        available_replica_count: members.iter().filter(|member| member.is_available).count(),
        quorum_replica_count: ledger.get_quorum_replicas(stage_index).count(),
        available_quorum_replica_count: ledger.count_available_quorum_replicas(stage_index),
        guarded: ledger.get_config().placement.is_guarded(stage_index, ledger.get_stage_count()),
        members,
        metrics: StageMetrics::default(),
    }
}

/// Returns a vetted learner with a checkpoint of the saved version, as after a rollback to a former member's backup.
fn find_restored_learner(ledger: &Ledger, stage_index: usize) -> Option<PublicKey> {
    let digest = ledger.get_saved_version(stage_index)?.digest;
    let checkpoints = ledger.checkpoints.retained.iter().filter(|it| it.get_version(stage_index).digest == digest);
    let mut holders = checkpoints.flat_map(|checkpoint| ledger.get_checkpoint_holders(checkpoint, stage_index));
    let holder = holders.find(|id| !ledger.is_replica(**id) && ledger.is_active_quorum_member(**id))?;
    Some(ledger.members[holder].public_key)
}

fn get_wait_reason(ledger: &Ledger, stage: &StageStatus) -> Option<String> {
    let (stage_index, replica_count) = (stage.stage_index, stage.quorum_replica_count);
    let available_replica_count = stage.available_quorum_replica_count;
    let has_uncounted_member = stage.replica_count > replica_count || (ledger.saved.is_none() && !stage.guarded);
    let replicas = if has_uncounted_member { "vetted replicas" } else { "replicas" };
    let Some(saved) = ledger.get_saved_position() else {
        let required_count = ledger.get_start_size(stage_index);
        return (available_replica_count < required_count).then(|| {
            format!(
                "stage {stage_index} has {available_replica_count} of the {required_count} available {replicas} needed \
                 to start"
            )
        });
    };
    let quorum_size = ledger.get_quorum_size(stage_index);
    match available_replica_count {
        0 if stage.available_replica_count == 0
            && let Some(holder) = find_restored_learner(ledger, stage_index) =>
        {
            Some(format!(
                "stage {stage_index} has no available replica, but member {holder} has reported step {}; keep it running \
                 until a second vetted member has copied that step, and if newcomers wait for their admission, use \
                 `shapeshift propose recover`",
                saved.step
            ))
        }
        0 if stage.available_replica_count == 0 => Some(format!(
            "stage {stage_index} has no reachable replica that holds step {} of epoch {}; the run is stopped until one \
             returns",
            saved.step, saved.epoch
        )),
        count if count < quorum_size => Some(format!(
            "stage {stage_index} has {count} of {replica_count} {replicas} available; saves and rotation need a \
             majority of {quorum_size}"
        )),
        _ => None,
    }
}

/// Inference as one node sees it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ServingStatus {
    /// The versions that the ledger has pinned.
    pub pinned_versions: Vec<Position>,
    /// The most recent validation loss in the ledger.
    pub validation: Option<Validation>,
    /// Requests in progress at this gateway.
    pub request_count: usize,
    /// Whether an uncommitted charge awaits its write to disk. Only the node's own process reads it, before it exits.
    #[serde(skip)]
    pub has_unstored_charges: bool,
    /// The second or last stage, if this gateway can connect to none of its replicas. Only its own process reads it.
    #[serde(skip)]
    pub unreachable_stage_index: Option<usize>,
    /// How often this gateway has rebuilt a sequence's caches on a new route.
    pub failover_count: u64,
    /// The prefix caches of this gateway.
    #[serde(default)]
    pub prefix_cache_count: usize,
    /// The replicas that answers avoid because two other operators have contradicted their results.
    #[serde(default)]
    pub wrong_replicas: Vec<PublicKey>,
    /// Sequences with a key-value cache on this node.
    pub stream_count: usize,
    /// The memory set aside for those caches.
    pub cache_bytes: usize,
}
