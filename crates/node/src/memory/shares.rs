//! How much of a batch a replica can take, and whether the replicas of each stage can follow a proposal.

use std::collections::BTreeSet;

use shapeshift_protocol::ledger::MemoryReport;
use shapeshift_protocol::{Ledger, RunConfig};

use super::model::ReplicaWorkload;
use super::{MemoryModel, Processor};
use crate::error::NodeError;

/// Returns the largest share of a node that may use `max_bytes`, of which its stage has `stage_bytes`.
///
/// Below its requirement, a node still takes the required share as far as training alone fits, and under the settings of
/// `original`, which admission has checked. Otherwise an API, a publication or an upgrade could stop the run.
///
/// The error says why it cannot train under the settings of a proposal. Voters that ran out of memory at every start could
/// not commit the proposal that corrects them.
pub(super) fn find_max_share(
    model: &MemoryModel,
    original: &MemoryModel,
    max_bytes: u64,
    stage_bytes: u64,
) -> Result<u32, String> {
    let (config, original_config) = (model.get_config(), original.get_config());
    let (token_count, batch_tokens) = (config.get_microbatch_tokens(), config.training.batch_tokens);
    let (original_token_count, trainable_count) =
        (original_config.get_microbatch_tokens(), model.count_trainable_microbatches(max_bytes));
    let (subject, settings) = if trainable_count == 0 && token_count > original_token_count {
        (format!("microbatches of {token_count}"), "model.sequence_length or training.microbatch_sequences")
    } else if trainable_count == 0 && batch_tokens > original_config.training.batch_tokens {
        (format!("batches of {batch_tokens}"), "training.batch_tokens")
    } else {
        let original_count =
            (original.count_required_microbatches() as usize * original_token_count).div_ceil(token_count);
        let min_count = model.count_required_microbatches().min(trainable_count).max(original_count as u32);
        return Ok(model.count_max_microbatches(stage_bytes).max(min_count));
    };
    // A node that waits has no share, so the present one must not count.
    let mut model = model.clone();
    model.limit_share(0);
    let required_bytes = model.estimate_required_bytes() + (max_bytes - stage_bytes);
    let [max, required] = [max_bytes, required_bytes].map(|byte_count| byte_count.div_ceil(1_000_000));
    Err(format!(
        "{subject} tokens need {required} MB of memory, but this node may use {max} MB; raise its limit, or lower {settings} \
         with `propose configure`"
    ))
}

/// Returns the model of the replica that has sent `report`.
fn create_reported_model(
    config: &RunConfig,
    stage_index: usize,
    MemoryReport { thread_count, has_gpu, .. }: MemoryReport,
    published_model_count: usize,
) -> MemoryModel<'_> {
    let processor = Processor { thread_count: thread_count.into(), has_gpu, has_bf16: config.model.has_bf16_passes() };
    let mut model = MemoryModel::new(config, stage_index, processor);
    model.set_workload(ReplicaWorkload { published_model_count, ..ReplicaWorkload::default() });
    model
}

/// Returns the memory that a replica of `stage_index` requires under `config`, unless every majority of its vetted replicas
/// can hold a batch. One that has not reported its memory can hold any share.
fn find_shortage(ledger: &Ledger, config: &RunConfig, stage_index: usize) -> Option<u64> {
    let published_model_count = ledger.checkpoints.list_published().count().max(1);
    let mut required_bytes = None;
    let mut max_counts = Vec::from_iter(ledger.get_quorum_replicas(stage_index).map(|member_id| {
        let Some(report) = ledger.get_memory_report(member_id) else { return u32::MAX };
        let model = create_reported_model(config, stage_index, report, published_model_count);
        required_bytes = required_bytes.max(Some(model.estimate_required_bytes()));
        model.count_max_microbatches(u64::from(report.megabytes) * 1_000_000)
    }));
    max_counts.sort_unstable();
    let microbatch_count = max_counts.iter().take(max_counts.len() / 2 + 1).copied().fold(0, u32::saturating_add);
    required_bytes.filter(|_| microbatch_count < config.get_microbatch_count())
}

/// Refuses a longer context, or a new checkpoint beside another, if some stage has too few operators with the memory for
/// an answer. A replica holds the oldest checkpoints that fit, so a new one could displace a model that answers.
fn check_publication_memory(ledger: &Ledger, changed: &Ledger) -> Result<(), NodeError> {
    let [(checkpoints, context_length), (changed_checkpoints, changed_length)] = [ledger, changed].map(|ledger| {
        let list_publications = || ledger.checkpoints.publications.list_intended();
        let max_length = list_publications().map(|it| it.context_length).max().unwrap_or(0);
        (BTreeSet::from_iter(list_publications().map(|it| it.checkpoint)), max_length)
    });
    let (config, model_count) = (ledger.get_config(), changed_checkpoints.len());
    if changed_length <= context_length && (model_count < 2 || changed_checkpoints.is_subset(&checkpoints)) {
        return Ok(());
    }
    for stage_index in 0..ledger.get_stage_count() {
        // Returns the missing and the required megabytes. A report is rounded down, so the requirement is too.
        let find_deficit = |member_id| {
            let report = ledger.get_memory_report(member_id)?;
            let model = create_reported_model(config, stage_index, report, model_count);
            let required = model.estimate_publication_bytes(changed_length)? / 1_000_000;
            (required > report.megabytes.into()).then(|| (required - u64::from(report.megabytes), required))
        };
        let replicas = ledger.replicas[stage_index].iter().copied().filter(|id| ledger.is_active_quorum_member(*id));
        let min_count = ledger.count_operators(replicas.clone()).min(1 + usize::from(config.serving.verify_answers));
        let operator_count = ledger.count_operators(replicas.clone().filter(|id| find_deficit(*id).is_none()));
        if let Some((missing, required)) =
            replicas.filter_map(find_deficit).min().filter(|_| operator_count < min_count)
        {
            let noun = if model_count == 1 { "checkpoint" } else { "checkpoints" };
            return Err(NodeError::Refused(format!(
                "the replicas of stage {stage_index} lack the memory for {model_count} published {noun} with up to \
                 context_length={changed_length}: an answer needs {min_count} of its operators, and {operator_count} \
                 can hold that. The next replica needs {required} MB for the stage, which is {missing} MB more than it \
                 has. Have --max-memory raised, lower --context-length, or withdraw a model with `propose unpublish`"
            )));
        }
    }
    Ok(())
}

/// Refuses a proposal that turns `ledger` into `changed`, if it causes or worsens a shortage that would stop training
/// once a minority of a stage is absent, or that would keep a published model from answering.
pub fn check_replica_memory(ledger: &Ledger, changed: &Ledger) -> Result<(), NodeError> {
    check_publication_memory(ledger, changed)?;
    let [configs, changed_configs] = [ledger, changed].map(Ledger::list_future_configs);
    for stage_index in (0..ledger.get_stage_count()).filter(|_| configs != changed_configs) {
        let [shortage, changed_shortage] = [&configs, &changed_configs]
            .map(|configs| configs.iter().filter_map(|config| find_shortage(ledger, config, stage_index)).max());
        if let Some(required_bytes) = changed_shortage.filter(|_| changed_shortage > shortage) {
            let reports = ledger.replicas[stage_index].iter().filter_map(|id| ledger.get_memory_report(*id));
            let min_megabytes = reports.map(|report| report.megabytes).min().unwrap_or(0);
            return Err(NodeError::Refused(format!(
                "training could stop, because the replicas of stage {stage_index} lack the memory for these settings: each \
                 needs {} MB, and the smallest has {min_megabytes} MB",
                required_bytes.div_ceil(1_000_000)
            )));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use shapeshift_protocol::GenesisContents;
    use shapeshift_protocol::genesis::Contact;
    use shapeshift_protocol::ledger::Command;
    use shapeshift_protocol::{Genesis, PublicKey};

    use super::*;

    fn create_model(config: &RunConfig, published_model_count: usize) -> MemoryModel<'_> {
        let processor = Processor { thread_count: 1, has_gpu: false, has_bf16: config.model.has_bf16_passes() };
        let mut model = MemoryModel::new(config, 0, processor);
        model.set_workload(ReplicaWorkload { published_model_count, ..ReplicaWorkload::default() });
        model
    }

    fn raise_batch(factor: usize) -> RunConfig {
        let mut config = RunConfig::default();
        config.training.batch_tokens *= factor;
        config
    }

    #[test]
    fn neither_an_api_nor_publications_take_the_share_of_a_raised_batch() {
        let (original_config, config) = (raise_batch(1), raise_batch(8));
        let required_bytes = create_model(&config, 0).estimate_required_bytes();
        // The last budget lacks the memory of the caches, like one that an earlier release has asked for.
        for (max_bytes, api_bytes, published_model_count) in
            [(required_bytes, 90 << 20, 0), (required_bytes, 0, 4), (required_bytes - (16 << 20), 90 << 20, 1)]
        {
            let [model, original] = [&config, &original_config].map(|it| create_model(it, published_model_count));
            let max_count = find_max_share(&model, &original, max_bytes, max_bytes - api_bytes);
            assert_eq!(max_count, Ok(model.count_required_microbatches()));
        }
    }

    #[test]
    fn accepted_batch_fits_every_majority_with_a_published_model() {
        let (config, founders, dataset_digest, nonce) = Default::default();
        let voters = (1..=3).map(|byte| Contact { public_key: PublicKey([byte; 32]), addresses: Vec::new() }).collect();
        let mut ledger =
            Ledger::new(Genesis::new(GenesisContents { config, founders, voters, dataset_digest, nonce }).into());
        let megabytes = (create_model(&raise_batch(8), 0).estimate_required_bytes() / 1_000_000 + 1) as u32;
        let report = MemoryReport { megabytes, thread_count: 1, has_gpu: false };
        let commands = ledger.members.keys().map(|member_id| Command::ReportMemory(*member_id, report)).collect();
        ledger.apply_commands(1, &[], commands);
        let configs = (1..64).map(raise_batch);
        let accepted = Vec::from_iter(configs.filter(|config| find_shortage(&ledger, config, 0).is_none()));
        assert!((8..63).contains(&accepted.len()), "{} batches are accepted", accepted.len());
        for config in &accepted {
            let max_count = create_model(config, 1).count_max_microbatches(u64::from(megabytes) * 1_000_000);
            assert!(2 * max_count >= config.get_microbatch_count(), "batch_tokens={}", config.training.batch_tokens);
        }
    }
}
