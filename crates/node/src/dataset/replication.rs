//! Copies the files that a node lacks to its own directory, and replaces those that turn out to be corrupt.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use shapeshift_data::{DatasetFile, DatasetManifest, VerifiedReader};
use shapeshift_protocol::status::DownloadProgress;
use tokio::sync::watch;
use tokio::time::Instant;

use super::server::ServedFiles;
use super::{DatasetLocations, DatasetStatus, MAX_EAGER_BYTES, report_error, run_blocking};
use crate::file_transfer::RETRY_DELAY;
use crate::resources::get_available_disk_bytes;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A failed pass is retried every second, so an error that has not recurred for this long is over.
const ERROR_DISPLAY_DURATION: Duration = Duration::from_secs(5);
const COPY_RETRY_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) struct Replication {
    locations: DatasetLocations,
    manifest: Arc<DatasetManifest>,
    reader: Arc<VerifiedReader>,
    status: watch::Sender<DatasetStatus>,
    pending_files: VecDeque<DatasetFile>,
    /// Otherwise absent files are only ever read remotely.
    keeps_whole_copy: bool,
    /// Peers can read the dataset for as long as its copy is maintained.
    _served_files: Arc<ServedFiles>,
}

/// Lists the files that are in no directory, or returns `None` if the node should not store them.
fn list_files_to_copy(locations: &DatasetLocations, manifest: &DatasetManifest) -> Option<VecDeque<DatasetFile>> {
    let mut spare_bytes = if manifest.count_token_bytes() <= MAX_EAGER_BYTES {
        u64::MAX
    } else if locations.object_store.is_some() {
        0
    } else {
        let free_bytes = locations.own_directory.ancestors().find_map(get_available_disk_bytes).unwrap_or(0);
        locations.disk_byte_limit.unwrap_or(u64::MAX).min(free_bytes / 2)
    };
    let is_absent = |file: &DatasetFile| !locations.list_directories().any(|path| path.join(&file.name).exists());
    let reserve_space = |file: DatasetFile| {
        spare_bytes = spare_bytes.checked_sub(file.byte_count)?;
        Some(file)
    };
    manifest.iterate_files().filter(is_absent).map(reserve_space).collect()
}

impl Replication {
    pub(super) async fn plan(
        locations: DatasetLocations,
        manifest: Arc<DatasetManifest>,
        reader: Arc<VerifiedReader>,
        status: watch::Sender<DatasetStatus>,
        served_files: Arc<ServedFiles>,
    ) -> Self {
        let mut replication = Self {
            locations,
            manifest,
            reader,
            status,
            pending_files: VecDeque::new(),
            keeps_whole_copy: false,
            _served_files: served_files,
        };
        replication.queue_absent_files().await;
        replication
    }

    async fn queue_absent_files(&mut self) {
        let (locations, manifest) = (self.locations.clone(), self.manifest.clone());
        let files = run_blocking(move || list_files_to_copy(&locations, &manifest)).await;
        (self.keeps_whole_copy, self.pending_files) = (files.is_some(), files.unwrap_or_default());
        if !self.keeps_whole_copy {
            tracing::info!(
                byte_count = self.manifest.count_token_bytes(),
                "reading the dataset on demand, without a copy"
            );
        }
    }

    pub(super) fn is_complete(&self) -> bool {
        self.keeps_whole_copy && self.pending_files.is_empty()
    }

    /// Copies the first pending file, and returns its size. After a failure, that file is the last.
    async fn copy_next_file(&mut self) -> Result<u64, String> {
        let Some(file) = self.pending_files.pop_front() else { return Ok(0) };
        let (reader, directory, copied_file) =
            (self.reader.clone(), self.locations.own_directory.clone(), file.clone());
        match run_blocking(move || copied_file.store(&directory, &reader.read_file(&copied_file)?)).await {
            Ok(()) => Ok(file.byte_count),
            Err(error) => {
                self.pending_files.push_back(file);
                Err(error.to_string())
            }
        }
    }

    /// Copies all pending files, for as long as that takes.
    pub(super) async fn copy_missing_files(&mut self) {
        let total_bytes: u64 = self.pending_files.iter().map(|file| file.byte_count).sum();
        let (start_time, mut received_bytes, mut retry_delay) = (Instant::now(), 0, RETRY_DELAY);
        while !self.pending_files.is_empty() {
            let remaining_ratio =
                (received_bytes > 0).then(|| (total_bytes - received_bytes) as f64 / received_bytes as f64);
            let remaining_seconds = remaining_ratio.map(|ratio| start_time.elapsed().as_secs_f64() * ratio);
            let progress = DownloadProgress { received_bytes, total_bytes, remaining_seconds };
            self.status.send_modify(|status| status.progress = Some(progress));
            let result = self.copy_next_file().await;
            report_error(&self.status, result.clone().err());
            match result {
                Ok(byte_count) => received_bytes += byte_count,
                Err(_) => {
                    tokio::time::sleep(retry_delay).await;
                    retry_delay = COPY_RETRY_INTERVAL.min(2 * retry_delay);
                }
            }
        }
    }

    /// Runs until the node stops. Passes do not wait for it, because they read a missing range remotely.
    pub async fn maintain_copy(mut self, report_corruption: impl Fn(String)) {
        let (mut error_time, mut next_copy_time) = (Instant::now(), Instant::now());
        loop {
            let copied_file = self.pending_files.front().filter(|_| Instant::now() >= next_copy_time).cloned();
            if copied_file.is_none() {
                tokio::time::sleep(POLL_INTERVAL).await;
            } else if let Err(error) = self.copy_next_file().await {
                tracing::warn!(error, "cannot copy a file of the dataset");
                next_copy_time = Instant::now() + COPY_RETRY_INTERVAL;
            }
            let failures = self.reader.take_failures();
            if failures.has_absent_file && self.is_complete() {
                self.queue_absent_files().await;
                if let Some(file) = self.pending_files.front() {
                    report_corruption(format!("the dataset's file {} has been deleted", file.name));
                }
            }
            // Reads of `copied_file` may have failed before it was replaced.
            for (file, reason) in failures.corrupt_files {
                if Some(&file) != copied_file.as_ref() && !self.pending_files.contains(&file) {
                    report_corruption(reason);
                    self.pending_files.push_front(file);
                }
            }
            if failures.error.is_some() || error_time.elapsed() > ERROR_DISPLAY_DURATION {
                error_time = Instant::now();
                report_error(&self.status, failures.error);
            }
        }
    }
}
