//! Chooses this process's memory budget, and divides it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use shapeshift_protocol::{Genesis, MemoryLimits};

use super::{MemoryModel, Processor};
use crate::resources::{get_available_memory_bytes, get_cgroup_memory_limit, get_total_memory_bytes};
use crate::settings::{Limits, NodeSettings};

/// 0 until the node has a stage.
static BUDGET_BYTES: AtomicU64 = AtomicU64::new(0);

/// Returns the budget for the resident set size, once the node has a stage. It does not allocate.
pub fn get_memory_budget_bytes() -> Option<u64> {
    Some(BUDGET_BYTES.load(Ordering::Relaxed)).filter(|byte_count| *byte_count > 0)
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

    /// After a change of the stage, of its settings or of `has_gpu`, sets the budget of the allocator and of the buffer pools, and returns
    /// the new limits of the protocol.
    pub fn update_limits(&mut self, has_gpu: bool) -> Option<MemoryLimits> {
        let (genesis, stage_index) = self.stage.as_ref().filter(|_| self.has_gpu != Some(has_gpu))?;
        self.has_gpu = Some(has_gpu);
        let model = MemoryModel::new(
            &genesis.config,
            *stage_index,
            Processor::describe_local(&genesis.config, &self.limits, has_gpu),
        );
        let required_bytes = model.estimate_required_bytes();
        // A shortage at the start may be temporary, and must not delay the run's steps permanently.
        let default_bytes = self.available_bytes.clamp(required_bytes, model.estimate_preferred_bytes());
        let budget_bytes =
            self.limits.memory_bytes.unwrap_or(default_bytes).min(get_cgroup_memory_limit().unwrap_or(u64::MAX));
        let mut limits = model.limit_tapes(model.select_limits(budget_bytes), self.max_tape_bytes.unwrap_or(u64::MAX));
        // Voters that ran out of memory at every start could not commit the proposal that corrects the settings.
        let token_count = genesis.config.get_microbatch_tokens();
        self.wait_reason = None;
        if token_count > genesis.get_original_config().get_microbatch_tokens() && required_bytes > self.max_bytes {
            let [max, required] = [self.max_bytes, required_bytes].map(|byte_count| byte_count.div_ceil(1_000_000));
            limits.microbatch_token_count = 0;
            self.wait_reason = Some(format!(
                "microbatches of {token_count} tokens need {required} MB of memory, but this node may use {max} MB; raise \
                 its limit, or lower model.sequence_length or training.microbatch_sequences with `propose configure`"
            ));
        }
        self.warning = (budget_bytes < required_bytes).then(|| {
            let [budget, required] = [budget_bytes, required_bytes].map(|byte_count| byte_count.div_ceil(1_000_000));
            format!("the memory budget is {budget} MB, but the stage can need {required} MB on this device")
        });
        tracing::info!(budget_bytes, required_bytes, has_gpu, ?limits, "divided the memory budget");
        BUDGET_BYTES.store(budget_bytes, Ordering::Relaxed);
        shapeshift_model::limit_buffer_pools(limits.pool_byte_count);
        Some(limits)
    }
}
