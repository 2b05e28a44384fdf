//! How much of a batch a replica can take, and whether the replicas of each stage can follow a proposal.

use shapeshift_protocol::ledger::MemoryReport;
use shapeshift_protocol::{Ledger, RunConfig};

use super::{MemoryModel, Processor};
use crate::error::NodeError;

/// Returns the largest share for a stage with `max_bytes`, or why it cannot train under the settings of a proposal. Voters
/// that ran out of memory at every start could not commit the proposal that corrects them. `original` has the settings that
/// admission has checked, under which a node trains even if its budget is below the estimate.
pub(super) fn find_max_share(model: &MemoryModel, original: &MemoryModel, max_bytes: u64) -> Result<u32, String> {
    // A node that waits has no share, so the present one must not count.
    let mut model = model.clone();
    model.limit_share(0);
    let (config, original_config) = (model.get_config(), original.get_config());
    let (token_count, batch_tokens) = (config.get_microbatch_tokens(), config.training.batch_tokens);
    let (original_token_count, max_count) =
        (original_config.get_microbatch_tokens(), model.count_max_microbatches(max_bytes));
    let (subject, settings) = if token_count > original_token_count && max_count == 0 {
        (format!("microbatches of {token_count}"), "model.sequence_length or training.microbatch_sequences")
    } else if batch_tokens > original_config.training.batch_tokens
        && model.select_limits(max_bytes).microbatch_token_count == 0
    {
        (format!("batches of {batch_tokens}"), "training.batch_tokens")
    } else {
        let min_count = (original.count_required_microbatches() as usize * original_token_count).div_ceil(token_count);
        return Ok(max_count.max(min_count as u32));
    };
    let [max, required] = [max_bytes, model.estimate_required_bytes()].map(|byte_count| byte_count.div_ceil(1_000_000));
    Err(format!(
        "{subject} tokens need {required} MB of memory, but this node has {max} MB for its stage; raise its limit, or lower \
         {settings} with `propose configure`"
    ))
}

/// Returns the memory that a replica of `stage_index` requires under `config`, if the present ones cannot hold a batch
/// together. One that has not reported its memory can hold any share.
fn find_shortage(ledger: &Ledger, config: &RunConfig, stage_index: usize) -> Option<u64> {
    let (mut microbatch_count, mut required_bytes) = (0, None);
    for member_id in &ledger.replicas[stage_index] {
        let MemoryReport { megabytes, thread_count, has_gpu } = ledger.get_memory_report(*member_id)?;
        let processor =
            Processor { thread_count: thread_count.into(), has_gpu, has_bf16: config.model.has_bf16_passes() };
        let [model, original] = [config, ledger.genesis.get_original_config()]
            .map(|config| MemoryModel::new(config, stage_index, processor));
        microbatch_count += u64::from(find_max_share(&model, &original, u64::from(megabytes) * 1_000_000).unwrap_or(0));
        required_bytes = required_bytes.max(Some(model.estimate_required_bytes()));
    }
    required_bytes.filter(|_| microbatch_count < config.get_microbatch_count().into())
}

/// Refuses a proposal that turns `ledger` into `changed`, if it causes or worsens a shortage that stops training.
pub fn check_replica_memory(ledger: &Ledger, changed: &Ledger) -> Result<(), NodeError> {
    let [configs, changed_configs] = [ledger, changed].map(Ledger::list_future_configs);
    for stage_index in (0..ledger.get_stage_count()).filter(|_| configs != changed_configs) {
        let [shortage, changed_shortage] = [&configs, &changed_configs]
            .map(|configs| configs.iter().filter_map(|config| find_shortage(ledger, config, stage_index)).max());
        if let Some(required_bytes) = changed_shortage.filter(|_| changed_shortage > shortage) {
            let reports = ledger.replicas[stage_index].iter().filter_map(|id| ledger.get_memory_report(*id));
            let max_megabytes = reports.map(|report| report.megabytes).max().unwrap_or(0);
            return Err(NodeError::Refused(format!(
                "training would stop, because the replicas of stage {stage_index} lack the memory for these settings: each \
                 needs {} MB, and the largest has {max_megabytes} MB",
                required_bytes.div_ceil(1_000_000)
            )));
        }
    }
    Ok(())
}
