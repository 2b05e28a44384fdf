//! `shapeshift usage`.

use serde::Serialize;
use serde_json::Value;
use shapeshift_protocol::metering::UsageReport;

use crate::founder::fetch_or_read_ledger;
use crate::target::TargetOptions;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: TargetOptions,
    /// The output format.
    #[arg(long, value_enum, default_value_t = Format::Table)]
    format: Format,
    /// The same as `--format json`.
    #[arg(long, conflicts_with = "format")]
    json: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Table,
    Json,
    /// One row per member and per volunteer; the `kind` column tells them apart.
    Csv,
}

const MEMBER_COLUMNS: [&str; 8] = [
    "member",
    "request_count",
    "prompt_tokens",
    "completion_tokens",
    "reserved_tokens",
    "token_quota",
    "charged_amount",
    "balance",
];
const VOLUNTEER_COLUMNS: [&str; 5] = ["identity", "training_tokens", "served_tokens", "share", "revenue"];

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let directory = &arguments.target.data_dir;
    let ledger = fetch_or_read_ledger(directory)?;
    let report = ledger.metering.create_report();
    let text = match if arguments.json { Format::Json } else { arguments.format } {
        Format::Table => format_tables(&report)?,
        Format::Json => serde_json::to_string_pretty(&report)? + "\n",
        Format::Csv => format_csv(&report)?,
    };
    Ok(std::io::Write::write_all(&mut std::io::stdout(), text.as_bytes())?)
}

/// Returns the given fields of each record as text. An absent field is empty.
fn select_cells<T: Serialize>(records: &[T], columns: &[&str]) -> anyhow::Result<Vec<Vec<String>>> {
    let format_cell = |value: &Value| match value {
        Value::Null => String::new(),
        Value::String(text) => text.clone(),
        Value::Number(number) if number.is_f64() => format!("{:.6}", number.as_f64().unwrap_or_default()),
        other => other.to_string(),
    };
    let format_record = |record: &T| {
        let fields = serde_json::to_value(record)?;
        Ok(columns.iter().map(|column| format_cell(&fields[column])).collect())
    };
    records.iter().map(format_record).collect()
}

fn format_tables(report: &UsageReport) -> anyhow::Result<String> {
    let (revenue, prices) = (report.revenue, report.prices);
    let mut text =
        format!("revenue {revenue}; price per token: prompt {}, completion {}\n", prices.prompt, prices.completion);
    for (columns, rows) in [
        (&MEMBER_COLUMNS[..], select_cells(&report.members, &MEMBER_COLUMNS)?),
        (&VOLUNTEER_COLUMNS[..], select_cells(&report.volunteers, &VOLUNTEER_COLUMNS)?),
    ] {
        let mut table = comfy_table::Table::new();
        table.load_preset(comfy_table::presets::NOTHING).set_header(columns).add_rows(rows);
        table.column_iter_mut().skip(1).for_each(|column| column.set_cell_alignment(comfy_table::CellAlignment::Right));
        text += &format!("\n{}\n", table.trim_fmt());
    }
    Ok(text)
}

fn format_csv(report: &UsageReport) -> anyhow::Result<String> {
    let columns = [&MEMBER_COLUMNS[..], &VOLUNTEER_COLUMNS[..]].concat();
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record(["kind"].iter().chain(&columns))?;
    for (kind, rows) in [
        ("member", select_cells(&report.members, &columns)?),
        ("volunteer", select_cells(&report.volunteers, &columns)?),
    ] {
        for row in rows {
            writer.write_record([kind.to_owned()].into_iter().chain(row.into_iter().map(escape_formula)))?;
        }
    }
    Ok(String::from_utf8(writer.into_inner()?)?)
}

/// Prefixes a cell that a spreadsheet would evaluate.
fn escape_formula(cell: String) -> String {
    if cell.trim_start().starts_with(['=', '+', '-', '@']) { format!("'{cell}") } else { cell }
}

#[cfg(test)]
mod tests {
    use shapeshift_protocol::identity::PublicKey;
    use shapeshift_protocol::metering::{AccountUpdate, Metering, MeteringCommand};

    use super::*;

    #[test]
    fn quote_cells_and_escape_formulas() {
        let mut metering = Metering::default();
        for member in [" =1+1", "Doe, \"J\""] {
            let update = AccountUpdate { member: member.into(), deposit: 7, ..AccountUpdate::default() };
            metering.apply_command(&MeteringCommand::UpdateAccount(update)).unwrap();
        }
        metering.credits.add_training_tokens(PublicKey([0xab; 32]), 5);
        let text = format_csv(&metering.create_report()).unwrap();
        let volunteer_line = format!("volunteer,,,,,,,,,{},5,0,1.000000,0", "ab".repeat(32));
        let expected =
            ["member,' =1+1,0,0,0,0,,0,7,,,,,", "member,\"Doe, \"\"J\"\"\",0,0,0,0,,0,7,,,,,", &volunteer_line];
        assert_eq!(text.lines().skip(1).collect::<Vec<_>>(), expected);
    }
}
