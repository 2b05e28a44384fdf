//! The messages of the control plane: heartbeats, stage reports and the name of the coordinator.

use serde::{Deserialize, Serialize};

use super::{Bottleneck, ChecksumTrace, Endorsement, PassCounts, ResourceTimes, StageMetrics, StepKey};
use crate::encoding::is_default;
use crate::identity::Signature;
use crate::ledger::evidence::{Submission, VersionCertificate};
use crate::ledger::{MemberId, Registration};
use crate::version::{Acknowledgement, Digest, Position, Version};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ControlMessage {
    /// From a member to its lead, and from a lead to its stage.
    Heartbeat(Box<Heartbeat>),
    /// From a lead to a member of stage 0.
    Report(Box<StageReport>),
    /// The answer to a report.
    ReportReply {
        ledger_index: u64,
        #[serde(rename = "hint_version")]
        announcement_version: AnnouncementVersion,
        is_accepted: bool,
    },
    /// The answer to a heartbeat, a report or a reply with an older `announcement_version`.
    #[serde(rename = "Hint")]
    Announcement(Box<CoordinatorAnnouncement>),
    /// Precedes an `Announcement` to a peer with an earlier term: a block that names the coordinator.
    TermProof(Box<Endorsement>),
    /// Commands for the coordinator to propose.
    Proposals(Vec<Submission>),
    /// From a voter to the coordinator: the report of a lead that does not reach the coordinator itself.
    /// `relay_ids` lists the voters that it has passed, in order.
    RelayedReport {
        lead_id: MemberId,
        report: Box<StageReport>,
        relay_ids: Vec<MemberId>,
    },
    /// The coordinator's answer to a `RelayedReport` that it has accepted. It returns through `relay_ids`, from the last.
    RelayedReply {
        lead_id: MemberId,
        relay_ids: Vec<MemberId>,
    },
    /// To the coordinator, from a voter or from the proposer's lead.
    RelayedProposals {
        proposer: MemberId,
        submissions: Vec<Submission>,
        relay_ids: Vec<MemberId>,
    },
    /// From a node that needs metrics to its lead, and from there or from stage 0 to the coordinator.
    MetricsRequest,
    /// The answer, by stage.
    Metrics(Vec<StageMetrics>),
    /// From the coordinator to the leads, and from each to its stage, every few seconds.
    Bottleneck(Bottleneck),
    /// To the coordinator, from a replica that has been ready for a while but is not live in the ledger.
    LeadObjection,
    /// To the other validators, from one that is leaving, whose disk has failed, or whose replay blocks its stage.
    EvictionConsent,
    /// To the validators, from a voter that does not reach the coordinator of `term`.
    CoordinatorComplaint {
        term: u64,
    },
    /// From a leaving member or the coordinator, to a member on which a departure relies.
    PresenceRequest {
        ledger_index: u64,
    },
    /// The answer, once the sender's disk has that index.
    Presence(Presence),
    /// Like a `PresenceRequest`, to one of the few members that would keep `copy`.
    CopyCheckRequest {
        copy: CopyId,
        ledger_index: u64,
    },
    /// The answer, once the sender has hashed its copy.
    IntactCopy {
        copy: CopyId,
        ledger_index: u64,
    },
    /// To the validators of stage 0, from one that would object to the eviction of these validators, which are not live.
    /// Each has the age of its last vote in milliseconds.
    VoteWitness(Vec<(MemberId, u32)>),
    /// From a validator, to a member whose eviction the ledger announces with `nonce`.
    EvictionProbe {
        nonce: u64,
    },
    /// The answer, which that validator passes to the others, and each of those to the coordinator.
    Refutations(Vec<Refutation>),
    /// To one validator, from a member that has repeated a mandatory command in vain.
    OverdueProposal(Box<Submission>),
    /// That command, from that validator to the others, and from each of those to the coordinator.
    Reminder {
        proposer: MemberId,
        submission: Box<Submission>,
    },
    /// From the coordinator, to the workers of the stages whose checksums of a step differ.
    ChecksumTraceRequest(StepKey),
    ChecksumTrace(StepKey, Box<ChecksumTrace>),
}

/// Shows that a member has run since its eviction was announced.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Refutation {
    pub member_id: MemberId,
    /// Of the announcement's nonce.
    pub signature: Signature,
}

/// Data that a member holds without reading it regularly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CopyId {
    Checkpoint(Position),
    /// A large one is hashed only if it `is_last`, because two copies hardly lose the same shard between two scrubs.
    Dataset {
        digest: Digest,
        is_last: bool,
    },
}

/// The state of a member's process and disk.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Presence {
    pub incarnation: u64,
    pub durable_index: u64,
    pub health: Health,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub ledger_index: u64,
    #[serde(rename = "hint_version")]
    pub announcement_version: AnnouncementVersion,
    /// The sender leads and reaches the coordinator.
    pub is_established_lead: bool,
    /// The sender also hears a lead other than the one that it follows, so those two may not reach each other.
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_second_lead: bool,
    /// How often the sender has given up the lead. The live replica with the lowest count, then ID, leads.
    pub demotion_count: u32,
    /// A lead's clock, in milliseconds since its start.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ping: Option<u64>,
    /// The `ping` of the recipient's latest heartbeat, or 0 if that had none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pong: Option<u64>,
    /// The recent share of time in which the sender's process was not running.
    #[serde(default, skip_serializing_if = "is_default")]
    pub pause_percent: u8,
    /// The timeout margin of the sender's machine, or from a lead, that of its stage.
    #[serde(default, skip_serializing_if = "is_default")]
    pub margin_milliseconds: u16,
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
    /// Present if `durable_version` is the saved version, and the ledger does not record the member as its holder.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub holder_acknowledgement: Option<Acknowledgement>,
    /// Votes for the unsaved versions on disk. A heartbeat has the oldest, and those that the recipient has not had.
    pub acknowledgements: Vec<Acknowledgement>,
    pub seeds: Vec<SeedName>,
    /// The epoch of a rotation whose agreed seed no peer has supplied.
    pub missing_seed_epoch: Option<u64>,
    pub health: Health,
    /// Available members to which messages are undeliverable.
    pub unreachable_members: Vec<MemberId>,
    pub performance: Performance,
    /// See [`StageMetrics`]. It is not sent, because the lead has applied the same gradient.
    #[serde(skip)]
    pub gradient_norm: Option<(u64, f32)>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pass_counts: Option<PassCounts>,
    #[serde(default, skip_serializing_if = "Option::is_none", rename = "times")]
    pub resource_times: Option<ResourceTimes>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// The member follows the saved version and can take work.
    pub is_current: bool,
    pub has_storage_failed: bool,
    pub is_leaving: bool,
    /// The member is reading its stage from its disk. It may hold the saved version, but cannot acknowledge anything.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_restoring: bool,
    /// Present if the member follows the saved version, and only this keeps it from being current.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub missing_input: Option<MissingInput>,
}

impl Health {
    /// Whether the member can vote, rotate and serve, with or without the inputs of training.
    pub fn follows_saved_version(&self) -> bool {
        self.is_current || self.missing_input.is_some()
    }

    /// Whether the member follows the saved version and stays, so that its copies can replace those of another.
    pub fn is_source(&self) -> bool {
        self.follows_saved_version() && !self.is_leaving
    }
}

/// What a replica needs only for training.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MissingInput {
    Data,
    /// The memory for one microbatch.
    Memory,
    /// The working replicas of a stage cannot hold a batch together. Only the coordinator finds this.
    BatchMemory,
}

/// Measurements for the planner.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Performance {
    /// Compute time of one microbatch's forward and backward pass.
    pub microbatch_seconds: Option<f32>,
    pub uplink_bytes_per_second: Option<f32>,
    /// Milliseconds to some replicas of the next stage.
    pub round_trips: Vec<(MemberId, u16)>,
    /// Milliseconds to the most distant replica of its own stage.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stage_round_trip: Option<u16>,
    /// For how long the oldest unfinished job has been waiting or running.
    pub job_delay_milliseconds: u32,
    /// The member has just finished a new part of a long step.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_advancing: bool,
    /// Present if the oldest unsaved step has not advanced here for a while.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub awaited_result: Option<AwaitedResult>,
    /// Peers that send results, but persistently no proofs or signatures of them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub withholding_members: Vec<MemberId>,
    /// The member's event loop has stalled repeatedly in the last minutes, so no coordinator transfers its role to it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_recent_stalls: bool,
    /// The mean duration of a voter's recent writes of votes, unless it is negligible.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vote_write_milliseconds: Option<u32>,
    /// Of the newest long step to which the member has contributed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pass_lag: Option<PassLag>,
    /// The mean time from the submission of a recent pass to its result.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pass_delay_milliseconds: Option<u32>,
    /// The typical time from the last sum of a step to the end of its update, if that is long.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub update_milliseconds: Option<u32>,
    /// The largest share that the member's memory allows, if that is less than a batch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_microbatch_count: Option<u32>,
}

/// The time from the arrival of a replica's last tensor of a step to the end of its last pass.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PassLag {
    pub step: u64,
    pub microbatch_count: u32,
    pub milliseconds: u32,
}

impl PassLag {
    pub fn get_seconds(self) -> f64 {
        f64::from(self.milliseconds) / 1000.0
    }
}

/// The first input that a replica lacks in a step.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AwaitedResult {
    pub step: u64,
    /// Each result is computed from those with a lower index.
    pub phase_index: u32,
    pub sender: MemberId,
    /// The wait is longer than those within an ordinary short step.
    pub is_stalled: bool,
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
    #[serde(rename = "hint_version")]
    pub announcement_version: AnnouncementVersion,
    pub saved_position: Option<Position>,
    /// The stage's timeout margin.
    #[serde(default, skip_serializing_if = "is_default")]
    pub margin_milliseconds: u16,
    /// The registered members whose heartbeats reach the lead.
    pub members: Vec<MemberSummary>,
    /// Replicas whose heartbeats have timed out.
    pub silent_members: Vec<MemberId>,
    /// For how long the lead has reached a coordinator, but no working disk of a replica or an active learner.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub absence_seconds: Vec<(MemberId, u32)>,
    /// Members that answer much later or less steadily than their peers.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub slow_members: Vec<MemberId>,
    pub registrations: Vec<Registration>,
    pub certificates: Vec<VersionCertificate>,
    /// Seeds that a quorum of the stage holds.
    pub seeds: Vec<SeedName>,
    /// An attempt in which the stage cannot reach a quorum, because its votes are split or a seed is lost.
    pub stalled_attempt: Option<u64>,
    /// Pairs of a member of this stage and a member that it cannot reach.
    pub broken_links: Vec<(MemberId, MemberId)>,
    /// The signatures of the saved version's holders that the ledger does not record. If the replica set may need to
    /// change, also those of later versions, which may be saved by the time that this report arrives.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub holder_certificates: Vec<VersionCertificate>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub metrics: StageMetrics,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MemberSummary {
    pub member_id: MemberId,
    pub health: Health,
    /// The version at `StageReport::saved_position` is on the member's disk.
    pub holds_saved_version: bool,
    pub performance: Performance,
}

/// Orders announcements.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AnnouncementVersion {
    /// The first height at which the chain has named the coordinator as its proposer.
    pub term: u64,
    /// The number of renewals within the term.
    pub sequence: u64,
}

/// A statement that `member_id` is the coordinator. Only the coordinator signs a `sequence` above 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoordinatorAnnouncement {
    pub version: AnnouncementVersion,
    pub member_id: MemberId,
    /// The index of the signer's ledger.
    pub ledger_index: u64,
    pub signer: MemberId,
    pub signature: Signature,
}
