//! Verifies files in the Hugging Face cache.
//!
//! A snapshot's file is a link to `blobs/ETAG` of its repository, or a copy on a system without links. That blob can
//! itself be a link to a file that repositories share, whose name is another kind of hash.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};

use sha1::Sha1;
use sha2::{Digest, Sha256};

fn hash_file(mut hasher: impl Digest, path: &Path) -> io::Result<String> {
    let mut reader = BufReader::with_capacity(1 << 20, File::open(path)?);
    while !reader.fill_buf()?.is_empty() {
        hasher.update(reader.buffer());
        reader.consume(reader.buffer().len());
    }
    Ok(hex::encode(hasher.finalize()))
}

/// A file in `snapshots/COMMIT` of a repository's cache.
pub(crate) struct CachedFile<'a>(pub(crate) &'a Path);

impl CachedFile<'_> {
    fn get_blob_path(&self, etag: &str) -> PathBuf {
        self.0.ancestors().nth(3).unwrap_or(self.0).join("blobs").join(etag)
    }

    fn compute_object_id(&self) -> io::Result<String> {
        hash_file(Sha1::new_with_prefix(format!("blob {}\0", self.0.metadata()?.len())), self.0)
    }

    /// Returns the name of the blob to which the file is a link.
    pub(crate) fn read_linked_etag(&self) -> Option<String> {
        Some(fs::read_link(self.0).ok()?.file_name()?.to_string_lossy().into_owned())
    }

    /// Fails with `InvalidData` unless a blob is named by the file's hash.
    pub(crate) fn verify_copy(&self) -> io::Result<()> {
        let has_blob = |hash: String| self.get_blob_path(&hash).exists();
        if has_blob(hash_file(Sha256::new(), self.0)?) || has_blob(self.compute_object_id()?) {
            return Ok(());
        }
        let reason = format!(
            "{} cannot be verified while the hub is unavailable; pass its directory to import a model without \
             verification",
            self.0.display()
        );
        Err(io::Error::new(io::ErrorKind::InvalidData, reason))
    }

    /// Fails with `InvalidData` unless the file has the hash `etag`. With `removes_corrupt_file`, a file that has another
    /// hash is removed from this repository. A file that repositories share is never removed.
    pub(crate) fn verify_hash(&self, etag: &str, removes_corrupt_file: bool) -> io::Result<()> {
        let byte_count = self.0.metadata()?.len();
        let hash = match hex::decode(etag).map(|bytes| bytes.len()) {
            Ok(20) => self.compute_object_id()?,
            Ok(32) => hash_file(Sha256::new(), self.0)?,
            _ => {
                let reason = format!(
                    "its ETag is {etag:?}, expected a Git object ID or a SHA-256 hash; pass a directory to import a \
                     model without verification"
                );
                return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
            }
        };
        if hash == etag {
            return Ok(());
        }
        if removes_corrupt_file {
            let blob_path = self.get_blob_path(etag);
            // The blob of a corrupt copy can be intact or absent.
            let is_blob_corrupt = self.0.is_symlink() || CachedFile(&blob_path).has_other_hash(etag);
            fs::remove_file(self.0)?;
            if is_blob_corrupt && blob_path.exists() {
                fs::remove_file(blob_path)?;
            }
        }
        let reason = format!(
            "its {byte_count} bytes have the hash {hash}, expected {etag}; the hub has sent a corrupt file or an error \
             page, such as that of status 429"
        );
        Err(io::Error::new(io::ErrorKind::InvalidData, reason))
    }

    fn has_other_hash(&self, etag: &str) -> bool {
        self.verify_hash(etag, false).is_err_and(|error| error.kind() == io::ErrorKind::InvalidData)
    }
}
