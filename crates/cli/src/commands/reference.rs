//! `shapeshift reference`: the training of `local` in one process, either exact or with a cluster's numerical effects.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, ensure};
use shapeshift_backend_gpu::GpuDevice;
use shapeshift_model::{ClusterEmulation, ReferenceTrainer, compute_mean_loss};
use shapeshift_node::{create_private_directory, get_peak_memory_bytes, get_unix_seconds};
use shapeshift_protocol::config::RunConfig;
use shapeshift_testbed::cluster::ProgressObserver;
use shapeshift_testbed::report::{Report, StepRecord};

use crate::corpus::{CorpusOptions, get_validation_sequence_count};
use crate::device::DeviceOption;
use crate::import::{ImportOptions, check_dataset_tokenizer, import_model, read_stages};
use crate::progress::{ProgressDisplay, print_line, start_output_threads, wait_for_queued_output};
use crate::report::ReportOptions;
use crate::run_config::RunOptions;
use crate::runtime::{StopSignals, block_on};

#[derive(clap::Args)]
pub struct Arguments {
    /// Where the token shards are kept during the run. [default: the system's temporary directory]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    #[command(flatten)]
    run: RunOptions,
    #[command(flatten)]
    corpus: CorpusOptions,
    /// Start from a Llama, Mistral or Qwen model: its name on Hugging Face, or its directory.
    #[arg(long, value_name = "MODEL")]
    import: Option<String>,
    #[command(flatten)]
    import_options: ImportOptions,
    /// Fixes the initial weights and the data order, identically to `local`. [default: random]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Emulate a cluster's codecs, replicas and stale weights, to predict its loss. [default: synchronous and
    /// uncompressed]
    #[arg(long)]
    emulate_cluster: bool,
    #[command(flatten)]
    device: DeviceOption,
    #[command(flatten)]
    report: ReportOptions,
    /// Accepted so that the options of `local` can be reused; one process has no links.
    #[arg(long, value_name = "RATE,RTT")]
    link: Option<shapeshift_testbed::scenario::UniformLink>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    block_on(train_reference(arguments))
}

/// Returns the effects of a cluster that always runs at its largest depth, and whose stages all have the largest
/// formation size. Rotation changes only the rounding, so it is omitted.
fn create_emulation(config: &RunConfig) -> ClusterEmulation {
    let formation_sizes = (0..config.model.stage_count).map(|index| config.placement.get_formation_size(index));
    ClusterEmulation {
        codec: config.codec,
        // A replica without a microbatch contributes nothing.
        replica_count: formation_sizes.fold(1, usize::max).min(config.get_microbatch_count() as usize),
        microbatch_tokens: Some(config.get_microbatch_tokens()),
        rotation_step_count: 0,
        stale_stage_count: config.get_stale_stage_count(),
        stale_microbatch_fraction: config.training.stale_microbatch_fraction,
        steps_in_flight: config.get_max_depth(),
    }
}

async fn train_reference(arguments: Arguments) -> anyhow::Result<()> {
    let mut config = arguments.run.build_initial_config(arguments.import.is_some())?;
    let parent_directory = std::path::absolute(arguments.data_dir.unwrap_or_else(std::env::temp_dir))?;
    arguments.report.check_path(Some(&parent_directory))?;
    let selection = arguments.device.check_selection()?.unwrap_or_default();
    crate::logging::show_device_messages();
    let device = Arc::new(GpuDevice::new(selection));
    create_private_directory(&parent_directory)?;
    let dataset_directory = tempfile::Builder::new().prefix("shapeshift-reference-").tempdir_in(&parent_directory);
    let dataset_directory =
        dataset_directory.with_context(|| format!("cannot create a directory in {}", parent_directory.display()))?;
    let seed = arguments.seed.unwrap_or_else(rand::random);
    let (import_options, import_directory) = (&arguments.import_options, dataset_directory.path().join("import"));
    if let Some(source) = &arguments.import {
        let import = || import_model(source, import_options, &arguments.run, Some(seed), config, &import_directory);
        // The download blocks on a runtime of its own.
        config = std::thread::scope(|scope| scope.spawn(import).join())
            .unwrap_or_else(|payload| std::panic::resume_unwind(payload))?;
    } else {
        ensure!(import_options.context_length.is_none(), "--context-length requires --import");
        ensure!(
            config.imported_digests.is_empty(),
            "--config has imported_digests, but `reference` takes a model from --import"
        );
    }
    let tokenizer_path = Some(import_directory.join("tokenizer.json")).filter(|path| path.exists());
    let corpus = arguments.corpus.with_default_tokenizer(tokenizer_path);
    let dataset = corpus.prepare_for_run(&arguments.run, &mut config, dataset_directory.path())?;
    check_dataset_tokenizer(&config, &dataset.get_tokenizer(), None)?;
    // A cluster's loss is judged against the exact run, which must not share the cluster's default rounding to int8.
    if !arguments.emulate_cluster && !arguments.run.has_setting("model", "training_precision")? {
        config.model.training_precision = Default::default();
    }

    let (total_steps, sequence_length) = (config.training.steps, config.model.sequence_length);
    let mut trainer = if arguments.import.is_some() {
        let stages = read_stages(&config.model, &import_directory)?;
        ReferenceTrainer::from_stages(stages, &config.optimizer, 0, total_steps)?
    } else {
        ReferenceTrainer::new(&config.model, &config.optimizer, seed, total_steps)?
    };
    if arguments.emulate_cluster {
        let emulation = create_emulation(&config);
        print_line(&format!(
            "Emulating a cluster. Replicas a stage: {}. Steps in flight: {}.",
            emulation.replica_count, emulation.steps_in_flight
        ));
        trainer = trainer.with_emulation(emulation)?;
    }
    start_output_threads()?;
    let mut display = ProgressDisplay::new(0, total_steps, config.training.batch_tokens);
    let sequence_count = config.get_sequences_per_step() as u64;
    let mut signals = StopSignals::register()?;
    let mut steps = Vec::new();
    for step in 1..=total_steps {
        let start_time = Instant::now();
        let sequences = (step - 1) * sequence_count..step * sequence_count;
        let batch = dataset.read_training_sequences(&trainer.get_data_seed(), sequences, sequence_length)?;
        let (device, has_targets) = (device.clone(), batch.has_targets());
        let task = tokio::task::spawn_blocking(move || {
            (device.train_step(&mut trainer, &batch.inputs, &batch.targets), trainer)
        });
        let loss;
        (loss, trainer) = tokio::select! {
            result = task => result?,
            signal = signals.wait_for_signal() => anyhow::bail!("interrupted by {signal} during step {step}"),
        };
        let loss = has_targets.then_some(loss.with_context(|| format!("step {step} failed"))? as f32);
        let interval_seconds = start_time.elapsed().as_secs_f64();
        let record = StepRecord { step, epoch: 0, loss, time: get_unix_seconds(), interval_seconds };
        display.show_step(&record);
        steps.push(record);
    }
    display.finish_bar();

    let validation = dataset.read_validation_sequences(get_validation_sequence_count(&config), sequence_length)?;
    let validation_loss = compute_mean_loss(trainer.get_stages(), &validation.inputs, &validation.targets);
    let report = Report {
        validation_loss: validation_loss.as_ref().ok().copied(),
        peak_node_memory_bytes: get_peak_memory_bytes().unwrap_or_default(),
        ..Report::from_steps(&steps, total_steps, total_steps * config.training.batch_tokens as u64)
    };
    print_line(&report.format_summary());
    signals.run_until_signal(wait_for_queued_output()).await;
    arguments.report.write_report(&report)?;
    validation_loss.map(drop).context("all steps are done, but the validation has failed")
}
