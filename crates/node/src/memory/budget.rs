//! Chooses this process's memory budget, and divides it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use shapeshift_protocol::ledger::MemberId;
use shapeshift_protocol::{Genesis, Ledger, MemoryLimits};

use super::api::{MAX_API_BYTES, MIN_API_BYTES, select_api_bytes};
use super::model::ReplicaWorkload;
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
    logged_limits: Option<MemoryLimits>,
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
            logged_limits: None,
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

    /// Follows the largest share that the plans give `member_id`, the `shard_count` of the open datasets, and the ledger's size.
    pub fn update_workload(&mut self, ledger: &Ledger, member_id: MemberId, shard_count: usize) {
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
        let workload = ReplicaWorkload { published_model_count: published.count(), ..workload };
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
        // This precedes the workload, since a node that waits has no share.
        self.wait_reason = self.find_wait_reason(genesis, &model);
        model.set_workload(self.workload);
        let fixed_bytes = self.draft_model_bytes + self.ledger_memory_bytes;
        let [required_bytes, preferred_bytes] =
            [model.estimate_required_bytes(), model.estimate_preferred_bytes()].map(|it| it + fixed_bytes);
        // Other stages serve only the dashboard.
        let max_api_bytes = u64::from(self.has_api) * if *stage_index == 0 { MAX_API_BYTES } else { MIN_API_BYTES };
        let min_bytes = required_bytes + max_api_bytes.min(MIN_API_BYTES);
        // A shortage at the start may be temporary, and must not delay the run's steps permanently.
        let default_bytes = self.available_bytes.clamp(min_bytes, preferred_bytes + max_api_bytes);
        let budget_bytes =
            self.limits.memory_bytes.unwrap_or(default_bytes).min(get_cgroup_memory_limit().unwrap_or(u64::MAX));
        let api_bytes = select_api_bytes(budget_bytes, required_bytes, preferred_bytes).min(max_api_bytes);
        self.api_fraction = api_bytes.max(MIN_API_BYTES) as f64 / MAX_API_BYTES as f64;
        // The API's minimum never takes the stage below its requirement.
        let stage_bytes = budget_bytes.saturating_sub(api_bytes).max(required_bytes.min(budget_bytes));
        let stage_bytes = stage_bytes.saturating_sub(fixed_bytes);
        let mut limits = model.limit_tapes(model.select_limits(stage_bytes), self.max_tape_bytes.unwrap_or(u64::MAX));
        limits.weight_tape_count += model.count_spare_weight_tapes(gpu_bytes);
        let token_count = genesis.config.get_microbatch_tokens();
        // Under the settings that admission has checked, a node trains even if its budget is below the estimate.
        limits.microbatch_token_count = if self.wait_reason.is_some() { 0 } else { token_count };
        self.warning = (budget_bytes < min_bytes).then(|| {
            let [budget, required] = [budget_bytes, min_bytes].map(|byte_count| byte_count.div_ceil(1_000_000));
            let api = if self.has_api { " with --http" } else { "" };
            format!("the memory budget is {budget} MB, but the stage can need {required} MB on this device{api}")
        });
        if self.logged_limits.replace(limits) != Some(limits) {
            tracing::info!(budget_bytes, required_bytes, api_bytes, has_gpu, ?limits, "divided the memory budget");
        }
        BUDGET_BYTES.store(budget_bytes, Ordering::Relaxed);
        shapeshift_model::limit_buffer_pools(limits.pool_byte_count);
        Some(limits)
    }

    /// Returns why the node cannot train under the settings of a proposal. Voters that ran out of memory at every start
    /// could not commit the proposal that corrects them.
    fn find_wait_reason(&self, genesis: &Genesis, model: &MemoryModel) -> Option<String> {
        let (original, required_bytes) = (genesis.get_original_config(), model.estimate_required_bytes());
        let (token_count, batch_tokens) =
            (genesis.config.get_microbatch_tokens(), genesis.config.training.batch_tokens);
        let (subject, settings) = if token_count > original.get_microbatch_tokens() && required_bytes > self.max_bytes {
            (format!("microbatches of {token_count}"), "model.sequence_length or training.microbatch_sequences")
        } else if batch_tokens > original.training.batch_tokens
            && model.select_limits(self.max_bytes).microbatch_token_count == 0
        {
            (format!("batches of {batch_tokens}"), "training.batch_tokens")
        } else {
            return None;
        };
        let [max, required] = [self.max_bytes, required_bytes].map(|byte_count| byte_count.div_ceil(1_000_000));
        Some(format!(
            "{subject} tokens need {required} MB of memory, but this node may use {max} MB; raise its limit, or lower \
             {settings} with `propose configure`"
        ))
    }
}
