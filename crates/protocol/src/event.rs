//! Facts that a node reports for progress displays, histories and fault triggers. They contain no secrets.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shapeshift_model::compute::ResultKind;

use crate::identity::PublicKey;
pub use crate::ledger::QuarantineCause;
use crate::ledger::checkpoints::CheckpointCommand;
use crate::ledger::{Command, Ledger, Offense};
use crate::version::{Digest, Position, Version, VersionRecord};

/// The period of `Event::RotationDelayed`.
pub const DELAY_REPORT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// The ledger has confirmed this process. `saved` is the position from which it resumes.
    Registered {
        stage_index: usize,
        incarnation: u64,
        ledger_index: u64,
        saved: Option<Position>,
        /// That of the saved step. If all nodes were killed as it was saved, no history has its `Saved` event.
        training_loss: Option<f32>,
    },
    BecameLead,
    BecameCoordinator {
        term: u64,
    },
    /// A replica of stage 0 has begun the forward pass of a step.
    StepStarted {
        position: Position,
        attempt: u64,
    },
    /// This node's part of a step has passed a phase. Together these events trace the critical path.
    StepPhase {
        position: Position,
        phase: StepPhase,
    },
    /// This node has computed or fetched a version.
    VersionComputed {
        record: VersionRecord,
    },
    /// The version is on this node's disk.
    VersionDurable {
        version: Version,
    },
    /// The coordinator has proposed a commit record.
    SaveProposed {
        position: Position,
        is_rotation: bool,
    },
    /// The ledger has committed a version. `digest` and `holders` are those of this node's stage, and
    /// `replica_count` counts its quorum replicas.
    Saved {
        ledger_index: u64,
        position: Position,
        is_rotation: bool,
        training_loss: Option<f32>,
        digest: Digest,
        holders: Vec<PublicKey>,
        /// Those of `holders` that are open members, whose copies do not count.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        open_holders: Vec<PublicKey>,
        replica_count: usize,
    },
    /// The ledger has made a checkpoint the saved version. `digest` is that of this node's stage.
    RolledBack {
        ledger_index: u64,
        position: Position,
        /// The epoch in which the checkpoint was taken, which identifies its timeline.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        checkpoint_epoch: Option<u64>,
        digest: Digest,
    },
    RotationBegun {
        epoch: u64,
        after_step: u64,
    },
    /// Throughout the last `DELAY_REPORT_INTERVAL` a rotation was due, the coordinator was reachable, and a majority
    /// of every stage was available.
    RotationDelayed {
        saved_epoch: u64,
    },
    SeedProposed {
        epoch: u64,
        boundary_index: usize,
    },
    SeedReceived {
        epoch: u64,
        boundary_index: usize,
    },
    Aborted {
        attempt: u64,
    },
    /// A stage that had lost its majority continues with `replica_count` replicas, in a new attempt.
    StageShrunk {
        stage_index: usize,
        replica_count: usize,
    },
    /// A replica of this node's stage has become available or unavailable.
    AvailabilityChanged {
        member: PublicKey,
        is_available: bool,
    },
    /// The coordinator withholds work from a replica that is alive.
    Quarantined {
        member: PublicKey,
        cause: QuarantineCause,
    },
    DownloadStarted {
        version: Version,
        byte_count: u64,
    },
    /// This node holds the saved version again, after it fetched `byte_count` bytes.
    CaughtUp {
        version: Version,
        byte_count: u64,
    },
    /// This node has sent weights or an update of `version` to `peer`.
    StateSent {
        peer: PublicKey,
        version: Version,
    },
    /// At this gateway, two other operators have contradicted an inference result of `member`.
    WrongResult {
        member: PublicKey,
    },
    /// This node has recomputed a training result of `member`, and got another.
    WorkDisputed {
        member: PublicKey,
        step: u64,
        result: ResultKind,
    },
    /// The ledger has recorded a verdict on a member of this node's stage.
    VerdictRecorded {
        member: PublicKey,
        offense: Offense,
        saved_step: u64,
    },
    Rejected {
        peer: PublicKey,
        reason: String,
    },
    StorageFailed {
        reason: String,
    },
    /// A local file has failed its check when it was used. The node rebuilds it or fetches it again.
    CorruptionDetected {
        reason: String,
    },
    /// This node has seen a committed ledger that conflicts with its own, and has stopped.
    ForkDetected {
        saved: Option<Position>,
        other_saved: Option<Position>,
    },
    /// This node has replaced its ledger with one that lacks its last entries, after a fork or a recovery.
    HistorySetAside {
        saved: Option<Position>,
        other_saved: Option<Position>,
    },
    /// The ledger in which this process has registered continues a restart that has given up these entries.
    LossAccepted {
        ledger_indices: std::ops::Range<u64>,
    },
    /// This node exits for good, so its status can no longer list the proposals that a recovery has lost.
    ProposalsLost {
        warning: String,
    },
}

/// The phases of a step on one node, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StepPhase {
    FirstInputReceived,
    FirstForwardDone,
    LastInputReceived,
    LastForwardDone,
    FirstGradientReceived,
    FirstBackwardDone,
    LastGradientReceived,
    LastBackwardDone,
    Contributed,
    Gathered,
}

impl Event {
    /// The event that a node of `stage_index` reports for a command that `ledger` has just accepted.
    pub(crate) fn from_command(ledger: &Ledger, stage_index: usize, command: &Command) -> Option<Self> {
        let get_key = |member_id| ledger.members.get(member_id).map(|member| member.public_key);
        match command {
            Command::Save(save) => {
                let stage = &save.stages[stage_index];
                let open_holders = stage.holders.iter().filter(|holder| !ledger.is_quorum_replica(**holder));
                Some(Self::Saved {
                    ledger_index: ledger.index,
                    position: save.position,
                    is_rotation: save.training_loss.is_none() && stage.parent_digest.is_some(),
                    training_loss: omit_zero_loss(save.training_loss),
                    digest: stage.digest,
                    holders: stage.holders.iter().filter_map(get_key).collect(),
                    open_holders: open_holders.filter_map(get_key).collect(),
                    replica_count: ledger.get_quorum_replicas(stage_index).count(),
                })
            }
            &Command::BeginRotation { epoch, after_step } => Some(Self::RotationBegun { epoch, after_step }),
            Command::Checkpoint(CheckpointCommand::CompleteRollback { .. }) => {
                let Version { position, digest } = ledger.get_saved_version(stage_index)?;
                let mut versions = ledger.checkpoints.retained.iter().rev().map(|other| other.get_version(stage_index));
                let checkpoint_epoch = versions.find(|other| other.digest == digest).map(|other| other.position.epoch);
                Some(Self::RolledBack { ledger_index: ledger.index, position, checkpoint_epoch, digest })
            }
            Command::Verdict(verdict) if ledger.get_member_stage(verdict.member_id) == Some(stage_index) => {
                let (member, saved_step) = (get_key(&verdict.member_id)?, ledger.get_saved_step());
                Some(Self::VerdictRecorded { member, offense: verdict.offense, saved_step })
            }
            &Command::Abort { attempt } => Some(Self::Aborted { attempt }),
            Command::ShrinkStage(shrink) => {
                Some(Self::StageShrunk { stage_index: shrink.stage_index, replica_count: shrink.replicas.len() })
            }
            Command::SetAvailability { member_id, is_available, .. }
                if ledger.get_member_stage(*member_id) == Some(stage_index) =>
            {
                Some(Self::AvailabilityChanged { member: get_key(member_id)?, is_available: *is_available })
            }
            _ => None,
        }
    }
}

/// The ledger records a loss of 0 for a step without targets, because no loss stands for a rotation there.
pub(crate) fn omit_zero_loss(training_loss: Option<f32>) -> Option<f32> {
    training_loss.filter(|loss| *loss != 0.0)
}
