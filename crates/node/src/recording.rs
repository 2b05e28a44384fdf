//! Keeps what a node legitimately receives and sends, for the coalition of `shapeshift audit`.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use serde::{Deserialize, Serialize};
use shapeshift_model::StageState;
use shapeshift_protocol::encoding::{decode_versioned, encode_versioned};
use shapeshift_protocol::message::ServingMessage;
use shapeshift_protocol::version::{Position, Version, VersionRecord};
use shapeshift_protocol::{Event, Message, Output};

use crate::directory::{NodeDirectory, create_private_directory};
use crate::error::NodeError;

/// One file of a recording.
#[derive(Debug, Serialize, Deserialize)]
pub enum Record {
    /// A saved version of the node's stage, as the flat buffer of its weights in the bases of its boundaries.
    Weights {
        position: Position,
        #[serde(with = "float_bytes")]
        values: Vec<f32>,
    },
    /// The derivation of a version by a fold, which names the seeds.
    Fold(VersionRecord),
    /// A message with a seed, activations or gradients.
    Message { is_sent: bool, message: Message },
}

/// A full queue blocks the event loop, because an incomplete recording would understate what the node has seen.
const MAX_QUEUED_RECORD_COUNT: usize = 256;

type RecordSource = Box<dyn FnOnce() -> Record + Send>;

/// Selects the records, which a thread encodes and writes. Dropping it waits for that thread.
pub(crate) struct Recorder {
    writer: Option<(mpsc::SyncSender<RecordSource>, JoinHandle<()>)>,
    saved_version: Option<Version>,
}

impl Drop for Recorder {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.writer.take() {
            drop(sender);
            let _ = thread.join();
        }
    }
}

impl Recorder {
    /// Continues the recording in `directory`.
    pub fn open(directory: &NodeDirectory, byte_limit: u64) -> Result<Self, NodeError> {
        let mut writer = RecordWriter::open(directory, byte_limit)?;
        let (sender, sources) = mpsc::sync_channel::<RecordSource>(MAX_QUEUED_RECORD_COUNT);
        let write_records = move || sources.into_iter().for_each(|create_record| writer.write_record(&create_record()));
        let thread =
            std::thread::Builder::new().name("recorder".into()).spawn(write_records).map_err(NodeError::Thread)?;
        Ok(Self { writer: Some((sender, thread)), saved_version: None })
    }

    /// Records the saved version if it has changed since the last call.
    pub fn record_saved_version(&mut self, version: Version, state: Arc<StageState>) {
        if self.saved_version.replace(version) != Some(version) {
            let position = version.position;
            self.queue_record(move || Record::Weights {
                position,
                values: state.merge_bases().get_weights().as_slice().to_vec(),
            });
        }
    }

    pub fn record_message(&mut self, message: &Message, is_sent: bool) {
        let has_payload = match message {
            Message::Step(message) => message.get_payload().is_some(),
            Message::Serving(ServingMessage::Batch(batch)) => !batch.chunks.is_empty(),
            Message::Seed(_) => true,
            _ => false,
        };
        if has_payload {
            let message = message.clone();
            self.queue_record(move || Record::Message { is_sent, message });
        }
    }

    pub fn record_output(&mut self, output: &Output) {
        match output {
            Output::Send { message, .. } => self.record_message(message, true),
            Output::Event(Event::VersionComputed { record }) if !record.seed_commitments.is_empty() => {
                let record = record.clone();
                self.queue_record(move || Record::Fold(record));
            }
            _ => {}
        }
    }

    fn queue_record(&self, create_record: impl FnOnce() -> Record + Send + 'static) {
        if let Some((sender, _)) = &self.writer {
            let _ = sender.send(Box::new(create_record));
        }
    }
}

/// Writes one file per record, and deletes the oldest files beyond `byte_limit`.
struct RecordWriter {
    path: PathBuf,
    byte_limit: u64,
    byte_count: u64,
    /// The number and size of each file, oldest first.
    files: VecDeque<(u64, u64)>,
}

impl RecordWriter {
    fn open(directory: &NodeDirectory, byte_limit: u64) -> Result<Self, NodeError> {
        let path = get_recording_path(directory);
        create_private_directory(&path)?;
        let files = list_files(&path)?;
        let byte_count = files.iter().map(|(_, size)| size).sum();
        Ok(Self { path, byte_limit, byte_count, files: files.into() })
    }

    fn write_record(&mut self, record: &Record) {
        let (number, bytes) = (self.files.back().map_or(0, |(number, _)| number + 1), encode_versioned(record));
        // The rename keeps a killed process from leaving a truncated record.
        let (partial_path, path) = (self.path.join("partial"), self.path.join(number.to_string()));
        if let Err(error) = std::fs::write(&partial_path, &bytes).and_then(|()| std::fs::rename(partial_path, path)) {
            return tracing::warn!(%error, "cannot write a record");
        }
        self.files.push_back((number, bytes.len() as u64));
        self.byte_count += bytes.len() as u64;
        while self.byte_count > self.byte_limit
            && let Some((number, size)) = self.files.pop_front()
        {
            self.byte_count -= size;
            let _ = std::fs::remove_file(self.path.join(number.to_string()));
        }
    }
}

/// Returns the records of the stopped node in `directory`, oldest first.
pub fn read_recording(directory: &NodeDirectory) -> Result<Vec<Record>, NodeError> {
    let recording_path = get_recording_path(directory);
    let read_record = |(number, _): (u64, u64)| {
        let path = recording_path.join(number.to_string());
        let bytes = std::fs::read(&path).map_err(NodeError::describe_io("read", &path))?;
        decode_versioned(&bytes).map_err(|error| NodeError::InvalidFile { path, reason: error.to_string() })
    };
    list_files(&recording_path)?.into_iter().map(read_record).collect()
}

fn get_recording_path(directory: &NodeDirectory) -> PathBuf {
    directory.0.join("recording")
}

fn list_files(path: &Path) -> Result<Vec<(u64, u64)>, NodeError> {
    let entries = std::fs::read_dir(path).map_err(NodeError::describe_io("list", path))?.flatten();
    let files = entries.filter_map(|it| Some((it.file_name().to_str()?.parse().ok()?, it.metadata().ok()?.len())));
    let mut files: Vec<_> = files.collect();
    files.sort_unstable();
    Ok(files)
}

/// Serde adapter that stores floats as one little-endian byte string, without a tag for each.
mod float_bytes {
    use bytes::Bytes;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(values: &[f32], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&values.iter().flat_map(|value| value.to_le_bytes()).collect::<Vec<_>>())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<f32>, D::Error> {
        Ok(Bytes::deserialize(deserializer)?.as_chunks().0.iter().copied().map(f32::from_le_bytes).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_the_newest_records_within_the_limit_across_restarts() {
        let root = tempfile::tempdir().unwrap();
        let directory = NodeDirectory(root.path().into());
        for epoch in 0..10 {
            let record = Record::Weights { position: Position { step: 0, epoch }, values: vec![0.0; 100] };
            Recorder::open(&directory, 1000).unwrap().queue_record(|| record);
        }
        let records = read_recording(&directory).unwrap();
        assert_eq!(records.len(), 2);
        assert!(matches!(records[1], Record::Weights { position: Position { epoch: 9, .. }, .. }));
    }
}
