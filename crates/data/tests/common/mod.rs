//! Helpers shared by the data tests.

use std::fs;
use std::path::{Path, PathBuf};

use shapeshift_data::{DataError, Dataset, PrepareOptions, prepare_dataset};
use tempfile::TempDir;

/// A temporary directory for corpus files and prepared datasets.
pub struct Fixture(TempDir);

impl Fixture {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) -> PathBuf {
        let path = self.get_path(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, contents).unwrap();
        path
    }

    pub fn open_prepared(&self, options: &PrepareOptions) -> Result<Dataset, DataError> {
        prepare_dataset(options, &self.get_path("dataset"))?;
        Dataset::open(&self.get_path("dataset"))
    }

    /// Returns every token of `corpus` in order, by preparing it as the validation split.
    pub fn read_tokens(&self, corpus: &Path, options: PrepareOptions) -> Result<Vec<u32>, DataError> {
        let corpus = vec![corpus.to_owned()];
        let dataset = self.open_prepared(&PrepareOptions { validation_corpus: corpus.clone(), corpus, ..options })?;
        let token_count = dataset.get_manifest().unwrap().get_validation_token_count();
        Ok(dataset.read_validation_sequences(1, token_count as usize)?.inputs)
    }
}
