//! The two-level control plane: members report to their stage lead, and leads report to the coordinator.

mod broken_links;
mod certificates;
mod clone_detector;
mod coordinator;
mod delay_monitor;
mod failure_detector;
mod handover;
mod hint;
mod lead;
mod lead_monitor;
mod membership;
mod outage;
mod schedule;
mod stage_group;
mod upgrade;
mod witnesses;

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub(crate) use self::broken_links::BrokenLinks;
pub(crate) use self::clone_detector::CloneDetector;
pub(crate) use self::coordinator::Coordinator;
pub(crate) use self::delay_monitor::DelayMonitor;
pub(crate) use self::handover::describe_handover_wait;
pub(crate) use self::hint::read_stored_hint;
pub use self::hint::{CoordinatorHint, HintVersion};
pub(crate) use self::outage::describe_outage;
pub(crate) use self::stage_group::StageGroup;
pub use self::witnesses::WitnessReport;
pub(crate) use self::witnesses::WitnessSurvey;
use crate::identity::Signature;
use crate::ledger::{Command, MemberId, Registration};
use crate::version::{Acknowledgement, Digest, Position, Version, VersionRecord};

/// The period of heartbeats and stage reports. News that a commit waits for is sent at once.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(240);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ControlMessage {
    /// From a member to its lead, and from a lead to its stage.
    Heartbeat(Box<Heartbeat>),
    /// From a lead to a member of stage 0.
    Report(Box<StageReport>),
    /// The answer to a report.
    ReportReply { ledger_index: u64, hint_version: HintVersion, is_accepted: bool },
    /// The answer to a heartbeat, a report or a reply with an older `hint_version`.
    Hint(Box<CoordinatorHint>),
    /// Commands for the coordinator to propose.
    Proposals(Vec<Command>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub ledger_index: u64,
    pub hint_version: HintVersion,
    /// The sender leads and reaches the coordinator.
    pub is_established_lead: bool,
    /// How often the sender has given up the lead. The live replica with the lowest count, then ID, leads.
    pub demotion_count: u32,
    pub report: MemberReport,
}

/// A member's whole state as far as the control plane needs it, so that a new lead rebuilds everything from it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MemberReport {
    pub incarnation: u64,
    /// Present until the ledger has recorded the process and its addresses.
    pub registration: Option<Registration>,
    /// The oldest held version, if it is on disk.
    pub durable_version: Option<Version>,
    /// Votes for the unsaved versions on disk.
    pub acknowledgements: Vec<Acknowledgement>,
    pub seeds: Vec<SeedName>,
    /// The epoch of a rotation whose agreed seed no peer has supplied.
    pub missing_seed_epoch: Option<u64>,
    pub health: Health,
    /// Available members to which messages are undeliverable.
    pub unreachable_members: Vec<MemberId>,
    /// The newest protocol version that the member supports, if that is above the run's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub newer_protocol_version: Option<u32>,
    pub performance: Performance,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// The member follows the saved version and can take work.
    pub is_current: bool,
    pub has_storage_failed: bool,
    pub is_leaving: bool,
}

/// Measurements for the planner.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Performance {
    /// Compute time of one microbatch's forward and backward pass.
    pub microbatch_seconds: Option<f32>,
    pub uplink_bytes_per_second: Option<f32>,
    /// Milliseconds to some replicas of the next stage.
    pub round_trips: Vec<(MemberId, u16)>,
    /// For how long the oldest unfinished job has been waiting or running.
    pub job_delay_milliseconds: u32,
}

/// Names a seed without revealing it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SeedName {
    pub epoch: u64,
    pub boundary_index: usize,
    pub commitment: Digest,
}

/// A lead's summary of its stage, relative to its ledger at `ledger_index`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StageReport {
    pub ledger_index: u64,
    pub hint_version: HintVersion,
    pub saved_position: Option<Position>,
    /// The registered members that the lead hears.
    pub members: Vec<MemberSummary>,
    /// Replicas whose heartbeats have timed out.
    pub silent_members: Vec<MemberId>,
    pub registrations: Vec<Registration>,
    pub certificates: Vec<Certificate>,
    /// Seeds that a quorum of the stage holds.
    pub seeds: Vec<SeedName>,
    /// An attempt in which the stage cannot reach a quorum, because its votes are split or a seed is lost.
    pub stalled_attempt: Option<u64>,
    /// Pairs of a member of this stage and a member that it cannot reach.
    pub broken_links: Vec<(MemberId, MemberId)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MemberSummary {
    pub member_id: MemberId,
    pub health: Health,
    /// The version at `StageReport::saved_position` is on the member's disk.
    pub holds_saved_version: bool,
    /// The newest protocol version that the member supports, if that is above the run's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub newer_protocol_version: Option<u32>,
    pub performance: Performance,
}

/// A quorum of acknowledgements of one version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Certificate {
    pub record: VersionRecord,
    pub signatures: Vec<(MemberId, Signature)>,
}
