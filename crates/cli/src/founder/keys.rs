//! Secret key files of founders and volunteers.

use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;

use anyhow::{Context, bail};
use shapeshift_platform::files::{create_secret_file, find_exposing_mode};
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
        let mut file = create_secret_file(path)?;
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
        let (exposing_mode, mut bytes) = (find_exposing_mode(&file)?, Vec::new());
        file.take(MAX_KEY_FILE_BYTES).read_to_end(&mut bytes)?;
        std::io::Result::Ok((exposing_mode, bytes))
    };
    let path = path.display();
    let (exposing_mode, bytes) = read_file().with_context(|| format!("cannot read key file {path}"))?;
    let text = shapeshift_data::read_text(bytes.as_slice()).unwrap_or_default();
    let digits = text.trim().strip_prefix(KEY_PREFIX);
    let seed = digits.and_then(|digits| hex::FromHex::from_hex(digits).ok());
    let seed =
        seed.with_context(|| format!("{path} is not a key file: expected {KEY_PREFIX} and 64 hexadecimal digits"))?;
    if let Some(mode) = exposing_mode {
        bail!("key file {path} has mode {mode:o}, so other users can access it; run `chmod 600 {path}`");
    }
    Ok(SecretKey::from_bytes(seed))
}
