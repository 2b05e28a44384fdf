//! Reads ranges of a dataset's files from an HTTP server or an S3 bucket.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use reqwest::header::{CONTENT_RANGE, RANGE};
use reqwest::redirect::Policy;
use reqwest::{Client, Response, StatusCode, Url};
use shapeshift_data::{DatasetFile, DatasetManifest, Shard};

use super::remote::FileRange;
use super::s3::S3Location;
use crate::error::NodeError;
use crate::file_transfer::CHUNK_TIMEOUT;

/// A slower response fails, so that the read continues with a peer. All prefetching threads together need 2 Mbit/s.
const MIN_BYTES_PER_SECOND: u64 = 4 << 10;
const MAX_ERROR_BYTES: u64 = 64 << 10;

/// The number of concurrent requests of a [`ShardScan`].
const SCAN_BATCH_SIZE: usize = 16;
/// The delay before the first repetition of a failed request of a [`ShardScan`]. Each further one doubles it.
const SCAN_RETRY_DELAY: Duration = Duration::from_millis(50);
/// No repetition is scheduled once a [`ShardScan`] has found no shard for this long.
const SCAN_RETRY_TIMEOUT: Duration = Duration::from_secs(3);

/// The store has answered, but without the file. A reader would report `NotFound` under the path of its local store.
pub(super) const MISSING_OBJECT_ERROR: io::ErrorKind = io::ErrorKind::InvalidInput;

/// The cause of a `MISSING_OBJECT_ERROR` that may instead mean that the store refuses this node.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct AccessDenied(String);

pub(super) fn is_access_denied(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<AccessDenied>())
}

static DOWNLOADED_BYTES: AtomicU64 = AtomicU64::new(0);

/// Returns the size of all response bodies that this process has received from stores.
pub(crate) fn get_downloaded_bytes() -> u64 {
    DOWNLOADED_BYTES.load(Ordering::Relaxed)
}

/// The value of `--dataset-url`.
pub struct HttpSource {
    /// It cannot be built without CA certificates, which a node with a local copy does not need.
    client: Result<Client, String>,
    url: Url,
    s3_location: Option<S3Location>,
}

/// Keeps the cause, and omits the URL, which may hold a credential.
fn convert_error(error: reqwest::Error) -> io::Error {
    let error = error.without_url();
    let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
    io::Error::other(Vec::from_iter(causes.map(ToString::to_string)).join(": "))
}

impl HttpSource {
    /// Checks only the form of `url`, so that a node starts although its store has become unusable.
    pub fn new(url: &str, s3_config_path: Option<&Path>) -> Result<Self, NodeError> {
        let refuse = |reason: String| NodeError::Refused(format!("--dataset-url: {reason}"));
        let url = Url::parse(url).ok().filter(|url| matches!(url.scheme(), "http" | "https" | "s3"));
        let url = url.ok_or_else(|| refuse("expected an http://, https:// or s3:// URL".into()))?;
        let s3_location = match (url.scheme(), s3_config_path) {
            ("s3", Some(path)) => Some(S3Location::new(&url, path).map_err(refuse)?),
            ("s3", None) => return Err(refuse("an s3:// URL needs --s3-config FILE, which names the endpoint".into())),
            _ => None,
        };
        // A redirect would lead to an address that no option names.
        let builder = Client::builder().redirect(Policy::none()).no_proxy();
        let client = builder.connect_timeout(CHUNK_TIMEOUT).read_timeout(CHUNK_TIMEOUT).build();
        Ok(Self { client: client.map_err(|error| convert_error(error).to_string()), url, s3_location })
    }

    /// Checks that a request can be built, which may need the file of `--s3-config`. None is sent.
    pub fn check_request(&self) -> Result<(), NodeError> {
        self.client.as_ref().map_err(|reason| NodeError::Refused(format!("--dataset-url: {reason}")))?;
        self.locate_file("").map(drop).map_err(NodeError::Refused)
    }

    /// Returns the URL without its credentials and query.
    pub(super) fn describe_location(&self) -> String {
        let host = self.url.authority().rsplit('@').next().unwrap_or_default();
        format!("{}://{host}{}", self.url.scheme(), self.url.path())
    }

    fn locate_file(&self, name: &str) -> Result<Url, String> {
        if let Some(location) = &self.s3_location {
            return location.sign_request(name);
        }
        let mut url = self.url.clone();
        url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().extend(name.split('/'));
        Ok(url)
    }

    async fn check_file(&self, name_prefix: &str, DatasetFile { name, byte_count, .. }: DatasetFile) -> io::Result<()> {
        let stored_byte_count = self.read_range(&format!("{name_prefix}{name}"), 0..1).await?.file_byte_count;
        if stored_byte_count != byte_count {
            let reason = format!("{name} has {stored_byte_count} bytes, expected {byte_count}");
            return Err(io::Error::new(MISSING_OBJECT_ERROR, reason));
        }
        Ok(())
    }

    pub(super) async fn read_range(&self, name: &str, range: Range<u64>) -> io::Result<FileRange> {
        let url = self.locate_file(name).map_err(io::Error::other)?;
        let client = self.client.clone().map_err(io::Error::other)?;
        let request = client.get(url).header(RANGE, format!("bytes={}-{}", range.start, range.end - 1));
        let timeout = CHUNK_TIMEOUT + Duration::from_secs((range.end - range.start) / MIN_BYTES_PER_SECOND);
        let response = request.timeout(timeout).send().await.map_err(convert_error)?;
        let content_range = response.headers().get(CONTENT_RANGE).and_then(|value| value.to_str().ok());
        let file_byte_count = content_range.and_then(|value| value.rsplit_once('/')?.1.parse().ok());
        let (status, max_byte_count) = (response.status(), range.end - range.start);
        let describe_status = || format!("the status is {status}, expected 206 with Content-Range");
        match (status, file_byte_count) {
            (StatusCode::PARTIAL_CONTENT, Some(file_byte_count)) => {
                let bytes = read_body(response, max_byte_count).await?;
                let describe_excess =
                    || io::Error::other(format!("the response exceeds the requested range {range:?}"));
                Ok(FileRange { bytes: bytes.ok_or_else(describe_excess)?, file_byte_count })
            }
            // A server may answer a range that covers the whole file like a request without one.
            (StatusCode::OK, _) if range.start == 0 => {
                let bytes =
                    read_body(response, max_byte_count).await?.ok_or_else(|| io::Error::other(describe_status()))?;
                Ok(FileRange { file_byte_count: bytes.len() as u64, bytes })
            }
            // Without the permission to list a bucket, S3 answers `AccessDenied` for a missing key. Its other codes
            // concern the credentials or the clock, and say nothing about the file.
            (StatusCode::FORBIDDEN, _) => match read_error_code(response).await? {
                Some(code) if code != "AccessDenied" => {
                    Err(io::Error::other(format!("{}: {code:.60}", describe_status())))
                }
                _ => Err(io::Error::new(MISSING_OBJECT_ERROR, AccessDenied(describe_status()))),
            },
            (StatusCode::NOT_FOUND | StatusCode::GONE, _) => {
                Err(io::Error::new(MISSING_OBJECT_ERROR, describe_status()))
            }
            _ => Err(io::Error::other(describe_status())),
        }
    }
}

/// Returns `None` if the body exceeds `max_byte_count`.
async fn read_body(mut response: Response, max_byte_count: u64) -> io::Result<Option<Vec<u8>>> {
    let mut bytes = Vec::new();
    while let Some(chunk) = response.chunk().await.map_err(convert_error)? {
        DOWNLOADED_BYTES.fetch_add(chunk.len() as u64, Ordering::Relaxed);
        bytes.extend_from_slice(&chunk);
        if bytes.len() as u64 > max_byte_count {
            return Ok(None);
        }
    }
    Ok(Some(bytes))
}

/// Returns the code in the body of an error of S3. The rest of that body may hold a credential.
async fn read_error_code(response: Response) -> io::Result<Option<String>> {
    let body = read_body(response, MAX_ERROR_BYTES).await?.unwrap_or_default();
    let text = String::from_utf8_lossy(&body);
    Ok(text.split_once("<Code>").map(|(_, rest)| rest.chars().take_while(char::is_ascii_alphanumeric).collect()))
}

/// Checks cyclically that a store serves each shard of one dataset with the expected size.
#[derive(Default)]
pub(super) struct ShardScan {
    /// Into the training shards, followed by the validation shards.
    next_index: usize,
    /// The shards that were found since the store last lacked one.
    found_count: usize,
    /// Whether the store has served any shard of the last batch, or the shard before it.
    pub has_found_shard: bool,
}

impl ShardScan {
    /// Checks the next batch, which is repeated after an error. Returns whether every shard has been found.
    pub async fn check_next_batch(
        &mut self,
        store: &HttpSource,
        name_prefix: &str,
        manifest: &DatasetManifest,
    ) -> io::Result<bool> {
        let DatasetManifest { training, validation, .. } = manifest;
        let (shard_count, mut batch_length, mut files) = (training.len() + validation.len(), 0, BTreeSet::new());
        let get_shard = |index: usize| {
            let index = index % shard_count;
            training.get(index).unwrap_or_else(|| &validation[index - training.len()])
        };
        while files.len() < SCAN_BATCH_SIZE && batch_length < shard_count {
            let shard = get_shard(self.next_index + batch_length);
            files.insert((shard.hash, shard.token_count));
            batch_length += 1;
        }
        let files = files.into_iter().map(|(hash, token_count)| manifest.get_shard_file(&Shard { hash, token_count }));
        let mut deadline = Instant::now() + SCAN_RETRY_TIMEOUT;
        let files = Vec::from_iter(files);
        let mut results = join_all(files.iter().map(|file| store.check_file(name_prefix, file.clone()))).await;
        if results.iter().any(Result::is_ok) {
            deadline = Instant::now() + SCAN_RETRY_TIMEOUT;
        }
        let is_missing = |error: &io::Error| error.kind() == MISSING_OBJECT_ERROR;
        // A store with a rate limit refuses a part of every batch, so those requests are repeated one at a time.
        for (file, result) in files.iter().zip(&mut results) {
            let mut delay = SCAN_RETRY_DELAY;
            while result.as_ref().is_err_and(|error| !is_missing(error)) && Instant::now() < deadline {
                tokio::time::sleep(delay).await;
                (*result, delay) = (store.check_file(name_prefix, file.clone()).await, 2 * delay);
                if result.is_ok() {
                    deadline = Instant::now() + SCAN_RETRY_TIMEOUT;
                }
            }
        }
        self.has_found_shard = results.iter().any(Result::is_ok);
        if let Some(error) = results.into_iter().filter_map(Result::err).max_by_key(is_missing) {
            if is_missing(&error) {
                self.found_count = 0;
                // The scan stays at this batch, which may lie within a sequence of missing shards.
                let previous_file = manifest.get_shard_file(get_shard(self.next_index + shard_count - 1));
                self.has_found_shard =
                    self.has_found_shard || store.check_file(name_prefix, previous_file).await.is_ok();
            }
            return Err(error);
        }
        self.next_index = (self.next_index + batch_length) % shard_count.max(1);
        self.found_count = shard_count.min(self.found_count + batch_length);
        Ok(self.found_count == shard_count)
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use super::*;

    async fn request_range(status: u16, body: &str, range: Range<u64>) -> io::Result<FileRange> {
        let (listener, response) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), format!("HTTP/1.0 {status} A\r\n\r\n{body}"));
        let source = HttpSource::new(&format!("http://{}", listener.local_addr().unwrap()), None).unwrap();
        std::thread::spawn(move || {
            let (mut stream, _) = listener.accept().unwrap();
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            stream.write_all(response.as_bytes())
        });
        source.read_range("file", range).await
    }

    #[tokio::test]
    async fn status_200_is_accepted_only_for_a_range_that_covers_the_file() {
        let FileRange { bytes, file_byte_count } = request_range(200, "abc", 0..8).await.unwrap();
        assert_eq!((&bytes[..], file_byte_count), (&b"abc"[..], 3));
        for range in [0..2, 1..8] {
            assert!(request_range(200, "abc", range).await.is_err_and(|it| it.to_string().contains("expected 206")));
        }
    }

    #[tokio::test]
    async fn refused_credentials_do_not_mean_a_missing_file() {
        for (code, is_missing) in
            [("AccessDenied", true), ("InvalidAccessKeyId", false), ("RequestTimeTooSkewed", false)]
        {
            let error = request_range(403, &format!("<Error><Code>{code}</Code></Error>"), 0..1).await.err().unwrap();
            assert_eq!(error.kind() == MISSING_OBJECT_ERROR, is_missing, "{error}");
            assert!(is_missing || error.to_string().contains(code), "{error}");
        }
    }
}
