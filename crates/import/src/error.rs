//! The crate's error type.

use std::path::{Path, PathBuf};

use shapeshift_model::ModelError;

/// A model that cannot be fetched, read or represented.
#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    /// The source is neither a directory nor a model name.
    #[error("model {name:?} is neither a directory nor a Hugging Face name of the form OWNER/MODEL")]
    InvalidSource { name: String },
    /// A required file could not be downloaded.
    #[error("cannot download {file_name} of model {name}: {reason}")]
    Download { name: String, file_name: String, reason: String },
    /// A file is missing, unreadable or malformed.
    #[error("cannot read {path}: {reason}")]
    File { path: PathBuf, reason: String },
    /// `config.json` describes a variant that Shapeshift's decoder does not implement.
    #[error("unsupported model: {parameter} is {value}, expected {expected}")]
    Unsupported { parameter: String, value: String, expected: String },
    /// A tensor is missing, unused, or has the wrong type, shape or values.
    #[error("tensor {name}: {reason}")]
    Tensor { name: String, reason: String },
    /// The resulting configuration is invalid.
    #[error(transparent)]
    Model(#[from] ModelError),
}

impl ImportError {
    pub(crate) fn from_file(path: &Path, reason: impl ToString) -> Self {
        Self::File { path: path.to_owned(), reason: reason.to_string() }
    }

    pub(crate) fn from_tensor(name: &str, reason: impl ToString) -> Self {
        Self::Tensor { name: name.to_owned(), reason: reason.to_string() }
    }
}

/// Parses the JSON file at `path`.
pub(crate) fn read_json<T: serde::de::DeserializeOwned>(path: &Path) -> Result<T, ImportError> {
    let text = shapeshift_data::read_text_file(path).map_err(|error| ImportError::from_file(path, error))?;
    serde_json::from_str(&text).map_err(|error| ImportError::from_file(path, error))
}
