//! What a node has learned about the object stores of one dataset. It is stored, so that a restart repeats no download.

use std::path::Path;

use serde::{Deserialize, Serialize};
use shapeshift_data::DatasetFile;

use super::list_shards;
use crate::directory::{read_json, write_json};

const FILE_NAME: &str = "store.json";

/// The default claims nothing, so an absent or unreadable file costs only time.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct StoreRecord {
    /// The node's `--dataset-url` without credentials, once it has served a batch of shards.
    pub location: Option<String>,
    /// The leading shards of the manifest that `location` has served intact.
    pub verified_shard_count: usize,
    /// The number of shards in the directory, if no member had any on its disk while they were copied. They then stem from
    /// an object store.
    pub copied_shard_count: Option<usize>,
}

impl StoreRecord {
    /// Reads the record in `directory`, and discards the parts that are not valid for its shards or for `location`.
    pub fn read(directory: &Path, location: Option<&str>) -> Self {
        let stored: Self = read_json(&directory.join(FILE_NAME)).unwrap_or_default();
        let shard_count = list_shards(directory, 1).count();
        let copied_shard_count = Some(shard_count).filter(|count| *count <= stored.copied_shard_count.unwrap_or(0));
        let has_same_location = stored.location.as_deref() == location;
        Self { copied_shard_count, ..if has_same_location { stored } else { Self::default() } }
    }

    /// Must precede the write of `shard` to `directory`.
    pub fn record_copy(&mut self, directory: &Path, shard: &DatasetFile, is_from_store: bool) {
        if let Some(shard_count) = self.copied_shard_count {
            let is_new = !directory.join(&shard.name).exists();
            self.copied_shard_count = is_from_store.then_some(shard_count + usize::from(is_new));
            self.write(directory);
        }
    }

    /// After a failure, it deletes the previous record, which may claim too much.
    pub fn write(&self, directory: &Path) {
        let path = directory.join(FILE_NAME);
        if let Err(error) = write_json(&path, self) {
            tracing::warn!(%error, "cannot store what is known about the dataset's object store");
            let _ = std::fs::remove_file(path);
        }
    }
}
