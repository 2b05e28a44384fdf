//! The manifest, which names every file of a prepared dataset by its hash.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use shapeshift_platform::files::{create_temporary_file, sync_directory};

use crate::block_hashes::get_hash_file_name;
use crate::error::{DataError, WithPath};
use crate::shard;
use crate::tokenizer::TokenizerConfig;

pub(crate) const FORMAT_VERSION: u32 = 1;
/// The version of a dataset of conversations, whose tokens take four bytes and carry flags.
pub(crate) const CONVERSATION_FORMAT_VERSION: u32 = 2;
/// Like [`CONVERSATION_FORMAT_VERSION`], and a sequence ignores the targets that the preceding one covers.
pub(crate) const DISJOINT_TARGETS_FORMAT_VERSION: u32 = 3;
pub(crate) const TOKENIZER_FILE_NAME: &str = "tokenizer.json";

/// The contents of a prepared dataset. Its digest identifies the tokens and the tokenizer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatasetManifest {
    /// The version of the manifest and shard formats.
    pub format_version: u32,
    /// Every token is below this value.
    pub vocabulary_size: usize,
    /// The tokenizer, or `None` for byte tokens.
    pub tokenizer: Option<HuggingFaceTokenizer>,
    /// The training shards, in corpus order.
    pub training: Vec<Shard>,
    /// The validation shards, in corpus order.
    pub validation: Vec<Shard>,
}

/// One file of tokens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    /// The file's BLAKE3 hash, which is also its name.
    #[serde(with = "hex")]
    pub hash: [u8; 32],
    /// The number of tokens in the file.
    pub token_count: u64,
}

/// The identity of a Hugging Face tokenizer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HuggingFaceTokenizer {
    /// The BLAKE3 hash of `tokenizer.json`.
    #[serde(with = "hex")]
    pub hash: [u8; 32],
    /// The size of `tokenizer.json`.
    pub byte_count: u64,
    /// Special tokens and the chat template.
    pub config: TokenizerConfig,
}

/// A file that a manifest requires.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DatasetFile {
    /// The name within the dataset directory.
    pub name: String,
    /// The BLAKE3 hash of the contents.
    pub hash: [u8; 32],
    /// The size of the contents.
    pub byte_count: u64,
}

impl Shard {
    pub(crate) fn get_file_name(&self) -> String {
        format!("{}.tokens", hex::encode(self.hash))
    }

    pub(crate) fn get_file(&self, token_width: usize) -> DatasetFile {
        let byte_count = shard::get_byte_offset(self.token_count, token_width);
        DatasetFile { name: self.get_file_name(), hash: self.hash, byte_count }
    }
}

impl DatasetManifest {
    /// The manifest's name within a dataset directory.
    pub const FILE_NAME: &str = "manifest.json";
    /// The largest manifest, which describes about 35 TB of tokens.
    pub const MAX_BYTE_COUNT: u64 = 512 << 20;

    /// Reads the manifest of the dataset in `directory`.
    pub fn read(directory: &Path) -> Result<Self, DataError> {
        let path = directory.join(Self::FILE_NAME);
        let byte_count = path.metadata().with_path(&path)?.len();
        if byte_count > Self::MAX_BYTE_COUNT {
            let reason = format!("the manifest has {byte_count} bytes, expected at most {}", Self::MAX_BYTE_COUNT);
            return Err(DataError::from_invalid_file(&path, reason));
        }
        let manifest: Self = serde_json::from_slice(&fs::read(&path).with_path(&path)?)
            .map_err(|error| DataError::from_invalid_file(&path, error))?;
        if !(FORMAT_VERSION..=DISJOINT_TARGETS_FORMAT_VERSION).contains(&manifest.format_version) {
            let reason = format!(
                "format_version is {}, expected 1 to {DISJOINT_TARGETS_FORMAT_VERSION}",
                manifest.format_version
            );
            return Err(DataError::from_invalid_file(&path, reason));
        }
        Ok(manifest)
    }

    /// Writes the manifest into `directory` atomically.
    pub fn write(&self, directory: &Path) -> Result<(), DataError> {
        write_atomically(directory, Self::FILE_NAME, &self.to_json())
    }

    /// Returns the contents of the manifest's file.
    pub fn to_json(&self) -> Vec<u8> {
        serde_json::to_vec_pretty(self).expect("a manifest has only string keys")
    }

    /// Returns the digest that a genesis records.
    pub fn get_digest(&self) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new_derive_key("shapeshift dataset manifest");
        drop(
            postcard::to_io(self, BufWriter::new(&mut hasher))
                .expect("every sequence in a manifest has a known length"),
        );
        hasher.finalize().into()
    }

    /// Returns whether the dataset holds conversations, of which only the assistant's replies are targets.
    pub fn has_conversations(&self) -> bool {
        self.format_version >= CONVERSATION_FORMAT_VERSION
    }

    /// Returns whether release 0.3.0 can read the dataset.
    pub fn is_readable_by_version_3(&self) -> bool {
        self.format_version < DISJOINT_TARGETS_FORMAT_VERSION
            && self.tokenizer.as_ref().is_none_or(|tokenizer| !tokenizer.config.split_special_tokens)
    }

    pub(crate) fn get_token_width(&self) -> usize {
        if self.has_conversations() { shard::FLAGGED_TOKEN_WIDTH } else { shard::get_token_width(self.vocabulary_size) }
    }

    /// Returns the number of training tokens.
    pub fn get_training_token_count(&self) -> u64 {
        self.training.iter().map(|shard| shard.token_count).sum()
    }

    /// Returns the number of validation tokens.
    pub fn get_validation_token_count(&self) -> u64 {
        self.validation.iter().map(|shard| shard.token_count).sum()
    }

    /// Returns the size of all shards' tokens.
    pub fn count_token_bytes(&self) -> u64 {
        let token_count = self.get_training_token_count() + self.get_validation_token_count();
        token_count.saturating_mul(self.get_token_width() as u64)
    }

    /// Returns the file that holds `shard`.
    pub fn get_shard_file(&self, shard: &Shard) -> DatasetFile {
        shard.get_file(self.get_token_width())
    }

    /// Returns the file of the Hugging Face tokenizer, if there is one.
    pub fn get_tokenizer_file(&self) -> Option<DatasetFile> {
        let HuggingFaceTokenizer { hash, byte_count, .. } = *self.tokenizer.as_ref()?;
        Some(DatasetFile { name: TOKENIZER_FILE_NAME.to_owned(), hash, byte_count })
    }

    /// Lists the distinct files of the dataset in the order of their names, other than the manifest and block hashes.
    pub fn list_files(&self) -> Vec<DatasetFile> {
        self.iterate_files().collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Like [`Self::list_files`], one at a time and in the order of the manifest.
    pub fn iterate_files(&self) -> impl Iterator<Item = DatasetFile> {
        let mut hashes = BTreeSet::new();
        let shards = self.training.iter().chain(&self.validation).filter(move |shard| hashes.insert(&shard.hash));
        shards.map(|shard| self.get_shard_file(shard)).chain(self.get_tokenizer_file())
    }

    /// Makes `destination` a durable copy of the dataset in `directory`, with hard links where possible. The manifest is
    /// written last, once every file there is verified, and with the mode of a preparation's output.
    pub fn link_files(&self, directory: &Path, destination: &Path) -> Result<(), DataError> {
        fs::create_dir_all(destination).with_path(destination)?;
        for file in self.find_missing_files(destination) {
            let hash_file_name = Some(get_hash_file_name(&file.hash)).filter(|name| directory.join(name).exists());
            for name in hash_file_name.iter().chain([&file.name]) {
                let path = destination.join(name);
                link_file(&directory.join(name), &path).with_path(&path)?;
            }
            file.verify(destination)?;
        }
        write_output_file(destination, Self::FILE_NAME, &self.to_json())?;
        let parent = destination.join("..");
        sync_directory(&parent).with_path(&parent)
    }

    /// Lists the files that are absent from `directory` or corrupt.
    pub fn find_missing_files(&self, directory: &Path) -> Vec<DatasetFile> {
        self.list_files().into_par_iter().filter(|file| file.verify(directory).is_err()).collect()
    }
}

impl DatasetFile {
    /// Checks the size and hash of the copy in `directory`.
    pub fn verify(&self, directory: &Path) -> Result<(), DataError> {
        let path = directory.join(&self.name);
        let mut hasher = blake3::Hasher::new();
        hasher.update_reader(File::open(&path).with_path(&path)?).with_path(&path)?;
        self.check_hash(&path, &hasher)
    }

    /// Verifies `contents`, then writes them into `directory` atomically.
    pub fn store(&self, directory: &Path, contents: &[u8]) -> Result<(), DataError> {
        self.check_hash(&directory.join(&self.name), blake3::Hasher::new().update(contents))?;
        write_atomically(directory, &self.name, contents)
    }

    fn check_hash(&self, path: &Path, hasher: &blake3::Hasher) -> Result<(), DataError> {
        let (hash, byte_count) = (hasher.finalize(), hasher.count());
        if hash == self.hash && byte_count == self.byte_count {
            return Ok(());
        }
        let expected = format!("{} bytes with hash {}", self.byte_count, hex::encode(self.hash));
        Err(DataError::from_invalid_file(
            path,
            format!("found {byte_count} bytes with hash {hash}, expected {expected}"),
        ))
    }
}

fn link_file(source_path: &Path, path: &Path) -> std::io::Result<()> {
    // A hard link to a relative symbolic link would dangle.
    let source_path = source_path.canonicalize()?;
    let _ = fs::remove_file(path);
    fs::hard_link(&source_path, path).or_else(|_| {
        let mut file = File::create(path)?;
        std::io::copy(&mut File::open(&source_path)?, &mut file)?;
        file.sync_data()
    })
}

/// Writes a file that only its owner can read, as a node's copies are.
pub(crate) fn write_atomically(directory: &Path, name: &str, contents: &[u8]) -> Result<(), DataError> {
    replace_file(directory, name, contents, true)
}

/// Writes a file of a preparation's output, whose mode the umask determines.
pub(crate) fn write_output_file(directory: &Path, name: &str, contents: &[u8]) -> Result<(), DataError> {
    replace_file(directory, name, contents, false)
}

/// Writes and syncs a temporary file, then renames it to `name`.
fn replace_file(directory: &Path, name: &str, contents: &[u8], is_private: bool) -> Result<(), DataError> {
    let path = directory.join(name);
    fs::create_dir_all(directory).with_path(directory)?;
    let mut file = create_temporary_file(directory, is_private).with_path(directory)?;
    file.write_all(contents).and_then(|()| file.as_file().sync_data()).with_path(&path)?;
    file.persist(&path).map_err(|error| error.error).with_path(&path)?;
    sync_directory(directory).with_path(directory)
}
