//! Interprets the genesis of an earlier release. Its text determines the run ID, so no migration can rewrite it.

mod settings;
pub mod version1;

pub use self::settings::insert_later_settings;
use crate::identity::compute_digest;

/// Returns the run ID of a genesis of version 1, and its JSON text in the same form as a migrated snapshot has it.
pub fn normalize_version1_genesis(json: &str) -> serde_json::Result<([u8; 32], String)> {
    let genesis: version1::Genesis = serde_json::from_str(json)?;
    Ok((compute_digest("shapeshift genesis v1", &genesis), serde_json::to_string_pretty(&genesis)?))
}
