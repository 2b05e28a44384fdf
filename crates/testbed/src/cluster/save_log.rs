//! The saved steps of a run, collected from the histories of stage 0 and kept across sessions.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, ensure};
use serde::Serialize;
use serde_json::Value;
use shapeshift_node::{HistoryReader, HistoryRecord, NodeDirectory, RollingFile, get_unix_seconds};
use shapeshift_protocol::Event;
use shapeshift_protocol::version::Position;

use crate::report::StepRecord;

/// Also the version of a line without `format_version`, which the first release wrote.
const FORMAT_VERSION: u64 = 1;

#[derive(Serialize)]
struct VersionedRecord<'a> {
    format_version: u64,
    #[serde(flatten)]
    record: &'a StepRecord,
}

pub struct SaveLog {
    pub steps: Vec<StepRecord>,
    /// When this session's first step began.
    pub training_start_time: Option<f64>,
    pub session_start_time: f64,
    /// The position that the last rollback saved.
    timeline_start: Position,
    /// The steps of the timelines that rollbacks have left, by their first epoch.
    earlier_timelines: BTreeMap<u64, Vec<StepRecord>>,
    readers: BTreeMap<usize, HistoryReader>,
    file: RollingFile,
}

impl SaveLog {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let file = RollingFile::open(path, u64::MAX).with_context(|| format!("cannot open {}", path.display()))?;
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut log = Self {
            steps: Vec::new(),
            timeline_start: Position { step: 0, epoch: 0 },
            earlier_timelines: BTreeMap::new(),
            training_start_time: None,
            session_start_time: get_unix_seconds(),
            readers: BTreeMap::new(),
            file,
        };
        // A line that is not JSON was torn by a crash or a full disk.
        for line in bytes.split(|byte| *byte == b'\n').filter_map(|line| serde_json::from_slice::<Value>(line).ok()) {
            let (version, path) = (&line["format_version"], path.display());
            ensure!(
                version.is_null() || *version == FORMAT_VERSION,
                "{path} has format_version {version}, but this build reads {FORMAT_VERSION}"
            );
            if let Ok(position) = serde_json::from_value::<Position>(line["rollback"].clone()) {
                log.begin_timeline(position, line["checkpoint_epoch"].as_u64());
            }
            log.steps.extend(serde_json::from_value::<StepRecord>(line).ok());
        }
        Ok(log)
    }

    /// Continues at `position` from the timeline that contains `checkpoint_epoch`, or else from the present one.
    fn begin_timeline(&mut self, position: Position, checkpoint_epoch: Option<u64>) {
        self.earlier_timelines.insert(self.timeline_start.epoch, std::mem::take(&mut self.steps));
        let source = self.earlier_timelines.range(..=checkpoint_epoch.unwrap_or(u64::MAX)).next_back();
        let steps = source.into_iter().flat_map(|(_, steps)| steps);
        self.steps = steps.filter(|record| record.step <= position.step).cloned().collect();
        self.timeline_start = position;
    }

    pub fn get_saved_step(&self) -> u64 {
        self.steps.last().map_or(0, |record| record.step)
    }

    /// Adds a member of stage 0 to the sources. Several sources leave no gap when one of them fails.
    pub fn follow_node(&mut self, node_index: usize, directory: &NodeDirectory) {
        self.readers.entry(node_index).or_insert_with(|| HistoryReader::new(&directory.get_history_path()));
    }

    /// Appends the steps that were saved since the last call. Returns how many earlier steps no rollback has removed.
    pub fn read_new_steps(&mut self) -> usize {
        let mut records: Vec<_> = self.readers.values_mut().flat_map(HistoryReader::read_new_records).collect();
        records.sort_by(|left, right| left.time.total_cmp(&right.time));
        let mut kept_count = self.steps.len();
        for record in records {
            self.handle_record(record);
            kept_count = kept_count.min(self.steps.len());
        }
        kept_count
    }

    fn handle_record(&mut self, HistoryRecord { time, event, .. }: HistoryRecord) {
        match event {
            Event::StepStarted { .. } if time >= self.session_start_time => {
                self.training_start_time.get_or_insert(time);
            }
            Event::RolledBack { position, checkpoint_epoch, .. } if position > self.timeline_start => {
                self.begin_timeline(position, checkpoint_epoch);
                let line = serde_json::json!({
                    "format_version": FORMAT_VERSION, "rollback": position, "checkpoint_epoch": checkpoint_epoch,
                });
                let _ = self.file.write_all(format!("{line}\n").as_bytes());
            }
            Event::Saved { position, training_loss, .. }
            | Event::Registered { saved: Some(position), training_loss, .. }
                if position.step > self.get_saved_step() && position.epoch >= self.timeline_start.epoch =>
            {
                let previous = self.steps.last();
                let interval_seconds = match (previous.map(|record| record.time), self.training_start_time) {
                    (previous_time, Some(start_time)) => time - previous_time.unwrap_or(0.0).max(start_time),
                    // The step was computed in an earlier session, which was killed before it reported the save.
                    (_, None) => previous.map_or(0.0, |record| record.interval_seconds),
                };
                let (step, epoch, interval_seconds) = (position.step, position.epoch, interval_seconds.max(0.0));
                let record = StepRecord { step, epoch, loss: training_loss, time, interval_seconds };
                if let Ok(line) =
                    serde_json::to_string(&VersionedRecord { format_version: FORMAT_VERSION, record: &record })
                {
                    // A full disk costs this line in a later session's report, and must not stop the run.
                    let _ = self.file.write_all((line + "\n").as_bytes());
                }
                self.steps.push(record);
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use shapeshift_protocol::version::Digest;

    use super::*;

    /// Feeds a step start and then saves, at the given offsets from the start of the session.
    fn feed_session(log: &mut SaveLog, start_offset: f64, saves: &[(u64, f64)]) {
        let start = Event::StepStarted { position: Position { step: 1, epoch: 0 }, attempt: 0 };
        let saves = saves.iter().map(|&(step, offset)| {
            let (position, digest) = (Position { step, epoch: 0 }, Digest([0; 32]));
            let event = Event::Saved {
                ledger_index: step,
                position,
                is_rotation: false,
                training_loss: None,
                digest,
                holders: Vec::new(),
                open_holders: Vec::new(),
                replica_count: 3,
            };
            (event, offset)
        });
        for (event, offset) in [(start, start_offset)].into_iter().chain(saves) {
            log.handle_record(HistoryRecord {
                lost_event_count: None,
                format_version: 1,
                time: log.session_start_time + offset,
                owner: None,
                event,
            });
        }
    }

    #[test]
    fn takes_a_step_without_a_save_event_from_the_next_registration() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut log = SaveLog::open(file.path()).unwrap();
        feed_session(&mut log, 0.0, &[(1, 1.0)]);
        let record = serde_json::json!({
            "format_version": 1, "time": log.session_start_time + 2.0, "event": "registered", "stage_index": 0,
            "incarnation": 2, "ledger_index": 3, "saved": { "step": 2, "epoch": 0 }, "training_loss": 0.5,
        });
        log.handle_record(serde_json::from_value(record).unwrap());
        assert_eq!(Vec::from_iter(log.steps.iter().map(|record| record.loss)), [None, Some(0.5)]);
    }

    #[test]
    fn undo_restores_the_steps_of_the_first_timeline() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut log = SaveLog::open(file.path()).unwrap();
        feed_session(&mut log, 0.0, &[(1, 1.0), (2, 2.0), (3, 3.0)]);
        let position = |step, epoch| Position { step, epoch };
        let roll_back = |position, checkpoint_epoch| Event::RolledBack {
            ledger_index: 0,
            position,
            checkpoint_epoch: Some(checkpoint_epoch),
            digest: Digest([0; 32]),
        };
        let (saved, training_loss) = (Some(position(2, 5)), None);
        let save = Event::Registered { stage_index: 0, incarnation: 0, ledger_index: 0, saved, training_loss };
        for (event, expected_epochs) in [
            (roll_back(position(1, 4), 0), vec![0]),
            (save, vec![0, 5]),
            (roll_back(position(3, 6), 3), vec![0, 0, 0]),
            (roll_back(position(2, 8), 5), vec![0, 5]),
        ] {
            log.handle_record(HistoryRecord {
                lost_event_count: None,
                format_version: 1,
                time: 0.0,
                owner: None,
                event,
            });
            for log in [&log, &SaveLog::open(file.path()).unwrap()] {
                assert_eq!(Vec::from_iter(log.steps.iter().map(|record| record.epoch)), expected_epochs);
            }
        }
    }

    #[test]
    fn counts_each_step_once_and_excludes_the_time_between_sessions() {
        let file = tempfile::NamedTempFile::new().unwrap();
        feed_session(&mut SaveLog::open(file.path()).unwrap(), 10.0, &[(1, 12.0), (1, 12.5), (2, 15.0)]);
        let mut log = SaveLog::open(file.path()).unwrap();
        feed_session(&mut log, 1000.0, &[(2, 1000.5), (3, 1004.0)]);
        let intervals: Vec<_> = log.steps.iter().map(|record| (record.step, record.interval_seconds.round())).collect();
        assert_eq!(intervals, [(1, 2.0), (2, 3.0), (3, 4.0)]);
    }
}
