//! What `usage` and `statement` share: which rows the caller may see, and the output formats.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;
use shapeshift_node::NodeDirectory;
use shapeshift_protocol::ledger::Ledger;
use shapeshift_protocol::metering::{Metering, Treasurer};

use crate::founder::{Founders, fetch_or_read_ledger, read_key};
use crate::progress::print_error_line;
use crate::target::{TargetOptions, is_node_directory};

#[derive(clap::Args)]
pub struct ReportOptions {
    #[command(flatten)]
    target: TargetOptions,
    /// A founder's or the treasurer's key file, which shows all accounts and volunteers. A local cluster supplies one. Without it, only the
    /// node's own credit is shown.
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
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
    /// One row per account (`member`) and per volunteer; the `kind` column tells them apart.
    Csv,
}

/// The fields that tables and CSV show of a report's lists `members` and `volunteers`.
pub struct Columns {
    pub members: &'static [&'static str],
    pub volunteers: &'static [&'static str],
}

/// Who reads a report.
pub enum Viewer {
    /// Holds the accounts' names, by account ID.
    Founder(BTreeMap<String, String>),
    /// Holds the identity in hexadecimal.
    Volunteer(String),
}

impl Viewer {
    /// Replaces the account IDs by names for a founder, and removes all rows for a volunteer.
    pub fn filter_members<Row>(&self, rows: &mut Vec<Row>, get_member: impl Fn(&mut Row) -> &mut String) {
        let Self::Founder(names) = self else { return rows.clear() };
        let name_row = |mut row| {
            let member = get_member(&mut row);
            *member = names.get(member).unwrap_or(member).clone();
            (member.clone(), row)
        };
        let mut named_rows: Vec<_> = rows.drain(..).map(name_row).collect();
        named_rows.sort_by(|first, second| first.0.cmp(&second.0));
        rows.extend(named_rows.into_iter().map(|(_, row)| row));
    }

    pub fn can_view_volunteer(&self, identity: &str) -> bool {
        !matches!(self, Self::Volunteer(own_identity) if own_identity != identity)
    }
}

impl ReportOptions {
    /// Returns the run's metering state, and who may see which of its rows.
    pub fn read_metering(&self) -> anyhow::Result<(Metering, Viewer)> {
        crate::runtime::block_on(async {
            crate::target::wait_for_charges(&self.target.data_dir).await;
            Ok(())
        })?;
        let ledger = fetch_or_read_ledger(&self.target.data_dir)?;
        let viewer = self.identify_viewer(&ledger)?;
        if matches!(viewer, Viewer::Volunteer(_)) {
            print_error_line(
                "Note: this report omits all accounts and all other volunteers. Pass a founder's or the treasurer's \
                 --key for the complete one.",
            );
        }
        Ok((ledger.metering, viewer))
    }

    fn identify_viewer(&self, ledger: &Ledger) -> anyhow::Result<Viewer> {
        let directory = &self.target.data_dir;
        let founders = match &self.key {
            Some(path) => {
                let key = read_key(path)?;
                if !ledger.genesis.founders.contains(&key.get_public_key())
                    && let Ok(treasurer) = Treasurer::open(&ledger.genesis, &ledger.metering, &key)
                {
                    return Ok(Viewer::Founder(treasurer.decrypt_labels()));
                }
                Founders::read(std::slice::from_ref(path))?
            }
            None if is_node_directory(directory) => {
                let key_path = NodeDirectory(directory.clone()).get_key_path();
                let identity = read_key(&key_path)?.get_public_key();
                if !ledger.genesis.founders.contains(&identity) {
                    let operator = ledger.find_member_id(&identity).and_then(|id| ledger.get_operator(id));
                    return Ok(Viewer::Volunteer(operator.unwrap_or(identity).to_string()));
                }
                Founders::read(&[key_path])?
            }
            None => Founders::open(directory)?,
        };
        Ok(Viewer::Founder(founders.decrypt_names(ledger)?))
    }

    /// Prints `report`. Only the table format has `heading`.
    pub fn print_report(&self, heading: &str, report: &impl Serialize, columns: &Columns) -> anyhow::Result<()> {
        let text = match if self.json { Format::Json } else { self.format } {
            Format::Table => format!("{heading}\n{}", format_tables(report, columns)?),
            Format::Json => serde_json::to_string_pretty(report)? + "\n",
            Format::Csv => format_csv(report, columns)?,
        };
        Ok(std::io::stdout().write_all(text.as_bytes())?)
    }
}

/// The fields stay JSON text, because a `Value` cannot hold an integer below `i64::MIN` or above `u64::MAX`.
type Record = BTreeMap<String, Box<RawValue>>;

#[derive(Default, Deserialize)]
#[serde(default)]
struct ReportRecords {
    members: Vec<Record>,
    volunteers: Vec<Record>,
}

fn extract_records(report: &impl Serialize) -> serde_json::Result<ReportRecords> {
    serde_json::from_str(&serde_json::to_string(report)?)
}

/// Returns the given fields of each record as text. An absent field is empty.
fn select_cells(records: &[Record], columns: &[&str], format_text: fn(&str) -> String) -> Vec<Vec<String>> {
    let format_cell = |json: &str| match serde_json::from_str(json) {
        Ok(Value::Null) => String::new(),
        Ok(Value::String(text)) => format_text(&text),
        Ok(Value::Number(number)) if json.parse::<i128>().is_err() => {
            format!("{:.6}", number.as_f64().unwrap_or_default())
        }
        _ => json.to_owned(),
    };
    let format_field =
        |record: &Record, column: &str| format_cell(record.get(column).map_or("null", |json| json.get()));
    records.iter().map(|record| columns.iter().map(|column| format_field(record, column)).collect()).collect()
}

fn format_tables(report: &impl Serialize, columns: &Columns) -> anyhow::Result<String> {
    let ReportRecords { members, volunteers } = extract_records(report)?;
    let mut text = String::new();
    for (records, columns) in [(members, columns.members), (volunteers, columns.volunteers)] {
        let mut table = comfy_table::Table::new();
        let header = columns.iter().map(|column| if *column == "member" { "account" } else { column });
        table.load_preset(comfy_table::presets::NOTHING).set_header(header).add_rows(select_cells(
            &records,
            columns,
            str::to_owned,
        ));
        table.column_iter_mut().skip(1).for_each(|column| column.set_cell_alignment(comfy_table::CellAlignment::Right));
        if !table.is_empty() {
            text += &format!("\n{}\n", table.trim_fmt());
        }
    }
    Ok(text)
}

fn format_csv(report: &impl Serialize, columns: &Columns) -> anyhow::Result<String> {
    let ReportRecords { members, volunteers } = extract_records(report)?;
    let columns = [columns.members, columns.volunteers].concat();
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record(["kind"].iter().chain(&columns))?;
    for (kind, records) in [("member", members), ("volunteer", volunteers)] {
        for row in select_cells(&records, &columns, escape_formula) {
            writer.write_record([kind.to_owned()].into_iter().chain(row))?;
        }
    }
    Ok(String::from_utf8(writer.into_inner()?)?)
}

/// Prefixes text that a spreadsheet would evaluate.
fn escape_formula(text: &str) -> String {
    if text.trim_start().starts_with(['=', '+', '-', '@']) { format!("'{text}") } else { text.to_owned() }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn escape_a_numeric_name_but_not_a_negative_amount() {
        let report = json!({"members": [{"member": "-5", "deposited_amount": -5}]});
        let columns = Columns { members: &["member", "deposited_amount"], volunteers: &[] };
        assert_eq!(format_csv(&report, &columns).unwrap().lines().last(), Some("member,'-5,-5"));
    }

    #[test]
    fn quote_cells_and_escape_formulas() {
        let report = json!({
            "members": [{"member": " =1+1", "token_quota": 7}, {"member": "Doe, \"J\"", "token_quota": null}],
            "volunteers": [{"identity": "ab", "share": 1.0}],
        });
        let columns = Columns { members: &["member", "token_quota"], volunteers: &["identity", "share"] };
        let expected = [
            "kind,member,token_quota,identity,share",
            "member,' =1+1,7,,",
            "member,\"Doe, \"\"J\"\"\",,,",
            "volunteer,,,ab,1.000000",
        ];
        assert_eq!(format_csv(&report, &columns).unwrap().lines().collect::<Vec<_>>(), expected);
    }
}
