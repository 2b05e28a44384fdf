//! The ledger on a node's disk: a snapshot, followed by batches of entries.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::EndorsedLedger;
use crate::encoding::DecodeError;
use crate::io::StoredContents;
use crate::ledger::{Entry, Ledger};
use crate::message::Endorsement;
use crate::migration::{decode_stored, version1};

/// The log that holds a node's copy of the ledger.
pub const LEDGER_LOG_NAME: &str = "ledger.log";

/// Each record has the endorsement of the state that it leads to, so that a restarted node can relay its ledger. What
/// came from consensus has none.
#[derive(Serialize, Deserialize)]
pub(super) enum StoredRecord {
    Snapshot(Bytes, Option<Endorsement>),
    Entries(Vec<Entry>, Option<Endorsement>),
}

/// Whether `entries` continue at `index`. They do not if an earlier write has failed.
fn is_continuation(entries: &[Entry], index: u64) -> bool {
    entries.first().is_some_and(|first| first.previous_index == index)
}

pub(crate) fn read_endorsed_ledger(contents: &StoredContents) -> Result<Option<EndorsedLedger>, DecodeError> {
    let mut stored: Option<EndorsedLedger> = None;
    for record in contents.logs.get(LEDGER_LOG_NAME).into_iter().flatten() {
        match (decode_stored::<version1::LedgerRecord, _>(record)?, &mut stored) {
            (StoredRecord::Snapshot(bytes, endorsement), _) => {
                stored = Some(EndorsedLedger { ledger: Ledger::from_bytes(&bytes)?, endorsement });
            }
            (StoredRecord::Entries(entries, endorsement), Some(stored))
                if is_continuation(&entries, stored.ledger.index) =>
            {
                for entry in entries {
                    stored.ledger.apply_entry(entry.index, &entry.bytes)?;
                }
                stored.endorsement = endorsement;
            }
            (StoredRecord::Entries(..), _) => {}
        }
    }
    Ok(stored)
}

/// Reads the ledger from a node's directory. It may be outdated.
pub fn read_stored_ledger(contents: &StoredContents) -> Result<Option<Ledger>, DecodeError> {
    Ok(read_endorsed_ledger(contents)?.map(|stored| stored.ledger))
}

/// Returns the index that [`read_stored_ledger`] would reach, without applying entries or verifying their signatures.
pub fn read_stored_index(contents: &StoredContents) -> Result<Option<u64>, DecodeError> {
    let mut index = None;
    for record in contents.logs.get(LEDGER_LOG_NAME).into_iter().flatten() {
        match decode_stored::<version1::LedgerRecord, _>(record)? {
            StoredRecord::Snapshot(bytes, _) => index = Some(Ledger::from_bytes(&bytes)?.index),
            StoredRecord::Entries(entries, _) if index.is_some_and(|index| is_continuation(&entries, index)) => {
                index = entries.last().map(|entry| entry.index);
            }
            StoredRecord::Entries(..) => {}
        }
    }
    Ok(index)
}
