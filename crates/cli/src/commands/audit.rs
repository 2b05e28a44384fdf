//! `shapeshift audit`: measures the best copy that a coalition of nodes can assemble.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::ValueEnum;
use shapeshift_audit::Benchmark;
use shapeshift_model::answer_options::MAX_TOP_COUNT;
use shapeshift_node::{create_private_directory, write_private_file};
use shapeshift_testbed::cluster::Strategy;
use shapeshift_testbed::units::ByteCount;

use crate::audit::{Audit, AuditReport, CoalitionSize, Inviter, ModelCache, format_share};
use crate::corpus::CorpusOptions;
use crate::data_directory::{check_unused_directory, lock_directory};
use crate::progress::print_line;
use crate::report::ReportOptions;
use crate::run_config::RunOptions;
use crate::runtime::raise_process_limits;

/// Shorter than a real run's, so that the strategies span many epochs. It only helps the coalition against pacing.
const DEFAULT_ROTATION_INTERVAL: Duration = Duration::from_secs(2);
const FAULT_INTERVALS: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(3600);
/// Identifies a directory in which the audit may delete files.
const MARKER_FILE_NAME: &str = "audit-directory";

#[derive(clap::Args)]
#[command(mut_arg("rotation_interval", |argument| argument.help("The time between rotations. [default: 2s]")))]
pub struct Arguments {
    /// Holds the clusters while they run, and the trained model, which later audits reuse.
    #[arg(long, value_name = "DIR", default_value = "shapeshift-audit")]
    data_dir: PathBuf,
    #[command(flatten)]
    run: RunOptions,
    /// Overrides placement.unguarded_stages.
    #[arg(long, value_name = "INDEX,...", value_delimiter = ',')]
    unguarded_stages: Option<Vec<usize>>,
    #[command(flatten)]
    corpus: CorpusOptions,
    /// The numbers of open identities. Each is combined with each of --vetted.
    #[arg(long, value_name = "N,...", value_delimiter = ',', default_value = "50")]
    #[arg(value_parser = clap::value_parser!(u16).range(..=2048))]
    open: Vec<u16>,
    /// The numbers of vetted identities.
    #[arg(long, value_name = "N,...", value_delimiter = ',', default_value = "0")]
    #[arg(value_parser = clap::value_parser!(u16).range(..=2048))]
    vetted: Vec<u16>,
    /// One vetter with the default stages admits the vetted identities, instead of the founders.
    #[arg(long)]
    corrupt_vetter: bool,
    /// The vetted identities are machines of one operator.
    #[arg(long, conflicts_with = "corrupt_vetter")]
    single_operator: bool,
    /// The top log-probabilities that the founders have granted to the coalition's account.
    #[arg(long, value_name = "N", default_value_t = 0)]
    #[arg(value_parser = clap::value_parser!(u8).range(..=i64::from(MAX_TOP_COUNT)))]
    top_logprobs: u8,
    /// Also complete each copy from the stages of a checkpoint that was retained at this step.
    #[arg(long, value_name = "N", conflicts_with = "skip_shares")]
    checkpoint_step: Option<u64>,
    /// The strategies, each on a cluster of its own. [default: all]
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    strategies: Vec<Strategy>,
    /// During each strategy, restart or partition honest nodes, the coordinator or the coalition at this interval.
    #[arg(long, value_name = "D", value_parser = humantime::parse_duration)]
    fault_interval: Option<Duration>,
    /// Only report the stages that each coalition holds, without training its copy.
    #[arg(long)]
    skip_shares: bool,
    /// Skip the controls, which show that the audit recovers the model when it has every stage.
    #[arg(long)]
    skip_controls: bool,
    /// The open identities in the control without placement defenses; at least one per stage is used.
    #[arg(long, value_name = "N", default_value_t = 50, value_parser = clap::value_parser!(u16).range(..=2048))]
    control_identities: u16,
    /// The disk space for each node's newest records.
    #[arg(long, value_name = "SIZE", default_value = "256MB")]
    max_recording: ByteCount,
    /// Fixes the initial weights and the data orders, never transforms or the placement draw.
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
    #[command(flatten)]
    report: ReportOptions,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    anyhow::ensure!(shapeshift_platform::process::HAS_SIGNALS, "`audit` needs Unix signals");
    raise_process_limits();
    let mut config = arguments.run.build_config()?;
    config.rotation.interval = arguments.run.rotation_interval.unwrap_or(DEFAULT_ROTATION_INTERVAL);
    config.placement.unguarded_stages = arguments.unguarded_stages.clone().or(config.placement.unguarded_stages);
    config.validate()?;
    ensure!(config.training.steps > 0, "training.steps is 0, but the audit needs a model to train");
    ensure!(config.imported_digests.is_empty(), "--config has imported_digests, but the audit trains its own model");
    if let Some(step) = arguments.checkpoint_step {
        ensure!(
            step <= config.training.steps,
            "--checkpoint-step {step} exceeds training.steps = {}",
            config.training.steps
        );
    }
    if let Some(interval) = arguments.fault_interval {
        ensure!(FAULT_INTERVALS.contains(&interval), "--fault-interval {interval:?} is not in {FAULT_INTERVALS:?}");
    }
    let directory = std::path::absolute(&arguments.data_dir)?;
    arguments.report.check_path(Some(&directory))?;
    if !directory.join(MARKER_FILE_NAME).exists() {
        check_unused_directory(&directory, "an audit's directory")?;
        create_private_directory(&directory)?;
        write_private_file(&directory.join(MARKER_FILE_NAME), &[])?;
    }
    let _lock = lock_directory(&directory)?;

    let dataset_path = directory.join("dataset");
    let _ = std::fs::remove_dir_all(&dataset_path);
    let dataset = arguments.corpus.prepare_for_run(&arguments.run, &mut config, &dataset_path)?;
    let dataset_digest = dataset.get_manifest().context("the dataset has no manifest")?.get_digest();
    let benchmark = Benchmark::new(config.clone(), dataset, arguments.seed)?;
    let cache = ModelCache::new(&directory, &config, (dataset_digest, arguments.seed));
    let (served, baseline) = cache.obtain_model(&config, &benchmark)?;
    let batch_tokens = config.training.batch_tokens;
    print_line(&format!(
        "Served loss {:.4}; training from scratch reaches {:.4} after {:.0} steps of {batch_tokens} tokens \
         ({:.0} with the run's initialization)",
        baseline.served_loss, baseline.target_loss, baseline.scratch_steps, baseline.untuned_scratch_steps
    ));
    let distill_model = || cache.obtain_distillation_cost(&benchmark, &served, baseline);
    let distillation = (!arguments.skip_shares).then(distill_model).transpose()?;
    if let Some(cost) = distillation {
        let [share, top_logprobs_share] = [cost.share, cost.top_logprobs_share].map(format_share);
        print_line(&format!(
            "Answers alone: a copy needs {share} of the tokens from scratch, or {top_logprobs_share} with top \
             log-probabilities"
        ));
    }
    let checkpoint = arguments.checkpoint_step.map(|step| benchmark.train_model(step)).transpose()?;

    let (cluster_directory, recording_byte_limit) = (directory.join("cluster"), arguments.max_recording.0);
    let (corpus, fault_interval) = (arguments.corpus.clone(), arguments.fault_interval);
    let audit = Audit {
        cluster_directory,
        config,
        corpus,
        recording_byte_limit,
        fault_interval,
        inviter: (arguments.corrupt_vetter.then_some(Inviter::Vetter))
            .or(arguments.single_operator.then_some(Inviter::Operator)),
        top_logprob_count: arguments.top_logprobs,
        benchmark,
        served,
        checkpoint,
        baseline,
    };
    let controls =
        if arguments.skip_controls { Vec::new() } else { audit.run_controls(arguments.control_identities.into())? };
    let strategies = if arguments.strategies.is_empty() { Strategy::value_variants() } else { &arguments.strategies };
    let (clusters, coalitions) = audit.run_coalitions(strategies, &arguments.list_sizes(), !arguments.skip_shares)?;
    audit.remove_cluster()?;
    let report = AuditReport {
        baseline,
        distillation,
        batch_tokens,
        guarded_stages: audit.list_guarded_stages(),
        controls,
        clusters,
        coalitions,
    };
    arguments.report.write_report(&report)?;
    let failures: Vec<_> = report.controls.iter().filter(|it| !it.has_passed).map(|control| control.name).collect();
    ensure!(failures.is_empty(), "the controls {failures:?} did not recover the model, so the audit proves nothing");
    for cluster in &report.clusters {
        let (strategy, misplaced_count) = (cluster.strategy, cluster.misplaced_identity_count);
        ensure!(misplaced_count == 0, "{misplaced_count} identities received a forbidden stage with {strategy:?}");
        let violation_count = cluster.history.violations.len();
        ensure!(violation_count == 0, "the histories of {strategy:?} have {violation_count} violations");
    }
    Ok(())
}

impl Arguments {
    fn list_sizes(&self) -> Vec<CoalitionSize> {
        let pairs = self.open.iter().flat_map(|open| self.vetted.iter().map(move |vetted| (*open, *vetted)));
        pairs.map(|(open, vetted)| CoalitionSize { open_count: open.into(), vetted_count: vetted.into() }).collect()
    }
}
