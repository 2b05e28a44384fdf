//! Appends records to event files on a thread of its own, so that a slow or full disk never delays the node.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use super::event_file::encode_header;
use crate::error::NodeError;
use crate::history::get_unix_seconds;

const MAX_QUEUED_RECORD_COUNT: usize = 1 << 14;
const RETRY_INTERVAL: Duration = Duration::from_secs(60);

/// Returns the queue of the records for the event files in `output_directory`.
pub(super) fn start_writer(output_directory: PathBuf) -> Result<SyncSender<Vec<u8>>, NodeError> {
    let (sender, records) = sync_channel(MAX_QUEUED_RECORD_COUNT);
    let write_files = move || {
        // A reader stops at a partial record, so the log continues in a new file.
        while let Err(error) = create_file(&output_directory).and_then(|file| append_records(file, &records)) {
            tracing::warn!(%error, path = %output_directory.display(), "failed to write a TensorBoard event file");
            std::thread::sleep(RETRY_INTERVAL);
        }
    };
    std::thread::Builder::new().name("tensorboard".into()).spawn(write_files).map_err(NodeError::Thread)?;
    Ok(sender)
}

/// A reader orders the files of a directory by name.
fn create_file(output_directory: &Path) -> io::Result<File> {
    std::fs::create_dir_all(output_directory)?;
    let wall_time = get_unix_seconds();
    let mut file = File::create_new(output_directory.join(format!("events.out.tfevents.{wall_time:.6}.shapeshift")))?;
    file.write_all(&encode_header(wall_time))?;
    Ok(file)
}

fn append_records(mut file: File, records: &Receiver<Vec<u8>>) -> io::Result<()> {
    records.iter().try_for_each(|record| file.write_all(&record))
}
