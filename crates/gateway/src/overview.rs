//! The public state of a run. The dashboard and `/metrics` show it to anyone, so it must hold no secrets.
//! `pseudonyms` must list every field that holds an identity.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// One node's view of its run.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Overview {
    /// This node's public key in hexadecimal.
    pub identity: String,
    /// The limit on prompt tokens plus generated tokens, or `None` if this node cannot serve the API.
    pub context_length: Option<usize>,
    /// Why the run cannot answer through this node, if it has a `context_length`.
    #[serde(skip)]
    pub serving_error: Option<String>,
    /// What this node is doing or waiting for.
    pub activity: String,
    /// Why the run is not making progress. Empty when all is well.
    pub wait_reasons: Vec<String>,
    /// What the founders should act on although the run makes progress.
    pub warnings: Vec<String>,
    /// Whether the run has formed and saved its initial weights.
    pub is_initialized: bool,
    /// The last saved step that this node has confirmed, so that no restart can lose it.
    pub saved_step: u64,
    /// Whether the node has confirmed no step since its start or a rollback, so that `saved_step` is only committed.
    pub is_saved_step_unconfirmed: bool,
    /// The tokens of all saved steps.
    pub saved_tokens: u64,
    /// The tokens of the next step.
    pub batch_tokens: usize,
    /// The tokens of all unsaved steps.
    pub remaining_tokens: u64,
    /// Whether this node has not been admitted yet, and so knows nothing of the run.
    pub is_joining: bool,
    /// The step at which training ends.
    pub total_steps: u64,
    /// Whether the founders have paused training.
    pub is_paused: bool,
    /// The loss of the last saved step, in nats per token.
    pub training_loss: Option<f32>,
    /// The latest validation result.
    pub validation: Option<Validation>,
    /// The next step's learning rate for each group of parameters.
    pub learning_rates: BTreeMap<&'static str, f32>,
    /// The time after which `local` ends training even if steps remain.
    pub time_limit_seconds: Option<f64>,
    /// The timeline of the last saved version.
    #[serde(skip)]
    pub timeline: Timeline,
    /// The epoch of the last saved version.
    pub epoch: u64,
    /// The time since the start of `epoch`, once the ledger has recorded that.
    pub epoch_age_seconds: Option<f64>,
    /// The epoch of the rotation in progress.
    pub pending_epoch: Option<u64>,
    /// The number of committed rotations.
    pub rotation_count: u64,
    /// The configured time between rotations.
    pub rotation_interval_seconds: f64,
    /// The stages, in pipeline order.
    pub stages: Vec<StageOverview>,
    /// Whether no coordinator is reachable, so that the members' states in `stages` may be outdated.
    pub is_availability_unknown: bool,
    /// The stage that limits throughput, if one does.
    pub bottleneck: Option<Bottleneck>,
    /// The identities that wait for their stage, next first.
    pub join_queue: Vec<Joiner>,
    /// The members that have most recently lost access to their stage.
    pub former_members: Vec<FormerMember>,
    /// The contributors with the most credit, in descending order.
    pub contributors: Vec<Contributor>,
    /// This node's counters.
    pub node: NodeCounters,
}

/// A validation loss.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Validation {
    /// The step that was evaluated.
    pub step: u64,
    /// The loss in nats per token.
    pub loss: f64,
    /// The number of scored tokens. Losses are comparable only if it is equal.
    pub token_count: u64,
    /// Whether `token_count` is within the periodic validation's limit, which a small validation split does not reach.
    pub may_be_periodic: bool,
}

/// The fractions of the oldest unsaved step's microbatches that have finished each pass in one stage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct StepProgress {
    pub forward: f64,
    pub backward: f64,
}

/// One stage and its members.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct StageOverview {
    /// The L2 norm, before clipping, of the gradient of a recently saved step.
    pub gradient_norm: Option<f32>,
    pub step_progress: StepProgress,
    /// Whether only vetted identities may hold the stage.
    pub is_guarded: bool,
    /// The number of available replicas that a save needs.
    pub quorum_size: usize,
    /// The available replicas that count toward `quorum_size`, which excludes open members.
    pub available_quorum_replica_count: usize,
    /// The replicas and learners.
    pub members: Vec<MemberOverview>,
}

/// A replica or a learner.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct MemberOverview {
    /// The public key in hexadecimal.
    pub identity: String,
    /// The key that earns its credit, unless that is `identity`.
    pub operator: Option<String>,
    /// Its part in the stage.
    pub state: MemberState,
    /// Whether it is not vetted, and so counts toward no quorum.
    pub is_open: bool,
    /// Whether it is unavailable for work but still votes.
    pub is_quarantined: bool,
    /// Whether it leads the ledger's consensus group.
    pub is_coordinator: bool,
    /// Its share of the next step.
    pub microbatch_count: u32,
}

/// A member that was evicted, suspended or removed.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct FormerMember {
    /// The public key in hexadecimal.
    pub identity: String,
    /// The key that its credit belongs to, unless that is `identity`.
    pub operator: Option<String>,
    /// The only stage to which it can return.
    pub stage_index: usize,
    /// Whether it can never return.
    pub is_removed: bool,
    /// The first epoch in which it may return, if that is in the future.
    pub suspension_end_epoch: Option<u64>,
}

/// A member's part in its stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberState {
    /// A reachable replica that follows the saved version.
    Available,
    /// A replica that is unreachable or behind.
    Unavailable,
    /// A member that is fetching the stage.
    Learner,
}

/// The stage that limits throughput.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Bottleneck {
    /// The stage.
    pub stage_index: usize,
    /// `compute`, `uplink`, `downlink`, `disk` or `latency`, or `None` if the stage cannot save.
    pub resource: Option<&'static str>,
    /// The cause, as a clause.
    pub reason: String,
}

/// An identity in the join queue.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Joiner {
    /// The public key in hexadecimal.
    pub identity: String,
    /// Its stage, once that is drawn.
    pub stage_index: Option<usize>,
}

/// A volunteer's credit.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Contributor {
    /// The public key in hexadecimal.
    pub identity: String,
    /// Tokens of saved training steps.
    pub training_tokens: u64,
    /// Tokens of charged answers.
    pub served_tokens: u64,
    /// The fraction of all credited work.
    pub share: f64,
}

/// Figures about the process that serves the overview.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct NodeCounters {
    /// Bytes sent to peers.
    pub uplink_bytes: u64,
    /// Bytes received from peers.
    pub downlink_bytes: u64,
    /// Open peer connections.
    pub connection_count: usize,
    /// Messages rejected for a wrong run, epoch, step or attempt.
    pub rejected_message_count: u64,
    /// The largest resident set size.
    pub peak_memory_bytes: u64,
    /// Inference requests in progress.
    pub request_count: usize,
}

/// The versions since the last rollback, and their ancestors.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timeline {
    /// The epoch with which the last rollback began it.
    pub first_epoch: u64,
    /// The step and epoch of each of its checkpoints.
    pub checkpoints: Vec<(u64, u64)>,
}

impl Timeline {
    /// Returns the step of the checkpoint with which the last rollback began this timeline, unless it has expired.
    pub fn find_first_step(&self) -> Option<u64> {
        self.checkpoints.iter().filter(|(_, epoch)| *epoch < self.first_epoch).map(|(step, _)| *step).max()
    }

    /// Returns the step of the last checkpoint that the later timeline `other` shares. If all of this one's have expired,
    /// the rollback was to a later checkpoint, and the oldest is shared.
    pub fn find_shared_step(&self, other: &Self) -> Option<u64> {
        let shared = self.checkpoints.iter().filter(|checkpoint| other.checkpoints.contains(checkpoint)).max();
        shared.or(self.checkpoints.iter().min()).map(|(step, _)| *step)
    }
}
