//! Download of a model by name into the Hugging Face cache.

use std::path::{Path, PathBuf};

use hf_hub::HFError;
use shapeshift_data::TOKENIZER_SETTINGS_FILE_NAMES;

use crate::ImportError;
use crate::checkpoint::{INDEX_FILE_NAME, SINGLE_FILE_NAME, list_weight_files};
use crate::hub_client::{HubClient, describe_error};
use crate::llama_config::{ADAPTER_FILE_NAME, CONFIG_FILE_NAME, read_llama_config};

/// Returns `source` if it is a directory. Otherwise downloads one commit of the model of that name, with its
/// tokenizer, and returns its directory in the cache. `HF_HOME` and `HF_ENDPOINT` apply. Blocks until the download
/// ends, so asynchronous callers need `spawn_blocking`.
pub fn resolve_model_directory(source: &str) -> Result<PathBuf, ImportError> {
    if Path::new(source).is_dir() {
        return Ok(source.into());
    }
    let is_valid_part = |part: &str| {
        part.starts_with(|character: char| character.is_ascii_alphanumeric())
            && part.chars().all(|character| character.is_ascii_alphanumeric() || "-_.".contains(character))
    };
    let parts = source.split_once('/').filter(|(owner, model)| is_valid_part(owner) && is_valid_part(model));
    let (owner, model) = parts.ok_or_else(|| ImportError::InvalidSource { name: source.to_owned() })?;
    let create_error = |file_name: &str, error: HFError| ImportError::Download {
        name: source.to_owned(),
        file_name: file_name.to_owned(),
        reason: describe_error(&error),
    };
    let client = HubClient::new(owner, model).map_err(|error| create_error(CONFIG_FILE_NAME, error))?;
    let revision = client.resolve_revision().map_err(|error| create_error(CONFIG_FILE_NAME, error))?;
    let fetch_file = |name: &str| client.fetch_file(&revision, name).map_err(|error| create_error(name, error));
    let fetch_optional_file = |name: &str| match client.fetch_file(&revision, name) {
        Err(HFError::EntryNotFound { .. }) => Ok(None),
        result => result.map(Some).map_err(|error| create_error(name, error)),
    };

    let mut directory = fetch_file(CONFIG_FILE_NAME)?;
    directory.pop();
    // The caches that earlier releases filled do not record that this file is absent.
    if !revision.is_offline {
        fetch_optional_file(ADAPTER_FILE_NAME)?;
    }
    // Refuse an unsupported variant before downloading its weights.
    read_llama_config(&directory)?;
    fetch_file("tokenizer.json")?;
    for file_name in TOKENIZER_SETTINGS_FILE_NAMES {
        fetch_optional_file(file_name)?;
    }
    if fetch_optional_file(SINGLE_FILE_NAME)?.is_none() {
        fetch_optional_file(INDEX_FILE_NAME)?;
        for file_name in list_weight_files(&directory)? {
            fetch_file(&file_name)?;
        }
    }
    client.record_revision(&revision);
    Ok(directory)
}
