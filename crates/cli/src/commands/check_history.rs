//! `shapeshift check-history`.

use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use shapeshift_testbed::history::{check_histories, read_histories};

/// Further violations are only counted.
const MAX_PRINTED_VIOLATION_COUNT: usize = 50;

#[derive(clap::Args)]
pub struct Arguments {
    /// A local cluster, a node, or any directory with copies of events.jsonl files in it or below it.
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// How long a due rotation may take while a majority of every stage is available, in addition to the usual
    /// duration of the steps that it waits for. It must exceed one step.
    #[arg(long, value_name = "DURATION", default_value = "2m", value_parser = humantime::parse_duration)]
    rotation_timeout: Duration,
    /// Print JSON.
    #[arg(long)]
    json: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let findings = check_histories(&read_histories(&arguments.data_dir)?, arguments.rotation_timeout);
    let mut output = std::io::stdout().lock();
    if arguments.json {
        writeln!(output, "{}", serde_json::to_string_pretty(&findings)?)?;
    } else {
        for violation in findings.violations.iter().take(MAX_PRINTED_VIOLATION_COUNT) {
            writeln!(output, "{violation}")?;
        }
        writeln!(output, "{}", findings.coverage)?;
    }
    let violation_count = findings.violations.len();
    ensure!(violation_count == 0, "found {violation_count} violations in {}", arguments.data_dir.display());
    Ok(())
}
