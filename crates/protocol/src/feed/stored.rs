//! The ledger on a node's disk: a snapshot, followed by batches of entries.

use serde::{Deserialize, Serialize};

use super::EndorsedLedger;
use crate::context::Environment;
use crate::encoding::{DecodeError, decode_known_fields, decode_versioned, encode_versioned};
use crate::io::{StorageRequest, StoredContents};
use crate::ledger::Ledger;
use crate::message::{EntryBatch, Snapshot};
use crate::version::Version;

/// The log that holds a node's copy of the ledger.
pub const LEDGER_LOG_NAME: &str = "ledger.log";
/// A validator's votes, and the entries on which they build.
pub const VOTE_LOG_NAME: &str = "votes.log";

/// Each record has the endorsement of the state that it leads to, so that a restarted node can relay its ledger.
#[derive(Serialize, Deserialize)]
pub enum StoredRecord {
    State(Box<Snapshot>),
    Batch(Box<EntryBatch>),
    /// Only makes the earlier records durable.
    Sync,
}

/// The last snapshot of a ledger log, and the batches that continue it.
pub struct StoredLedger {
    pub snapshot: Snapshot,
    pub batches: Vec<EntryBatch>,
    index: u64,
}

impl StoredLedger {
    /// Returns `None` if the log has no snapshot.
    pub fn from_contents(contents: &StoredContents) -> Result<Option<Self>, DecodeError> {
        #[derive(Deserialize)]
        struct SnapshotHeader {
            index: u64,
        }
        #[derive(Deserialize)]
        struct VoteRecordEntries {
            batches: Vec<EntryBatch>,
        }
        let mut stored: Option<Self> = None;
        for record in contents.logs.get(LEDGER_LOG_NAME).into_iter().flatten() {
            match decode_versioned(record)? {
                StoredRecord::State(snapshot) => {
                    let SnapshotHeader { index } = decode_known_fields(&snapshot.bytes)?;
                    stored = Some(Self { snapshot: *snapshot, batches: Vec::new(), index });
                }
                StoredRecord::Batch(batch) => stored.iter_mut().for_each(|stored| stored.append_batch(&batch)),
                StoredRecord::Sync => {}
            }
        }
        let Some(mut stored) = stored else { return Ok(None) };
        for record in contents.logs.get(VOTE_LOG_NAME).into_iter().flatten() {
            let VoteRecordEntries { batches } = decode_known_fields(record)?;
            batches.iter().for_each(|batch| stored.append_batch(batch));
        }
        Ok(Some(stored))
    }

    /// A batch does not continue the log if it is repeated, or if an earlier write has failed.
    fn append_batch(&mut self, batch: &EntryBatch) {
        if batch.entries.first().is_some_and(|first| first.previous_index == self.index) {
            self.index = batch.endorsement.state.index;
            self.batches.push(batch.clone());
        }
    }
}

pub(crate) fn read_endorsed_ledger(contents: &StoredContents) -> Result<Option<EndorsedLedger>, DecodeError> {
    replay_ledger(contents, |_| {})
}

/// Returns the saved versions of `stage_index` from the stored ledger's snapshot on, oldest first.
pub fn read_saved_versions(contents: &StoredContents, stage_index: usize) -> Result<Vec<Version>, DecodeError> {
    let mut versions = Vec::new();
    replay_ledger(contents, |ledger| versions.extend(ledger.get_saved_version(stage_index)))?;
    versions.dedup();
    Ok(versions)
}

/// Calls `visit_state` for the snapshot and after each entry.
fn replay_ledger(
    contents: &StoredContents,
    mut visit_state: impl FnMut(&Ledger),
) -> Result<Option<EndorsedLedger>, DecodeError> {
    let Some(StoredLedger { snapshot, batches, .. }) = StoredLedger::from_contents(contents)? else { return Ok(None) };
    let (mut ledger, mut endorsement) = (Ledger::from_bytes(&snapshot.bytes)?, snapshot.endorsement);
    visit_state(&ledger);
    for batch in batches {
        if !batch.continues_ledger(&ledger) {
            break;
        }
        for entry in batch.entries {
            ledger.apply_entry(entry.index, &entry.bytes)?;
            visit_state(&ledger);
        }
        endorsement = Some(batch.endorsement.inherit_committee_changes(endorsement, &ledger));
    }
    Ok(Some(EndorsedLedger { ledger, endorsement }))
}

/// Reads the ledger from a node's directory. It may be outdated.
pub fn read_stored_ledger(contents: &StoredContents) -> Result<Option<Ledger>, DecodeError> {
    Ok(read_endorsed_ledger(contents)?.map(|stored| stored.ledger))
}

/// Returns the index that [`read_stored_ledger`] would reach, without applying entries or verifying their signatures.
pub fn read_stored_index(contents: &StoredContents) -> Result<Option<u64>, DecodeError> {
    Ok(StoredLedger::from_contents(contents)?.map(|stored| stored.index))
}

/// Appends `endorsed` to the log `name`, and returns the request's ID.
pub(crate) fn store_copy(environment: &mut Environment, name: &str, endorsed: &EndorsedLedger) -> u64 {
    let record = StoredRecord::State(Box::new(Snapshot::new(&endorsed.ledger, endorsed.endorsement.as_ref())));
    let (name, record) = (name.to_owned(), encode_versioned(&record).into());
    environment.store(StorageRequest::AppendLog { name, record, sync: true })
}

/// Returns the last ledger of [`store_copy`], unless an earlier release has written it.
pub(crate) fn read_last_copy(contents: &StoredContents, name: &str) -> Option<EndorsedLedger> {
    let StoredRecord::State(snapshot) = decode_versioned(contents.logs.get(name)?.last()?).ok()? else { return None };
    Some(EndorsedLedger { ledger: Ledger::from_bytes(&snapshot.bytes).ok()?, endorsement: snapshot.endorsement })
}
