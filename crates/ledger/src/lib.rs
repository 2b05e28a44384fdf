//! The replicated run state. Consensus orders its entries, and every node applies them to its own copy.
//!
//! The ledger holds digests and public keys, never weights or seeds, and its size does not depend on the
//! number of steps or rotations.

pub mod admission;
pub mod amendments;
mod apply;
pub mod checkpoints;
mod command;
pub mod committee;
mod compact;
pub mod config;
mod contradictions;
mod conversion;
mod dataset_sources;
pub mod disk_budget;
mod entry;
mod eviction_notices;
pub mod evidence;
pub mod genesis;
mod inclusion;
mod lead_penalties;
mod lineage;
mod memory_reports;
pub mod metering;
mod overlap;
mod plan;
mod plan_history;
mod quarantine;
mod quorum;
pub mod recovery;
mod segments;
pub mod serving;
mod shrinking;
pub mod size_limits;
#[cfg(test)]
mod tests;
mod verdicts;
mod view;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shapeshift_formats::{compression, encoding, identity, protocol_version, released_genesis, version};

pub(crate) use self::command::are_addresses_bounded;
pub use self::command::{Command, Refusal, Registration, Save, StageSave};
pub use self::config::RunConfig;
pub use self::contradictions::Contradiction;
pub use self::conversion::LedgerConverter;
pub use self::entry::{Entry, extend_history};
pub use self::genesis::{Genesis, GenesisContents};
pub use self::lineage::Lineage;
pub use self::memory_reports::MemoryReport;
pub use self::overlap::StaleSource;
pub use self::plan::{Interleaving, Plan, Share, StageLoad, StagePlan};
pub use self::quarantine::QuarantineCause;
pub use self::quorum::get_quorum_size;
pub use self::shrinking::StageShrink;
pub use self::verdicts::{Offense, Verdict};
use crate::admission::AdmissionState;
use crate::amendments::Amendments;
use crate::checkpoints::CheckpointState;
use crate::committee::Ratifications;
use crate::encoding::{DecodeError, decode_known_fields, decode_versioned};
use crate::identity::PublicKey;
use crate::metering::Metering;
use crate::protocol_version::{BASE_PROTOCOL_VERSION, PROTOCOL_VERSION, check_protocol_version};

use crate::segments::Segmented;
use crate::serving::ServingLedger;
use crate::version::{Digest, Position, Version};

/// No run counts this far, so a snapshot or an entry that does is invalid.
const MAX_COUNTER: u64 = 1 << 56;

/// A compact name for an admitted identity. It is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MemberId(pub u32);

/// An admitted identity.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub public_key: PublicKey,
    /// Fixed for life.
    pub stage_index: usize,
    pub addresses: Vec<String>,
    /// A random number that names the one process that may act for this identity.
    pub incarnation: u64,
    /// The number of accepted registrations; it prevents their replay.
    pub registration_count: u64,
    /// The ledger index at which `incarnation` took over.
    pub incarnation_index: u64,
    /// Whether the member is a reachable replica that follows the saved version and may get work.
    pub is_available: bool,
    /// Why a reachable replica that follows the saved version is not available. It still votes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quarantine: Option<QuarantineCause>,
    /// Whether two operators have contradicted an inference result of `incarnation`, which then computes no answers.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub is_contradicted: bool,
    /// The number of its processes that were contradicted.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub contradiction_count: u8,
}

/// The newest version that is durable in every stage.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedVersion {
    pub position: Position,
    pub stages: Vec<SavedStage>,
    /// The training loss of `position.step`, in nats per token.
    pub training_loss: Option<f32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SavedStage {
    pub digest: Digest,
    /// Members that acknowledged the version and have not restarted since.
    pub holders: BTreeSet<MemberId>,
}

/// A rotation in progress. Before anything is saved, it creates the initial weights instead of folding.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rotation {
    pub epoch: u64,
    /// The fold applies to the version that this step produces.
    pub after_step: u64,
    /// Whether no update lies between this fold and the saved version, so that rounding errors could accumulate.
    pub is_frozen: bool,
    /// The agreed commitment for each boundary. Boundary `i` is the input of stage `i`.
    pub seed_commitments: Vec<Option<Digest>>,
}

/// The operation that follows a position, with the position that it produces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transition {
    Update(Position),
    Fold(Position),
}

impl Transition {
    pub fn get_position(self) -> Position {
        match self {
            Self::Update(position) | Self::Fold(position) => position,
        }
    }
}

/// The run state. Only `apply_entry` changes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ledger {
    #[serde(default = "get_base_protocol_version")]
    protocol_version: u32,
    /// See [`Self::has_raft_rules`].
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    is_migrated: bool,
    /// See [`Self::awaits_upgrade`].
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    is_converted: bool,
    pub genesis: Arc<Genesis>,
    /// The consensus index of the last applied entry.
    pub index: u64,
    /// The end of a hash chain over all applied entries.
    pub history_digest: Digest,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    lineage: Lineage,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    history: recovery::HistoryRecord,
    pub members: Segmented<BTreeMap<MemberId, Member>>,
    #[serde(skip)]
    member_ids: BTreeMap<PublicKey, MemberId>,
    next_member_id: u32,
    /// Each stage's replica set.
    pub replicas: Vec<BTreeSet<MemberId>>,
    pub ratifications: Ratifications,
    pub saved: Option<SavedVersion>,
    /// Rises with every abort, which invalidates all unsaved work.
    pub attempt: u64,
    /// The saved step when `attempt` began.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    attempt_start_step: u64,
    /// With overlapped steps, the saved step when the pipeline was last emptied. The step after it is synchronous.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    restart_step: u64,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    depth_change: Option<overlap::DepthChange>,
    /// The epoch that the next rotation takes. An aborted number is never reused.
    pub next_epoch: u64,
    /// The first epoch of this generation. An earlier generation may have saved other updates in any lower one.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    generation_epoch: u64,
    /// Completes the document of the restart that has begun this generation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restart_seal: Option<recovery::RestartSeal>,
    /// The oldest unsaved rotation.
    pub rotation: Option<Rotation>,
    /// The rotations after it, each after a later step.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    queued_rotations: Vec<Rotation>,
    /// Committed rotations, not counting the initial weights.
    pub rotation_count: u64,
    /// An epoch, and the validators' median Unix time in seconds when it began. Only the rotation timer reads it.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    epoch_start: Option<(u64, u64)>,
    /// The plans for unsaved steps, ordered by `first_step`.
    pub plans: Vec<Plan>,
    /// Oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    replaced_plans: Vec<plan_history::ReplacedPlan>,
    pub total_steps: u64,
    pub is_paused: bool,
    pub rotation_interval: Duration,
    pub admission: AdmissionState,
    pub serving: ServingLedger,
    pub metering: Metering,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub checkpoints: CheckpointState,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub amendments: Amendments,
    /// The earliest confirmed offense of each member that has one.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub verdicts: BTreeMap<MemberId, Offense>,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub lead_penalties: BTreeMap<MemberId, u32>,
    /// The datasets that each member of stage 0 can supply without its peers.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    dataset_sources: BTreeMap<MemberId, BTreeSet<Digest>>,
    /// The datasets that each member no longer reports in `dataset_sources`, for example because one shard is corrupt.
    /// For a dataset in both, see [`Self::is_unverified_dataset_source`].
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    former_dataset_sources: BTreeMap<MemberId, BTreeSet<Digest>>,
    /// Only replicas have one, and a new process ends it.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    eviction_notices: BTreeMap<MemberId, eviction_notices::EvictionNotice>,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    memory_reports: BTreeMap<MemberId, MemoryReport>,
}

fn get_base_protocol_version() -> u32 {
    BASE_PROTOCOL_VERSION
}

impl Ledger {
    /// The state before the first entry: the genesis voters are the replicas of stage 0.
    pub fn new(genesis: Arc<Genesis>) -> Self {
        let config = &genesis.config;
        let mut ledger = Self {
            protocol_version: PROTOCOL_VERSION,
            is_migrated: false,
            is_converted: false,
            index: 0,
            history_digest: Digest([0; 32]),
            lineage: Lineage::default(),
            history: Default::default(),
            members: Segmented::default(),
            member_ids: BTreeMap::new(),
            next_member_id: 0,
            replicas: vec![BTreeSet::new(); config.model.stage_count],
            ratifications: Ratifications::new(&genesis.get_voter_keys(), genesis.voters.len() as u32),
            saved: None,
            attempt: 0,
            attempt_start_step: 0,
            restart_step: 0,
            depth_change: None,
            next_epoch: 0,
            generation_epoch: 0,
            restart_seal: None,
            rotation: None,
            queued_rotations: Vec::new(),
            rotation_count: 0,
            epoch_start: None,
            plans: Vec::new(),
            replaced_plans: Vec::new(),
            total_steps: config.training.steps,
            is_paused: false,
            rotation_interval: config.rotation.interval,
            admission: AdmissionState::new(&genesis),
            serving: ServingLedger::default(),
            metering: Metering::default(),
            checkpoints: CheckpointState::default(),
            amendments: Amendments::default(),
            verdicts: BTreeMap::new(),
            lead_penalties: BTreeMap::new(),
            dataset_sources: BTreeMap::new(),
            former_dataset_sources: BTreeMap::new(),
            eviction_notices: BTreeMap::new(),
            memory_reports: BTreeMap::new(),
            genesis: genesis.clone(),
        };
        for voter in &genesis.voters {
            let member_id = ledger.add_member(voter.public_key, 0, voter.addresses.clone());
            ledger.replicas[0].insert(member_id);
        }
        ledger.metering.weight_credit_by_operations(&genesis.config.model);
        ledger.metering.set_initial_revenue_split();
        ledger
    }

    /// Decodes a snapshot of the present protocol version. The `migration` crate reads earlier ones.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let result = decode_versioned::<Self>(bytes);
        // Another protocol version may have fields and values that this build cannot decode.
        let version = result.as_ref().map_or_else(
            |_| Self::read_protocol_version(bytes).unwrap_or(PROTOCOL_VERSION),
            Self::get_protocol_version,
        );
        check_protocol_version(version)?;
        if version < PROTOCOL_VERSION {
            return Err(DecodeError::UnmigratedLedger(version));
        }
        result?.validate_snapshot()
    }

    /// Returns the protocol version of a tagged snapshot.
    pub fn read_protocol_version(bytes: &[u8]) -> Result<u32, DecodeError> {
        #[derive(Deserialize)]
        struct SnapshotHeader {
            #[serde(default = "get_base_protocol_version")]
            protocol_version: u32,
        }
        Ok(decode_known_fields::<SnapshotHeader>(bytes)?.protocol_version)
    }

    /// Checks a deserialized ledger, and restores its derived fields.
    pub fn validate_snapshot(mut self) -> Result<Self, DecodeError> {
        if self.restore_amendments().is_err() || !self.is_well_formed() {
            return Err(DecodeError::Inconsistent("ledger snapshot"));
        }
        self.member_ids = self.members.iter().map(|(id, member)| (member.public_key, *id)).collect();
        Ok(self)
    }

    pub fn get_protocol_version(&self) -> u32 {
        self.protocol_version
    }

    /// Whether every per-stage list and every reference to a member is valid and every counter is in range, so that
    /// neither indexing nor counting can panic.
    fn is_well_formed(&self) -> bool {
        let stage_count = self.get_stage_count();
        let Position { step, epoch } = self.get_saved_position().unwrap_or(Position { step: 0, epoch: 0 });
        let mut counters = [self.index, self.attempt, self.next_epoch, self.rotation_count, step, epoch]
            .into_iter()
            .chain(self.members.values().map(|member| member.registration_count))
            .chain(self.list_rotations().flat_map(|rotation| [rotation.epoch, rotation.after_step]));
        self.get_config().validate().is_ok()
            && counters.all(|counter| counter < MAX_COUNTER)
            && self.next_member_id < u32::MAX / 2
            && self.get_config().training.batch_tokens.checked_mul(2 * step as usize).is_some()
            && self.replicas.len() == stage_count
            && self.checkpoints.is_well_formed(stage_count)
            && self.members.values().all(|member| member.stage_index < stage_count)
            && self.replicas.iter().flatten().all(|member_id| self.members.contains_key(member_id))
            && self.saved.as_ref().is_none_or(|saved| saved.stages.len() == stage_count)
            && self.list_rotations().all(|rotation| rotation.seed_commitments.len() == stage_count)
            && self.plans.iter().all(|plan| plan.is_complete(self.get_config()))
    }

    pub fn get_config(&self) -> &RunConfig {
        &self.genesis.config
    }

    pub fn get_stage_count(&self) -> usize {
        self.get_config().model.stage_count
    }

    pub fn find_member_id(&self, public_key: &PublicKey) -> Option<MemberId> {
        self.member_ids.get(public_key).copied()
    }

    /// Returns the replicas and the waiting and active members, in ascending order, without visiting departed ones.
    pub fn list_present_members(&self) -> impl Iterator<Item = (&MemberId, &Member)> {
        let mut member_ids = Vec::from_iter(self.admission.records.list_present_ids());
        let replicas = self.replicas.iter().flatten();
        member_ids.extend(Vec::from_iter(replicas.filter(|member_id| member_ids.binary_search(member_id).is_err())));
        member_ids.sort();
        member_ids.into_iter().filter_map(|member_id| self.members.get_key_value(&member_id))
    }

    pub fn get_member_stage(&self, member_id: MemberId) -> Option<usize> {
        self.members.get(&member_id).map(|member| member.stage_index)
    }

    pub fn is_replica(&self, member_id: MemberId) -> bool {
        self.get_member_stage(member_id).is_some_and(|stage_index| self.replicas[stage_index].contains(&member_id))
    }

    pub fn is_available(&self, member_id: MemberId) -> bool {
        self.members.get(&member_id).is_some_and(|member| member.is_available)
    }

    pub fn get_available_replicas(&self, stage_index: usize) -> impl Iterator<Item = MemberId> + '_ {
        self.replicas[stage_index].iter().copied().filter(|member_id| self.is_available(*member_id))
    }

    pub fn get_saved_position(&self) -> Option<Position> {
        self.saved.as_ref().map(|saved| saved.position)
    }

    pub fn get_saved_step(&self) -> u64 {
        self.get_saved_position().map_or(0, |position| position.step)
    }

    /// The Unix time at which the saved epoch began, once the coordinator has recorded it.
    pub fn get_epoch_start(&self) -> Option<Duration> {
        let (epoch, unix_seconds) = self.epoch_start?;
        (epoch == self.get_saved_position()?.epoch).then(|| Duration::from_secs(unix_seconds))
    }

    pub fn get_saved_version(&self, stage_index: usize) -> Option<Version> {
        self.saved.as_ref().map(|saved| Version { position: saved.position, digest: saved.stages[stage_index].digest })
    }

    /// The last step that may run. A scheduled rotation always gets the steps that it waits for.
    pub fn get_last_scheduled_step(&self) -> u64 {
        let is_stopped = self.is_paused || self.checkpoints.rollback.is_some();
        let last_step =
            if is_stopped { self.get_saved_step() } else { self.total_steps.min(self.get_last_unchanged_step()) };
        last_step.max(self.list_rotations().last().map_or(0, |rotation| rotation.after_step))
    }

    pub fn is_training(&self) -> bool {
        self.saved.is_some() && self.get_saved_step() < self.get_last_scheduled_step()
    }

    /// The operation that is scheduled after `position`, which is the saved position or descends from it.
    pub fn get_transition(&self, position: Option<Position>) -> Option<Transition> {
        let epoch = position.map(|position| position.epoch);
        match (position, self.list_rotations().find(|rotation| Some(rotation.epoch) > epoch)) {
            (None, rotation) => rotation.map(|next| Transition::Fold(Position { step: 0, epoch: next.epoch })),
            (Some(Position { step, epoch }), Some(next)) if step == next.after_step && epoch < next.epoch => {
                Some(Transition::Fold(Position { step, epoch: next.epoch }))
            }
            (Some(Position { step, epoch }), _) => {
                (step < self.get_last_scheduled_step()).then(|| Transition::Update(Position { step: step + 1, epoch }))
            }
        }
    }

    /// The epoch in which the unsaved `step` runs, or `None` if it is saved or not scheduled.
    pub fn get_step_epoch(&self, step: u64) -> Option<u64> {
        let saved = self.get_saved_position()?;
        let rotation = self.list_rotations().take_while(|rotation| step > rotation.after_step).last();
        (step > saved.step && step <= self.get_last_scheduled_step())
            .then(|| rotation.map_or(saved.epoch, |rotation| rotation.epoch))
    }

    /// The boundaries whose seeds `stage_index` folds, incoming first. Initial seeds stay within one stage.
    pub fn get_seed_boundaries(&self, stage_index: usize) -> std::ops::Range<usize> {
        let boundary_count = if self.saved.is_some() { 2 } else { 1 };
        stage_index..(stage_index + boundary_count).min(self.get_stage_count())
    }

    /// The stages that may know the seed of `boundary_index`.
    pub fn get_seed_stages(&self, boundary_index: usize) -> std::ops::RangeInclusive<usize> {
        boundary_index.saturating_sub(usize::from(self.saved.is_some()))..=boundary_index
    }

    /// The unsaved rotations, oldest first.
    pub fn list_rotations(&self) -> impl Iterator<Item = &Rotation> {
        self.rotation.iter().chain(&self.queued_rotations)
    }

    /// The unsaved rotation that creates `epoch`.
    pub fn find_rotation(&self, epoch: u64) -> Option<&Rotation> {
        self.list_rotations().find(|rotation| rotation.epoch == epoch)
    }

    /// The agreed commitments for the fold of `stage_index` to `epoch`, once all of them are recorded.
    pub fn get_seed_commitments(&self, epoch: u64, stage_index: usize) -> Option<Vec<Digest>> {
        self.find_rotation(epoch)?.seed_commitments[self.get_seed_boundaries(stage_index)].iter().copied().collect()
    }

    pub fn get_plan(&self, step: u64) -> Option<&Plan> {
        plan::find_plan(&self.plans, step)
    }

    /// Returns the digest of the genesis, without computing it.
    pub fn get_run_id(&self) -> [u8; 32] {
        self.admission.run_id
    }
}
