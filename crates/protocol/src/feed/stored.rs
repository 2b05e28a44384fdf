//! The ledger on a node's disk: a snapshot, followed by batches of entries.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::EndorsedLedger;
use crate::context::Environment;
use crate::encoding::{DecodeError, decode_known_fields, decode_versioned, encode_versioned};
use crate::io::{StorageRequest, StoredContents};
use crate::ledger::{Entry, Ledger};
use crate::message::Endorsement;

/// The log that holds a node's copy of the ledger.
pub const LEDGER_LOG_NAME: &str = "ledger.log";

/// Each record has the endorsement of the state that it leads to, so that a restarted node can relay its ledger. What
/// came from consensus has none.
#[derive(Serialize, Deserialize)]
pub enum StoredRecord {
    Snapshot(Bytes, Option<Endorsement>),
    Entries(Vec<Entry>, Option<Endorsement>),
}

/// The last snapshot of a ledger log, the entries that continue it, and the endorsement of the resulting state.
pub struct StoredLedger {
    pub snapshot: Bytes,
    pub entries: Vec<Entry>,
    endorsement: Option<Endorsement>,
    index: u64,
}

impl StoredLedger {
    pub fn from_contents(contents: &StoredContents) -> Result<Option<Self>, DecodeError> {
        #[derive(Deserialize)]
        struct SnapshotHeader {
            index: u64,
        }
        let mut stored = None;
        for record in contents.logs.get(LEDGER_LOG_NAME).into_iter().flatten() {
            match (decode_versioned(record)?, &mut stored) {
                (StoredRecord::Snapshot(snapshot, endorsement), _) => {
                    let SnapshotHeader { index } = decode_known_fields(&snapshot)?;
                    stored = Some(Self { snapshot, entries: Vec::new(), endorsement, index });
                }
                // Entries do not continue the log if an earlier write has failed.
                (StoredRecord::Entries(entries, endorsement), Some(stored))
                    if entries.first().is_some_and(|first| first.previous_index == stored.index) =>
                {
                    (stored.index, stored.endorsement) = (entries[entries.len() - 1].index, endorsement);
                    stored.entries.extend(entries);
                }
                (StoredRecord::Entries(..), _) => {}
            }
        }
        Ok(stored)
    }
}

pub(crate) fn read_endorsed_ledger(contents: &StoredContents) -> Result<Option<EndorsedLedger>, DecodeError> {
    let Some(stored) = StoredLedger::from_contents(contents)? else { return Ok(None) };
    let mut ledger = Ledger::from_bytes(&stored.snapshot)?;
    for entry in stored.entries {
        ledger.apply_entry(entry.index, &entry.bytes)?;
    }
    Ok(Some(EndorsedLedger { ledger, endorsement: stored.endorsement }))
}

/// Reads the ledger from a node's directory. It may be outdated.
pub fn read_stored_ledger(contents: &StoredContents) -> Result<Option<Ledger>, DecodeError> {
    Ok(read_endorsed_ledger(contents)?.map(|stored| stored.ledger))
}

/// Returns the index that [`read_stored_ledger`] would reach, without applying entries or verifying their signatures.
pub fn read_stored_index(contents: &StoredContents) -> Result<Option<u64>, DecodeError> {
    Ok(StoredLedger::from_contents(contents)?.map(|stored| stored.index))
}

/// Appends `endorsed` to the log `name`.
pub(crate) fn store_copy(environment: &mut Environment, name: &str, endorsed: &EndorsedLedger) {
    let record = StoredRecord::Snapshot(endorsed.ledger.to_bytes().into(), endorsed.endorsement.clone());
    let (name, record) = (name.to_owned(), encode_versioned(&record).into());
    environment.store(StorageRequest::AppendLog { name, record, sync: true });
}

/// Returns the last ledger of [`store_copy`], unless an earlier release has written it.
pub(crate) fn read_last_copy(contents: &StoredContents, name: &str) -> Option<EndorsedLedger> {
    let StoredRecord::Snapshot(bytes, endorsement) = decode_versioned(contents.logs.get(name)?.last()?).ok()? else {
        return None;
    };
    Some(EndorsedLedger { ledger: Ledger::from_bytes(&bytes).ok()?, endorsement })
}
