//! Finds and reads history files.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use shapeshift_node::{HISTORY_FORMAT_VERSION, HistoryOwner, HistoryReader, HistoryRecord};
use shapeshift_protocol::Event;

/// How many levels below `--data-dir` are searched.
const MAX_DIRECTORY_DEPTH: usize = 4;

/// The retained events of one node directory, oldest first.
pub struct History {
    /// The file's path relative to `--data-dir`.
    pub name: String,
    /// The first owner that the records name.
    pub owner: HistoryOwner,
    pub records: Vec<HistoryRecord>,
}

impl History {
    /// Returns `None` if no record names an owner, because the node was never admitted.
    pub fn new(name: String, mut records: Vec<HistoryRecord>) -> Option<Self> {
        let owner = records.iter().find_map(|record| record.owner)?;
        // Versions and epochs that precede `HistorySetAside` may be those of the abandoned ledger.
        let end = records.iter().rposition(|record| matches!(record.event, Event::HistorySetAside { .. }));
        let names_version = |record: &mut HistoryRecord| {
            matches!(
                record.event,
                Event::Saved { .. }
                    | Event::RolledBack { .. }
                    | Event::RotationBegun { .. }
                    | Event::VersionComputed { .. }
                    | Event::Registered { .. }
            )
        };
        records.extract_if(..end.unwrap_or(0), names_version).for_each(drop);
        Some(Self { name, owner, records })
    }

    pub fn list_events(&self) -> impl Iterator<Item = &Event> {
        self.records.iter().map(|record| &record.event)
    }

    /// Splits the records where a new process begins and where events were lost, so that each part is complete.
    pub fn list_processes(&self) -> impl Iterator<Item = &[HistoryRecord]> {
        let mut current = self.records.first().and_then(|record| record.owner);
        self.records.chunk_by(move |_, next| {
            next.owner.is_none_or(|owner| current.replace(owner) == Some(owner)) && next.lost_event_count.is_none()
        })
    }
}

/// Removes the events of the entries that the founders have given up. A lost node may never have learned of that.
pub(super) fn remove_abandoned_events(histories: &mut [History]) {
    let ranges: HashSet<_> = (histories.iter().flat_map(History::list_events))
        .filter_map(|event| match event {
            Event::LossAccepted { ledger_indices } => Some(ledger_indices.clone()),
            _ => None,
        })
        .collect();
    for history in histories {
        history.records.retain(|record| match &record.event {
            Event::Saved { ledger_index, .. }
            | Event::RolledBack { ledger_index, .. }
            | Event::Registered { ledger_index, .. } => !ranges.iter().any(|range| range.contains(ledger_index)),
            _ => true,
        });
    }
}

/// Reads every `*.jsonl` file in or below `directory` that holds events, together with its rolled predecessor.
pub fn read_histories(directory: &Path) -> anyhow::Result<Vec<History>> {
    let mut paths = Vec::new();
    find_line_files(directory, MAX_DIRECTORY_DEPTH, &mut paths)?;
    paths.sort();
    let mut histories = Vec::new();
    for path in paths {
        std::fs::File::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let name = path.strip_prefix(directory).unwrap_or(&path).display().to_string();
        let records = HistoryReader::new(&path).read_new_records();
        for version in records.iter().map(|record| record.format_version) {
            ensure!(
                version == HISTORY_FORMAT_VERSION,
                "{name} has format_version {version}, expected {HISTORY_FORMAT_VERSION}"
            );
        }
        histories.extend(History::new(name, records));
    }
    remove_abandoned_events(&mut histories);
    ensure!(!histories.is_empty(), "--data-dir {} contains no history of an admitted node", directory.display());
    Ok(histories)
}

fn find_line_files(directory: &Path, remaining_depth: usize, paths: &mut Vec<PathBuf>) -> anyhow::Result<()> {
    let describe_failure = || format!("cannot list {}", directory.display());
    for entry in std::fs::read_dir(directory).with_context(describe_failure)? {
        let path = entry.with_context(describe_failure)?.path();
        if path.is_dir() && remaining_depth > 0 {
            find_line_files(&path, remaining_depth - 1, paths)?;
        } else if path.is_file() && path.extension().is_some_and(|extension| extension == "jsonl") {
            paths.push(path);
        }
    }
    Ok(())
}
