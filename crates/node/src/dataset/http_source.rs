//! Reads ranges of a dataset's files from an HTTP server or a public bucket.

use std::io;
use std::ops::Range;

use reqwest::header::{CONTENT_RANGE, RANGE};
use reqwest::redirect::Policy;
use reqwest::{Client, StatusCode, Url};

use super::remote::FileRange;
use crate::error::NodeError;
use crate::file_transfer::CHUNK_TIMEOUT;

pub(super) struct HttpSource {
    client: Client,
    url: Url,
}

/// Parses the value of `--dataset-url`.
pub fn parse_dataset_url(text: &str) -> Result<Url, NodeError> {
    let url = Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    url.ok_or_else(|| NodeError::Refused(format!("--dataset-url is {text:?}, expected an http:// or https:// URL")))
}

/// Keeps the cause, and omits the URL, which may hold a credential.
fn convert_error(error: reqwest::Error) -> io::Error {
    let error = error.without_url();
    let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
    io::Error::other(Vec::from_iter(causes.map(ToString::to_string)).join(": "))
}

impl HttpSource {
    pub fn new(url: &str) -> Result<Self, NodeError> {
        // A redirect would lead to an address that no option names.
        let builder = Client::builder().redirect(Policy::none()).no_proxy();
        let client = builder.connect_timeout(CHUNK_TIMEOUT).read_timeout(CHUNK_TIMEOUT).build();
        let client = client.map_err(|error| NodeError::Refused(format!("--dataset-url: {}", convert_error(error))))?;
        Ok(Self { client, url: parse_dataset_url(url)? })
    }

    /// Returns the URL without its credentials and query.
    pub fn describe_location(&self) -> String {
        self.url.origin().ascii_serialization() + self.url.path()
    }

    pub async fn read_range(&self, name: &str, range: Range<u64>) -> io::Result<FileRange> {
        let mut url = self.url.clone();
        url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().push(name);
        let request = self.client.get(url).header(RANGE, format!("bytes={}-{}", range.start, range.end - 1));
        let mut response = request.send().await.map_err(convert_error)?;
        let content_range = response.headers().get(CONTENT_RANGE).and_then(|value| value.to_str().ok());
        let file_byte_count = content_range.and_then(|value| value.rsplit_once('/')?.1.parse().ok());
        let (StatusCode::PARTIAL_CONTENT, Some(file_byte_count)) = (response.status(), file_byte_count) else {
            return Err(io::Error::other(format!(
                "the status is {}, expected 206 with Content-Range",
                response.status()
            )));
        };
        let mut bytes = Vec::new();
        while let Some(chunk) = response.chunk().await.map_err(convert_error)? {
            bytes.extend_from_slice(&chunk);
            if bytes.len() as u64 > range.end - range.start {
                return Err(io::Error::other(format!("the response exceeds the requested range {range:?}")));
            }
        }
        Ok(FileRange { bytes, file_byte_count })
    }
}
