//! `shapeshift exposure`.

use std::collections::BTreeSet;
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
    /// Show only this identity, or the machines of this operator or vetter. May be repeated.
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
        let is_named = |key: &PublicKey| [Some(row.identity), Some(row.operator), row.vetter].contains(&Some(*key));
        arguments.stage.is_none_or(|stage_index| stage_index == row.stage_index)
            && (arguments.identities.is_empty() || arguments.identities.iter().any(is_named))
    });
    record.sort_by_key(|row| row.stage_index);
    let mut output = std::io::stdout().lock();
    if arguments.json {
        return Ok(writeln!(output, "{}", serde_json::to_string_pretty(&record)?)?);
    }
    let operators: BTreeSet<_> = record.iter().map(|row| row.operator).collect();
    writeln!(output, "stage  {:64}  operator  vetter    invitation  standing  epochs", "identity")?;
    for Exposure { identity, operator, vetter, stage_index, is_vetted, status, intervals } in &record {
        let (invitation, default_vetter) = if *is_vetted { ("vetted", "founders") } else { ("open", "-") };
        let (operator, vetter) =
            (operator.to_short_string(), vetter.map_or(default_vetter.to_owned(), |key| key.to_short_string()));
        let status = format!("{status:?}").to_lowercase();
        let epochs = Vec::from_iter(intervals.iter().map(format_interval)).join(", ");
        writeln!(
            output,
            "{stage_index:>5}  {identity}  {operator}  {vetter:8}  {invitation:10}  {status:8}  {epochs}"
        )?;
    }
    eprintln!("{} identities of {} operators", record.len(), operators.len());
    Ok(())
}

fn format_interval(interval: &ExposureInterval) -> String {
    let last_epoch = interval.last_epoch.map_or_else(|| "now".to_owned(), |epoch| epoch.to_string());
    format!("{}-{last_epoch}", interval.first_epoch)
}
