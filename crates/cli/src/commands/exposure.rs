//! `shapeshift exposure`.

use std::io::Write;
use std::path::PathBuf;

use shapeshift_protocol::identity::PublicKey;
use shapeshift_protocol::ledger::admission::{Exposure, ExposureInterval};

use crate::founder::fetch_or_read_ledger;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of any node, or of a local cluster.
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Show only this identity. May be repeated.
    #[arg(long = "identity", value_name = "PUBLIC_KEY")]
    identities: Vec<PublicKey>,
    /// Show only this stage.
    #[arg(long, value_name = "INDEX")]
    stage: Option<usize>,
    /// Print JSON.
    #[arg(long)]
    json: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let mut record = fetch_or_read_ledger(&arguments.data_dir)?.get_exposure_record();
    record.retain(|row| {
        arguments.stage.is_none_or(|stage_index| stage_index == row.stage_index)
            && (arguments.identities.is_empty() || arguments.identities.contains(&row.identity))
    });
    record.sort_by_key(|row| row.stage_index);
    let mut output = std::io::stdout().lock();
    if arguments.json {
        return Ok(writeln!(output, "{}", serde_json::to_string_pretty(&record)?)?);
    }
    writeln!(output, "{:>5}  {:64}  {:10}  {:8}  epochs", "stage", "identity", "invitation", "standing")?;
    for Exposure { identity, stage_index, is_vetted, status, intervals } in record {
        let invitation = if is_vetted { "vetted" } else { "open" };
        let status = format!("{status:?}").to_lowercase();
        let epochs: Vec<_> = intervals.iter().map(format_interval).collect();
        writeln!(output, "{stage_index:>5}  {identity}  {invitation:10}  {status:8}  {}", epochs.join(", "))?;
    }
    Ok(())
}

fn format_interval(interval: &ExposureInterval) -> String {
    let last_epoch = interval.last_epoch.map_or_else(|| "now".to_owned(), |epoch| epoch.to_string());
    format!("{}-{last_epoch}", interval.first_epoch)
}
