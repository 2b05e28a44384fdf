//! Adds timeouts, verification and retries to the requests of `hf-hub`, which stores any response as the file.

use std::error::Error;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use backon::{BlockingRetryable, ExponentialBuilder};
use hf_hub::progress::{DownloadEvent, Progress, ProgressEvent, ProgressHandler};
use hf_hub::{HFClient, HFError, HFRepository, HFResult, RepoTypeModel};
use tokio::runtime::Runtime;
use tokio::sync::watch;

use crate::hub_cache::CachedFile;
use crate::llama_config::CONFIG_FILE_NAME;

const TIMEOUT_VARIABLE: &str = "HF_HUB_DOWNLOAD_TIMEOUT";
const DEFAULT_TIMEOUT_SECONDS: u32 = 30;
const MAX_RETRY_DELAY: Duration = Duration::from_secs(300);

/// The commit from which all files of a model are taken.
pub(crate) struct Revision {
    commit_hash: String,
    /// Whether the hub is unavailable, so that only cached files can be used.
    pub(crate) is_offline: bool,
}

pub(crate) struct HubClient {
    runtime: Runtime,
    repository: HFRepository<RepoTypeModel>,
    /// The cache's record of the main branch's commit.
    reference_path: PathBuf,
    /// The limit on the time in which a request receives nothing.
    timeout: Duration,
}

/// Publishes the number of received bytes whenever it grows.
struct ByteCounter(watch::Sender<u64>);

impl ProgressHandler for ByteCounter {
    fn on_progress(&self, event: &ProgressEvent) {
        let byte_count = match event {
            ProgressEvent::Download(DownloadEvent::Progress { files }) => {
                files.iter().map(|file| file.bytes_completed).sum()
            }
            ProgressEvent::Download(DownloadEvent::AggregateProgress { bytes_completed, .. }) => *bytes_completed,
            _ => 0,
        };
        self.0.send_if_modified(|count| std::mem::replace(count, byte_count.max(*count)) < byte_count);
    }
}

fn is_invalid_file(error: &HFError) -> bool {
    matches!(error, HFError::Io(error) if error.kind() == ErrorKind::InvalidData)
}

fn is_retryable(error: &HFError) -> bool {
    match error {
        HFError::Io(error) => matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::TimedOut),
        HFError::RateLimited { .. } | HFError::Request { .. } | HFError::Xet { .. } => true,
        HFError::Http { context } => context.status.is_server_error() || context.status.as_u16() == 408,
        _ => false,
    }
}

/// Appends the root cause, which the message of a failed request omits.
pub(crate) fn describe_error(error: &HFError) -> String {
    let cause = std::iter::successors(error.source(), |&cause| cause.source()).last();
    cause.map_or(error.to_string(), |cause| format!("{error}: {cause}"))
}

fn retry_request<T>(file_name: &str, send_request: impl FnMut() -> HFResult<T>) -> HFResult<T> {
    let report_retry = |error: &HFError, delay: Duration| {
        eprintln!("warning: retrying the download of {file_name}: {}", describe_error(error));
        if let HFError::RateLimited { retry_after: Some(requested_delay), .. } = error {
            std::thread::sleep(MAX_RETRY_DELAY.min(*requested_delay).saturating_sub(delay));
        }
    };
    send_request.retry(ExponentialBuilder::new().with_factor(3.0)).when(is_retryable).notify(report_retry).call()
}

impl HubClient {
    pub(crate) fn new(owner: &str, model: &str) -> HFResult<Self> {
        let client = HFClient::builder().retry_max_attempts(2).build()?;
        let seconds = std::env::var(TIMEOUT_VARIABLE).map_or(Ok(DEFAULT_TIMEOUT_SECONDS), |value| {
            let reason = format!("{TIMEOUT_VARIABLE} is {value:?}, expected a positive integer");
            value.parse().ok().filter(|seconds| *seconds > 0).ok_or(HFError::Other(reason))
        })?;
        Ok(Self {
            runtime: Runtime::new()?,
            repository: client.model(owner, model),
            reference_path: client.cache_dir().join(format!("models--{owner}--{model}/refs/main")),
            timeout: Duration::from_secs(seconds.into()),
        })
    }

    /// Cancels the request once it has reported no further byte for `timeout`.
    fn run_request<T>(&self, send_request: impl AsyncFnOnce(Progress) -> HFResult<T>) -> HFResult<T> {
        let (sender, mut byte_count) = watch::channel(0);
        let stall = async {
            while tokio::time::timeout(self.timeout, byte_count.changed()).await.is_ok() {}
            format!("timeout: the hub has sent nothing for {:?} ({TIMEOUT_VARIABLE})", self.timeout)
        };
        self.runtime.block_on(async {
            tokio::select! {
                result = send_request(Progress::new(ByteCounter(sender.clone()))) => result,
                reason = stall => Err(io::Error::new(ErrorKind::TimedOut, reason).into()),
            }
        })
    }

    /// Returns the head of the main branch, or the cached commit if the hub is unavailable.
    pub(crate) fn resolve_revision(&self) -> HFResult<Revision> {
        let fetch_metadata = async |_| self.repository.get_file_metadata().filepath(CONFIG_FILE_NAME).send().await;
        match retry_request(CONFIG_FILE_NAME, || self.run_request(fetch_metadata)) {
            Ok(metadata) if hex::decode(&metadata.commit_hash).is_ok_and(|bytes| bytes.len() == 20) => {
                Ok(Revision { commit_hash: metadata.commit_hash, is_offline: false })
            }
            Ok(metadata) => {
                Err(HFError::Other(format!("X-Repo-Commit is {:?}, expected a commit hash", metadata.commit_hash)))
            }
            Err(error) => match std::fs::read_to_string(&self.reference_path) {
                Ok(commit_hash) if is_retryable(&error) => {
                    eprintln!("warning: using the cached commit {commit_hash}: {}", describe_error(&error));
                    Ok(Revision { commit_hash: commit_hash.trim().to_owned(), is_offline: true })
                }
                _ => Err(error),
            },
        }
    }

    /// Makes `revision`, whose files must be in the cache, the one that is used while the hub is unavailable.
    pub(crate) fn record_revision(&self, revision: &Revision) {
        let path = &self.reference_path;
        let result = std::fs::create_dir_all(path.with_file_name(""));
        if let Err(error) = result.and_then(|()| std::fs::write(path, &revision.commit_hash)) {
            eprintln!("warning: cannot write {}: {error}", path.display());
        }
    }

    /// Nothing is deleted while the hub is unavailable, because nothing could replace it.
    fn verify_file(&self, revision: &Revision, file_name: &str, path: &Path) -> HFResult<()> {
        let file = CachedFile(path);
        let etag = match file.read_linked_etag() {
            Some(etag) => etag,
            None if revision.is_offline => return Ok(file.verify_copy()?),
            None => {
                let request = self.repository.get_file_metadata().filepath(file_name).revision(&revision.commit_hash);
                self.run_request(async |_| request.send().await)?.etag
            }
        };
        Ok(file.verify_hash(&etag, !revision.is_offline)?)
    }

    /// Returns the path of the verified file in the cache. Downloads it if it is absent or invalid there.
    pub(crate) fn fetch_file(&self, revision: &Revision, file_name: &str) -> HFResult<PathBuf> {
        let fetch_verified_file = |ignores_cache: bool| {
            let request = self.repository.download_file().filename(file_name).revision(&revision.commit_hash);
            let request = request.local_files_only(revision.is_offline).force_download(ignores_cache);
            let path = self.run_request(async |progress| request.progress(progress).send().await)?;
            self.verify_file(revision, file_name, &path)?;
            Ok(path)
        };
        if revision.is_offline {
            return fetch_verified_file(false);
        }
        let mut ignores_cache = false;
        retry_request(file_name, || {
            fetch_verified_file(ignores_cache).inspect_err(|error| ignores_cache |= is_invalid_file(error))
        })
    }
}
