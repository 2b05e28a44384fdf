//! Converts the data that earlier releases stored, so that the protocol sees only the present formats.
//!
//! The conversion writes no file. A node that starts from its result replaces `ledger.log` atomically, as at every start.
//! `docs/reference/formats.md` describes the upgrade.

mod endorsed_ledger;
mod entry;
mod ledger;
mod logs;
mod replay_check;
mod tagged;
mod version1;
mod voter_chain;

use shapeshift_protocol::encoding::DecodeError;

pub use self::endorsed_ledger::migrate_endorsed_ledger;
pub use self::entry::ReleasedEntry;
pub use self::ledger::{migrate_ledger, replace_removed_fields};
pub use self::logs::{ReleasedLedger, migrate_contents};

/// Why stored data cannot be converted.
#[derive(Debug, thiserror::Error)]
pub enum MigrationError {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(
        "ledger entry {index} of an earlier release cannot be replayed: {reason}. No file was changed. With the earlier \
         release, pause the run and restart this node once, which stores a snapshot; then stop it and upgrade again"
    )]
    UnreplayableEntry { index: u64, reason: String },
}
