//! Chooses this process's memory budget, and divides it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use shapeshift_data::GrammarLimits;
use shapeshift_protocol::ledger::{MemberId, MemoryReport};
use shapeshift_protocol::{Genesis, Ledger, MemoryLimits};

use super::api::{MAX_API_BYTES, MIN_API_BYTES, RequestMemory, estimate_min_api_bytes, select_api_bytes};
use super::model::ReplicaWorkload;
use super::shares::find_max_share;
use super::{MemoryModel, Processor};
use crate::resources::{get_available_memory_bytes, get_cgroup_memory_limit, get_total_memory_bytes};
use crate::settings::{Limits, NodeSettings};

/// The decoded ledger, a validator's copy, and their encodings while one is stored, sent or replaced
/// (`journal/bugs/ledger-exceeds-message-limit.md`).
const MEMORY_BYTES_PER_LEDGER_BYTE: u64 = 13;
/// Measuring the ledger encodes its changed parts.
const LEDGER_MEASUREMENT_INTERVAL: Duration = Duration::from_secs(60);

/// 0 until the node has a stage.
static BUDGET_BYTES: AtomicU64 = AtomicU64::new(0);

/// Returns the budget for the resident set size, once the node has a stage. It does not allocate.
pub fn get_memory_budget_bytes() -> Option<u64> {
    Some(BUDGET_BYTES.load(Ordering::Relaxed)).filter(|byte_count| *byte_count > 0)
}

/// Returns the memory that a ledger of `ledger_bytes` takes beyond a [`MemoryModel`], which covers one below 1 MiB.
pub(crate) fn estimate_ledger_memory_bytes(ledger_bytes: u64) -> u64 {
    MEMORY_BYTES_PER_LEDGER_BYTE * (ledger_bytes >> 20 << 20)
}

pub(crate) struct MemoryBudget {
    limits: Limits,
    available_bytes: u64,
    /// The lowest of `--max-memory`, the cgroup's limit and the machine's memory.
    max_bytes: u64,
    /// Present if other nodes share the machine: this node's part of half of its memory.
    max_tape_bytes: Option<u64>,
    stage: Option<(Arc<Genesis>, usize)>,
    /// What the present limits assume.
    has_gpu: Option<bool>,
    workload: ReplicaWorkload,
    has_api: bool,
    draft_model_bytes: u64,
    ledger_memory_bytes: u64,
    ledger_measurement_time: Option<Instant>,
    /// The part of its full limits that the API may use.
    pub api_fraction: f64,
    /// For the tokens of unfinished answers.
    pub answer_bytes: u64,
    logged_limits: Option<MemoryLimits>,
    /// Present once the node has a stage.
    pub report: Option<MemoryReport>,
    /// Present if the budget is below the stage's requirement.
    pub warning: Option<String>,
    /// Present while the node takes no training work.
    pub wait_reason: Option<String>,
}

impl MemoryBudget {
    /// Call this before the node loads its stage, which lowers the available memory.
    pub fn new(settings: &NodeSettings) -> Self {
        let machine_bytes = get_total_memory_bytes().into_iter().chain(get_cgroup_memory_limit()).min();
        let node_count = settings.supervision.as_ref().and_then(|supervision| supervision.machine_node_count);
        let max_tape_bytes = machine_bytes.zip(node_count).map(|(byte_count, node_count)| byte_count / 2 / node_count);
        let available_bytes = get_available_memory_bytes().unwrap_or(u64::MAX);
        Self {
            limits: settings.limits.clone(),
            max_tape_bytes,
            available_bytes,
            max_bytes: machine_bytes.into_iter().chain(settings.limits.memory_bytes).min().unwrap_or(u64::MAX),
            stage: None,
            has_gpu: None,
            workload: ReplicaWorkload::default(),
            has_api: settings.http.is_some(),
            draft_model_bytes: 0,
            ledger_memory_bytes: 0,
            ledger_measurement_time: None,
            api_fraction: 1.0,
            answer_bytes: u64::MAX,
            logged_limits: None,
            report: None,
            warning: None,
            wait_reason: None,
        }
    }

    pub fn set_stage(&mut self, genesis: Arc<Genesis>, stage_index: usize) {
        (self.stage, self.has_gpu) = (Some((genesis, stage_index)), None);
    }

    pub fn update_settings(&mut self, genesis: &Arc<Genesis>) {
        if let Some((_, stage_index)) = self.stage.as_ref().filter(|(previous, _)| previous.config != genesis.config) {
            self.set_stage(genesis.clone(), *stage_index);
        }
    }

    /// Sets memory aside for a draft model of `parameter_count` weights, and for their packed copy.
    pub fn set_draft_model_size(&mut self, parameter_count: usize) {
        (self.draft_model_bytes, self.has_gpu) = (8 * parameter_count as u64, None);
    }

    /// Follows the largest share that the plans give `member_id`, the `shard_count` of the open datasets, the checkpoints
    /// that wait in memory, and the ledger's size.
    pub fn update_workload(
        &mut self,
        ledger: &Ledger,
        member_id: MemberId,
        shard_count: usize,
        unwritten_checkpoint_count: usize,
    ) {
        let Some((genesis, stage_index)) = &self.stage else { return };
        if self.ledger_measurement_time.is_none_or(|time| time.elapsed() >= LEDGER_MEASUREMENT_INTERVAL) {
            self.ledger_measurement_time = Some(Instant::now());
            let byte_count = estimate_ledger_memory_bytes(ledger.count_bytes() as u64);
            self.has_gpu.take_if(|_| self.ledger_memory_bytes != byte_count);
            self.ledger_memory_bytes = byte_count;
        }
        let stages = ledger.plans.iter().filter_map(|plan| plan.stages.get(*stage_index));
        let counts = stages.map(|stage| stage.get_microbatch_owners().iter().filter(|id| **id == member_id).count());
        let workload = ReplicaWorkload::new(&genesis.config, *stage_index, counts.max().unwrap_or(0), shard_count);
        let published = ledger.checkpoints.list_published().filter(|_| ledger.is_quorum_member(member_id));
        let workload =
            ReplicaWorkload { published_model_count: published.count(), unwritten_checkpoint_count, ..workload };
        if std::mem::replace(&mut self.workload, workload) != workload {
            self.has_gpu = None;
        }
    }

    /// After a change of the stage, of its settings, of the workload or of `has_gpu`, sets the budget of the allocator and
    /// of the buffer pools, and returns the new limits of the protocol.
    pub fn update_limits(&mut self, has_gpu: bool, gpu_bytes: usize) -> Option<MemoryLimits> {
        let (genesis, stage_index) = self.stage.as_ref().filter(|_| self.has_gpu != Some(has_gpu))?;
        self.has_gpu = Some(has_gpu);
        let processor = Processor::describe_local(&genesis.config, &self.limits, has_gpu);
        let mut model = MemoryModel::new(&genesis.config, *stage_index, processor);
        let fixed_bytes = self.draft_model_bytes + self.ledger_memory_bytes;
        let is_gateway = self.has_api && *stage_index == 0;
        let select_request_memory = |surplus_bytes| {
            if is_gateway { RequestMemory::new(&genesis.config, surplus_bytes) } else { RequestMemory::default() }
        };
        let min_api_bytes = u64::from(self.has_api) * estimate_min_api_bytes(&genesis.config, *stage_index);
        let max_stage_bytes = self.max_bytes.saturating_sub(fixed_bytes + min_api_bytes);
        let original = MemoryModel::new(genesis.get_original_config(), *stage_index, processor);
        model.set_workload(self.workload);
        let max_share = find_max_share(&model, &original, self.max_bytes, max_stage_bytes);
        let max_count = *max_share.as_ref().unwrap_or(&u32::MAX);
        self.wait_reason = max_share.err();
        model.limit_share(max_count);
        self.report = Some(MemoryReport {
            megabytes: u32::try_from(
                max_stage_bytes.saturating_sub(self.workload.count_manifest_bytes() as u64) / 1_000_000,
            )
            .unwrap_or(u32::MAX),
            thread_count: u16::try_from(processor.thread_count).unwrap_or(u16::MAX),
            has_gpu,
        });
        let [required_bytes, preferred_bytes] =
            [model.estimate_required_bytes(), model.estimate_preferred_bytes()].map(|it| it + fixed_bytes);
        // Other stages serve only the dashboard.
        let max_api_bytes = u64::from(self.has_api) * if *stage_index == 0 { MAX_API_BYTES } else { MIN_API_BYTES };
        let min_process_bytes = required_bytes + max_api_bytes.min(MIN_API_BYTES);
        let min_bytes = required_bytes + min_api_bytes;
        // A shortage at the start may be temporary, and must not delay the run's steps permanently.
        let default_bytes = self.available_bytes.min(preferred_bytes + max_api_bytes).max(min_bytes);
        let total_bytes =
            self.limits.memory_bytes.unwrap_or(default_bytes).min(get_cgroup_memory_limit().unwrap_or(u64::MAX));
        let request_memory = select_request_memory(self.max_bytes.saturating_sub(min_bytes));
        if is_gateway {
            GrammarLimits::set_budget(request_memory.grammar_bytes, genesis.config.model.vocabulary_size);
            self.answer_bytes = request_memory.answer_bytes;
        }
        let budget_bytes =
            total_bytes.min(self.max_bytes.saturating_sub(request_memory.count_bytes()).max(min_process_bytes));
        let api_bytes = select_api_bytes(budget_bytes, required_bytes, preferred_bytes).min(max_api_bytes);
        self.api_fraction = api_bytes.max(MIN_API_BYTES) as f64 / MAX_API_BYTES as f64;
        // The API's minimum never takes the stage below its requirement.
        let stage_bytes = budget_bytes.saturating_sub(api_bytes).max(required_bytes.min(budget_bytes));
        let stage_bytes = stage_bytes.saturating_sub(fixed_bytes);
        let mut limits = model.limit_tapes(model.select_limits(stage_bytes), self.max_tape_bytes.unwrap_or(u64::MAX));
        limits.weight_tape_count += model.count_spare_weight_tapes(gpu_bytes);
        let token_count = genesis.config.get_microbatch_tokens();
        limits.max_microbatch_count = max_count;
        limits.unwritten_checkpoint_count =
            model.count_max_unwritten_checkpoints(self.max_bytes.saturating_sub(min_bytes));
        limits.microbatch_token_count = if self.wait_reason.is_some() { 0 } else { token_count };
        self.warning = (total_bytes < min_bytes).then(|| {
            let [budget, required] = [total_bytes, min_bytes].map(|byte_count| byte_count.div_ceil(1_000_000));
            let api = if self.has_api { " with --http" } else { "" };
            format!("the memory budget is {budget} MB, but the stage can need {required} MB on this device{api}")
        });
        if self.logged_limits.replace(limits) != Some(limits) {
            tracing::info!(budget_bytes, required_bytes, api_bytes, has_gpu, ?limits, "divided the memory budget");
        }
        let process_bytes = if is_gateway { total_bytes.min(budget_bytes + self.answer_bytes) } else { total_bytes };
        BUDGET_BYTES.store(process_bytes, Ordering::Relaxed);
        shapeshift_model::limit_buffer_pools(limits.pool_byte_count);
        Some(limits)
    }
}
