//! Signs requests to an S3 bucket. The endpoint and the credentials come only from the file of `--s3-config`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use percent_encoding::percent_decode_str;
use reqwest::Url;
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};
use serde::Deserialize;

/// The clock skew that S3 tolerates.
const SIGNATURE_VALIDITY: Duration = Duration::from_secs(15 * 60);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct S3Config {
    endpoint: String,
    region: String,
    access_key_id: Option<String>,
    secret_access_key: Option<String>,
    session_token: Option<String>,
    /// Addresses the bucket as a subdomain of the endpoint, instead of by its path.
    #[serde(default)]
    virtual_hosted_style: bool,
}

/// The objects below `s3://BUCKET/PREFIX`.
pub(super) struct S3Location {
    bucket_name: String,
    /// Empty, or ends with a slash.
    key_prefix: String,
    config_path: PathBuf,
}

impl S3Location {
    pub fn new(url: &Url, config_path: &Path) -> Result<Self, String> {
        let has_other_parts = url.authority().contains(['@', ':']) || url.query().or(url.fragment()).is_some();
        let bucket_name = url.host_str().filter(|name| !name.is_empty() && !has_other_parts);
        let bucket_name = bucket_name.ok_or("expected s3://BUCKET/PREFIX, without credentials, a port or a query")?;
        let path = percent_decode_str(url.path().trim_matches('/')).decode_utf8_lossy();
        let key_prefix = if path.is_empty() { String::new() } else { format!("{path}/") };
        Ok(Self { bucket_name: bucket_name.to_owned(), key_prefix, config_path: config_path.to_owned() })
    }

    /// Returns a URL that reads the object `name`. The file is read each time, so that its credentials can be renewed.
    pub fn sign_request(&self, name: &str) -> Result<Url, String> {
        let (bucket, credentials) =
            self.read_config().map_err(|reason| format!("--s3-config {}: {reason}", self.config_path.display()))?;
        Ok(bucket.get_object(credentials.as_ref(), &format!("{}{name}", self.key_prefix)).sign(SIGNATURE_VALIDITY))
    }

    fn read_config(&self) -> Result<(Bucket, Option<Credentials>), String> {
        let text = shapeshift_data::read_text_file(&self.config_path).map_err(|error| error.to_string())?;
        // The whole error would quote the line, which may hold the secret.
        let config: S3Config = toml::from_str(&text).map_err(|error| error.message().to_owned())?;
        let credentials = match (config.access_key_id, config.secret_access_key, config.session_token) {
            (Some(key_id), Some(secret), Some(token)) => Some(Credentials::new_with_token(key_id, secret, token)),
            (Some(key_id), Some(secret), None) => Some(Credentials::new(key_id, secret)),
            (None, None, None) => None,
            _ => return Err("expected both access_key_id and secret_access_key, or no credentials".into()),
        };
        let describe_error = |error: &dyn std::error::Error| format!("endpoint is {:?}: {error}", config.endpoint);
        let endpoint = Url::parse(&format!("{}/", config.endpoint.trim_end_matches('/')));
        let style = if config.virtual_hosted_style { UrlStyle::VirtualHost } else { UrlStyle::Path };
        let endpoint = endpoint.map_err(|error| describe_error(&error))?;
        let bucket = Bucket::new(endpoint, style, self.bucket_name.clone(), config.region);
        Ok((bucket.map_err(|error| describe_error(&error))?, credentials))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_prefix_is_percent_decoded_once() {
        for (path, expected_prefix) in [("a b", "a b/"), ("a%20b", "a b/"), ("a%2520b", "a%20b/")] {
            let url = Url::parse(&format!("s3://bucket/{path}")).unwrap();
            assert_eq!(S3Location::new(&url, Path::new("s3.toml")).unwrap().key_prefix, expected_prefix);
        }
    }
}
