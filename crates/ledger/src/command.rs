//! The changes that a ledger entry can contain, and the reasons for refusing one.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Ledger, MemberId, Plan, StageShrink};
use crate::admission::{AdmissionCommand, AdmissionRefusal};
use crate::amendments::AmendmentRefusal;
use crate::checkpoints::{CheckpointCommand, CheckpointRefusal};
use crate::committee::VALIDATOR_STAGE_COUNT;
use crate::evidence::{Evidence, Submission};
use crate::identity::{Signature, Signer};
use crate::metering::MeteringError;
use crate::serving::{FinalCharges, LeaseCommand};
use crate::version::{Digest, Position};

/// One change. Every copy of the ledger checks it when it applies it, so a stale proposal is harmless.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Makes a process the only one that acts for its identity, or updates its addresses.
    Register {
        member_id: MemberId,
        registration_count: u64,
        incarnation: u64,
        /// `None` keeps the recorded addresses.
        addresses: Option<Vec<String>>,
    },
    SetAvailability {
        member_id: MemberId,
        incarnation: u64,
        is_available: bool,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        quarantine: Option<super::QuarantineCause>,
    },
    /// Replaces a stage's replica set. `holders` held `position` durably when the ledger was at `ledger_index`.
    SetReplicas {
        stage_index: usize,
        #[serde(with = "super::compact::member_set")]
        replicas: BTreeSet<MemberId>,
        position: Option<Position>,
        #[serde(with = "super::compact::member_set")]
        holders: BTreeSet<MemberId>,
        ledger_index: u64,
    },
    SetPlan(Plan),
    BeginRotation {
        epoch: u64,
        after_step: u64,
    },
    CommitSeed {
        epoch: u64,
        boundary_index: usize,
        commitment: Digest,
    },
    Save(Save),
    /// Updates or expires a gateway's pinned versions and reservations.
    Lease(LeaseCommand),
    /// Invalidates all unsaved versions and the rotation in progress.
    Abort {
        attempt: u64,
    },
    Admission(AdmissionCommand),
    Checkpoint(CheckpointCommand),
    /// Sets the number of steps in flight, from the first step that no replica can have started.
    SetDepth(u64),
    /// Records when the saved epoch began, so that a restart does not prolong it.
    SetEpochStart {
        unix_seconds: u64,
    },
    Verdict(super::Verdict),
    /// Ranks a member lower in the choice of its stage's lead.
    PenalizeLead(MemberId),
    /// Excludes a replica's process from the answers of all gateways.
    Contradiction(crate::Contradiction),
    /// Lists the required datasets of which a member has a whole copy or an object store.
    ReportDatasets {
        member_id: MemberId,
        digests: BTreeSet<Digest>,
        /// The datasets of which it has only some shards, and those of `digests` that it has not hashed.
        #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
        partial_digests: BTreeSet<Digest>,
    },
    SettleFinalCharges(FinalCharges),
    /// Replaces the replica set of a stage without an available quorum, and aborts the attempt.
    ShrinkStage(StageShrink),
    /// Replaces the set of a stage's replicas that the coordinator expects to evict soon.
    AnnounceEvictions {
        stage_index: usize,
        #[serde(with = "super::compact::member_set")]
        member_ids: BTreeSet<MemberId>,
    },
    /// Permits the eviction of a leaving replica without an announcement.
    RequestEviction {
        member_id: MemberId,
        incarnation: u64,
    },
    /// Records the memory of a replica.
    ReportMemory(MemberId, crate::MemoryReport),
}

impl Command {
    /// Whether the coordinator proposes this command on behalf of `proposer`. It originates the others itself.
    pub fn accepts_proposer(&self, ledger: &Ledger, proposer: MemberId, unix_time: u64) -> bool {
        match self {
            Self::Admission(command) => command.accepts_proposer(ledger, proposer, unix_time),
            Self::Contradiction(report) => {
                ledger.replicas[0].contains(&proposer) && ledger.accepts_contradiction(*report)
            }
            Self::Checkpoint(command) => command.accepts_proposer(ledger, proposer),
            Self::ReportDatasets { member_id, digests, partial_digests } => {
                *member_id == proposer
                    && ledger.can_report_datasets(proposer)
                    && (digests | partial_digests).is_subset(&ledger.list_required_datasets())
            }
            Self::ReportMemory(member_id, report) => {
                *member_id == proposer
                    && ledger.is_replica(proposer)
                    && ledger.get_memory_report(proposer) != Some(*report)
            }
            Self::Verdict(verdict) => ledger.check_verdict(verdict).is_ok(),
            Self::SettleFinalCharges(_) => true,
            Self::RequestEviction { member_id, .. } => {
                *member_id == proposer && ledger.requires_eviction_announcement(proposer)
            }
            Self::Lease(command) => command.accepts_proposer(ledger, proposer),
            _ => false,
        }
    }

    /// Whether this changes the validators or their addresses, which a node needs to find them after a restart.
    pub fn changes_voters(&self, ledger: &Ledger) -> bool {
        let stage_index = match self {
            Self::Register { member_id, .. } => ledger.get_member_stage(*member_id),
            Self::SetReplicas { stage_index, .. } | Self::ShrinkStage(StageShrink { stage_index, .. }) => {
                Some(*stage_index)
            }
            _ => None,
        };
        stage_index.is_some_and(|stage_index| stage_index < VALIDATOR_STAGE_COUNT)
    }
}

/// A process's signed claim to an identity.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Registration {
    pub member_id: MemberId,
    pub registration_count: u64,
    pub incarnation: u64,
    pub addresses: Vec<String>,
    pub(crate) signature: Signature,
}

const REGISTRATION_DOMAIN: &str = "shapeshift registration";
const MAX_ADDRESS_COUNT: usize = 16;
const MAX_ADDRESS_LENGTH: usize = 256;

/// Whether `addresses` are few and short enough for the ledger.
pub(crate) fn are_addresses_bounded(addresses: &[String]) -> bool {
    addresses.len() <= MAX_ADDRESS_COUNT && addresses.iter().all(|address| address.len() <= MAX_ADDRESS_LENGTH)
}

impl Registration {
    /// Signs the registration that follows the one in `ledger`. `member_id` must be a member.
    pub fn new(ledger: &Ledger, member_id: MemberId, incarnation: u64, addresses: &[String], key: &Signer) -> Self {
        let registration_count = ledger.members[&member_id].registration_count + 1;
        let signature =
            key.sign(REGISTRATION_DOMAIN, &(ledger.genesis.nonce, registration_count, incarnation, addresses));
        Self { member_id, registration_count, incarnation, addresses: addresses.to_vec(), signature }
    }

    /// Whether this is a bounded registration that directly follows the one in `ledger`.
    pub fn is_next(&self, ledger: &Ledger) -> bool {
        ledger
            .members
            .get(&self.member_id)
            .is_some_and(|member| member.registration_count + 1 == self.registration_count)
            && are_addresses_bounded(&self.addresses)
    }

    /// Omits unchanged addresses, which are most of an entry's bytes when all nodes restart at once.
    pub fn into_submission(self, ledger: &Ledger) -> Submission {
        let Self { member_id, registration_count, incarnation, addresses, signature } = self;
        let is_unchanged = ledger.members.get(&member_id).is_some_and(|member| member.addresses == addresses);
        let addresses = (!is_unchanged).then_some(addresses);
        let command = Command::Register { member_id, registration_count, incarnation, addresses };
        Submission { command, evidence: Evidence::Registration(signature) }
    }

    /// Only the validators check the signature: on every copy, a restart of all nodes would cost quadratic time.
    pub fn verify(&self, ledger: &Ledger) -> bool {
        let content = (ledger.genesis.nonce, self.registration_count, self.incarnation, &self.addresses);
        self.is_next(ledger)
            && ledger.members[&self.member_id].public_key.verify(REGISTRATION_DOMAIN, &content, &self.signature)
    }
}

/// The commit record of an update or a fold, for all stages at once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Save {
    pub position: Position,
    pub attempt: u64,
    /// The ledger index at which the coordinator matched the holders' signatures to their incarnations.
    pub ledger_index: u64,
    pub stages: Vec<StageSave>,
    pub training_loss: Option<f32>,
    /// That of the last stage's `VersionRecord`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ignored_target_count: Option<u64>,
    /// The tokens that each member has computed, in the stages whose plan has changed since they finished the step.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub computed_tokens: BTreeMap<MemberId, u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StageSave {
    pub parent_digest: Option<Digest>,
    pub digest: Digest,
    #[serde(with = "super::compact::member_set")]
    pub holders: BTreeSet<MemberId>,
}

/// Why the ledger left its state unchanged.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Refusal {
    #[error("the number of steps in flight cannot change from {target_depth} to {depth} now")]
    InvalidDepth { depth: u64, target_depth: u64 },
    #[error(transparent)]
    Admission(#[from] AdmissionRefusal),
    #[error("{0:?} is not a member, or not in the required stage or incarnation")]
    UnknownMember(MemberId),
    #[error("registration {registration_count} of {member_id:?} is oversized or does not follow the recorded one")]
    InvalidRegistration { member_id: MemberId, registration_count: u64 },
    #[error(transparent)]
    Metering(#[from] MeteringError),
    #[error(transparent)]
    Checkpoint(#[from] CheckpointRefusal),
    #[error(transparent)]
    Amendment(#[from] AmendmentRefusal),
    #[error("lease command {received_number} is not the expected command {expected_number}")]
    WrongLeaseNumber { expected_number: u64, received_number: u64 },
    #[error("attempt {received_attempt} is not the current attempt {expected_attempt}")]
    WrongAttempt { expected_attempt: u64, received_attempt: u64 },
    #[error("position {received:?} is not the expected position {expected:?}")]
    WrongPosition { expected: Option<Position>, received: Option<Position> },
    #[error("the parent digest {received:?} of stage {stage_index} is not the saved digest {expected:?}")]
    WrongParent { stage_index: usize, expected: Option<Digest>, received: Option<Digest> },
    #[error("stage {stage_index} has {holder_count} holders, but needs {required_count}")]
    TooFewHolders { stage_index: usize, holder_count: usize, required_count: usize },
    #[error("stage {stage_index} cannot shrink: it has an available quorum or does not exist")]
    UnexpectedShrink { stage_index: usize },
    #[error("a rotation to epoch {epoch} after step {after_step} does not fit the schedule")]
    InvalidRotation { epoch: u64, after_step: u64 },
    #[error("boundary {boundary_index} does not await a commitment for epoch {epoch}")]
    UnexpectedCommitment { epoch: u64, boundary_index: usize },
    #[error("the verdict on {member_id:?} is already recorded, or lacks the valid votes of {quorum_size} operators")]
    InvalidVerdict { member_id: MemberId, quorum_size: usize },
    #[error("epoch {epoch} has a boundary without a seed commitment")]
    MissingCommitment { epoch: u64 },
    #[error("the command does not cover each of the {stage_count} stages exactly once")]
    IncompleteCommand { stage_count: usize },
}
