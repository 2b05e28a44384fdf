//! `shapeshift estimate`.

use std::io::Write;
use std::path::PathBuf;

use anyhow::Context;
use shapeshift_testbed::cluster::count_nodes;
use shapeshift_testbed::scenario::{Scenario, UniformLink};

use crate::estimate::{RunEstimate, StageEstimate, estimate_run};
use crate::run_config::{RunOptions, read_toml};
use crate::token_value::ShareFactor;

const DEFAULT_LINK: &str = "100mbit,80ms";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    run: RunOptions,
    /// A TOML file that describes the volunteers: replicas, links, regions and processors. [default: four CPU threads]
    #[arg(long, value_name = "FILE")]
    scenario: Option<PathBuf>,
    /// Uniform links. [default: 100mbit,80ms without --scenario]
    #[arg(long, value_name = "RATE,RTT")]
    link: Option<UniformLink>,
    /// Print JSON.
    #[arg(long)]
    json: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let mut config = arguments.run.build_config()?;
    let scenario = match &arguments.scenario {
        Some(path) => read_toml::<Scenario>("--scenario", path)?.with_link(arguments.link)?,
        None => Scenario::default().with_link(arguments.link.or(DEFAULT_LINK.parse().ok()))?,
    };
    if arguments.run.replicas.is_none() {
        scenario.set_replica_counts(&mut config)?;
    }
    shapeshift_protocol::size_limits::check_size_limits(&config)?;
    scenario.validate(config.model.stage_count, count_nodes(&config)).context("invalid --scenario")?;
    let estimate = estimate_run(&config, &scenario)?;
    let text = if arguments.json { serde_json::to_string_pretty(&estimate)? } else { format_estimate(&estimate) };
    Ok(writeln!(std::io::stdout(), "{text}")?)
}

fn format_stage(stage: &StageEstimate) -> String {
    let [memory, preferred_memory, gpu_memory, disk, writes, traffic] = [
        stage.memory_bytes,
        stage.preferred_memory_bytes,
        stage.gpu_memory_bytes,
        stage.disk_bytes,
        stage.disk_write_bytes_per_day,
        stage.traffic_bytes_per_month,
    ]
    .map(|byte_count| byte_count as f64 / 1e9);
    let [parameters, upload] = [stage.parameter_count, stage.upload_bits_per_second].map(|count| count as f64 / 1e6);
    let precision = if parameters < 1.0 { 3 } else { 1 };
    let StageEstimate { replica_count, compute_seconds, .. } = stage;
    format!(
        "{replica_count:>10}{parameters:>11.precision$}M{memory:>10.2}{preferred_memory:>11.2}{gpu_memory:>12.2}{disk:>7.1}\
         {writes:>10.1}{upload:>8.1}{traffic:>12.0}{compute_seconds:>10.2}"
    )
}

fn format_estimate(estimate: &RunEstimate) -> String {
    let mut lines = vec![
        " Stages  Replicas  Parameters  Required  Preferred  GPU memory   Disk    Writes  Upload     Traffic   Compute"
            .to_owned(),
        "                                RAM, GB    RAM, GB          GB     GB  GB a day  Mbit/s  GB a month  s a step"
            .to_owned(),
    ];
    for stages in estimate.stages.chunk_by(|first, second| format_stage(first) == format_stage(second)) {
        let indices = match stages {
            [first, .., last] => format!("{}-{}", first.stage_index, last.stage_index),
            _ => stages[0].stage_index.to_string(),
        };
        lines.push(format!("{indices:>7}{}", format_stage(&stages[0])));
    }
    let RunEstimate { saved_tokens_per_second, step_seconds, training_seconds, .. } = *estimate;
    let (unit, seconds) = [("days", 86_400.0), ("hours", 3600.0)]
        .into_iter()
        .find(|(_, seconds)| training_seconds >= 2.0 * seconds)
        .unwrap_or(("minutes", 60.0));
    lines.push(format!(
        "\nEstimated without faults: {saved_tokens_per_second:.0} tokens/s, {step_seconds:.2} s a step, {:.1} {unit} of training.",
        training_seconds / seconds
    ));
    lines.push(format!(
        "\nEquivalent: {:.0} tokens/s of a full-width, synchronous and uncompressed run.",
        estimate.equivalent_tokens_per_second
    ));
    if !estimate.share_factors.is_empty() {
        lines.push("These factors come from small models and short runs, and may not hold for this one:".to_owned());
    }
    lines.extend(estimate.share_factors.iter().map(|ShareFactor { name, share, evidence }| {
        let share = share.map_or("not counted".to_owned(), |share| format!("x {share:.2}"));
        format!("  {name:<19}{share:<13}{evidence}")
    }));
    lines.join("\n")
}
