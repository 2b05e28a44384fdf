//! Verifies files in the Hugging Face cache, where each is a link to a blob that is named by the hub's hash.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::path::Path;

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

/// Fails with `InvalidData` unless the file at `path` has the hub's hash. Deletes a blob that has another hash.
pub(crate) fn verify_cached_file(path: &Path) -> io::Result<()> {
    let blob_path = path.canonicalize()?;
    let expected_hash = blob_path.file_name().unwrap_or_default().to_string_lossy();
    let byte_count = blob_path.metadata()?.len();
    let hash = match hex::decode(&*expected_hash).map(|bytes| bytes.len()) {
        Ok(20) => hash_file(Sha1::new_with_prefix(format!("blob {byte_count}\0")), path)?,
        Ok(32) => hash_file(Sha256::new(), path)?,
        _ => {
            let reason = format!(
                "its ETag is {expected_hash:?}, expected a Git object ID or a SHA-256 hash; pass a directory to import \
                 a model without verification"
            );
            return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
        }
    };
    if hash == expected_hash {
        return Ok(());
    }
    fs::remove_file(path)?;
    fs::remove_file(&blob_path)?;
    let reason = format!(
        "its {byte_count} bytes have the hash {hash}, expected {expected_hash}; the hub has sent a corrupt file or an \
         error page, such as that of status 429"
    );
    Err(io::Error::new(io::ErrorKind::InvalidData, reason))
}
