//! Secret key files of founders and volunteers.

use std::fs::{File, OpenOptions};
use std::io::{Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, ensure};
use shapeshift_protocol::identity::SecretKey;

const KEY_PREFIX: &str = "secret1_";
const MAX_KEY_FILE_BYTES: u64 = 256;

/// Returns random bytes from the operating system.
pub fn generate_random_bytes<const LENGTH: usize>() -> anyhow::Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    getrandom::fill(&mut bytes).map_err(|error| anyhow::anyhow!("cannot read random bytes: {error}"))?;
    Ok(bytes)
}

/// Generates a key and writes it to a new file that only its owner can read. An existing file is never replaced.
pub fn create_key(path: &Path) -> anyhow::Result<SecretKey> {
    let key = SecretKey::from_bytes(generate_random_bytes()?);
    let write_key = || {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
        file.write_all(format_key(&key).as_bytes())?;
        file.sync_all()
    };
    write_key().with_context(|| format!("cannot create key file {}", path.display()))?;
    Ok(key)
}

/// Writes `key` to a file that only its owner can read, atomically.
pub fn write_key(path: &Path, key: &SecretKey) -> anyhow::Result<()> {
    Ok(shapeshift_node::write_private_file(path, format_key(key).as_bytes())?)
}

fn format_key(key: &SecretKey) -> String {
    format!("{KEY_PREFIX}{}\n", hex::encode(key.to_bytes()))
}

/// Reads a key file. It refuses one that other users can access.
pub fn read_key(path: &Path) -> anyhow::Result<SecretKey> {
    let read_file = || {
        let file = File::open(path)?;
        let (metadata, mut bytes) = (file.metadata()?, Vec::new());
        file.take(MAX_KEY_FILE_BYTES).read_to_end(&mut bytes)?;
        std::io::Result::Ok((metadata, bytes))
    };
    let path = path.display();
    let (metadata, bytes) = read_file().with_context(|| format!("cannot read key file {path}"))?;
    let digits = bytes.trim_ascii().strip_prefix(KEY_PREFIX.as_bytes());
    let seed = digits.and_then(|digits| hex::FromHex::from_hex(digits).ok());
    let seed =
        seed.with_context(|| format!("{path} is not a key file: expected {KEY_PREFIX} and 64 hexadecimal digits"))?;
    let mode = metadata.mode() & 0o777;
    // A systemd credential belongs to root. Its group bits are the mask of the ACL that lets the service read it.
    let is_credential = (mode, metadata.uid(), metadata.gid()) == (0o440, 0, 0);
    ensure!(
        mode & 0o077 == 0 || is_credential,
        "key file {path} has mode {mode:o}, so other users can access it; run `chmod 600 {path}`"
    );
    Ok(SecretKey::from_bytes(seed))
}
