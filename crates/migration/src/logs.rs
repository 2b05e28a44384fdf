//! Converts the logs of a node's `state` directory.
//!
//! Format version 1 is postcard, which only the exact types that wrote it can read. Such a record is decoded as its frozen
//! type and written in the tagged encoding, so that it gets the defaults of later fields like any other record.

use bytes::Bytes;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use shapeshift_formats::released_genesis::version1::Genesis;
use shapeshift_protocol::StoredContents;
use shapeshift_protocol::encoding::{
    DecodeError, POSITIONAL_FORMAT, decode_known_fields, decode_versioned, encode_versioned,
};
use shapeshift_protocol::feed::{LEDGER_LOG_NAME, StoredLedger, StoredRecord, VOTE_LOG_NAME};
use shapeshift_protocol::ledger::{Entry, Ledger};
use shapeshift_protocol::message::Snapshot;
use shapeshift_protocol::protocol_version::PROTOCOL_VERSION;

use crate::tagged::{read_value, take_fields, write_value};
use crate::{MigrationError, migrate_endorsed_ledger, migrate_ledger, version1};

/// Converts what an earlier release has stored in `contents`, and leaves the rest unchanged.
pub fn migrate_contents(mut contents: StoredContents) -> Result<StoredContents, MigrationError> {
    for (log_name, records) in &mut contents.logs {
        for record in records.iter_mut().filter(|record| record.starts_with(&[POSITIONAL_FORMAT])) {
            *record = transcode_log_record(log_name, record)?;
        }
    }
    if let Some(ledger) = migrate_stored_ledger(&contents)? {
        // A run without entries starts from its genesis, and needs no upgrade. Its votes name states of the earlier rules.
        let records = Vec::from_iter((ledger.index > 0).then(|| encode_converted_ledger(&ledger)));
        if records.is_empty() {
            contents.logs.remove(VOTE_LOG_NAME);
        }
        contents.logs.insert(LEDGER_LOG_NAME.to_owned(), records);
    }
    // The founders can still restart from the last archived ledger. One that does not decode stays unused in its file.
    if let Some(record) = contents.logs.get_mut("superseded-ledger.log").and_then(|records| records.last_mut())
        && let Ok(StoredRecord::State(snapshot)) = decode_versioned(record)
        && is_outdated(&snapshot)?
    {
        *record = encode_converted_ledger(&migrate_endorsed_ledger(&snapshot, &[])?);
    }
    for record in contents.logs.get_mut("certificate.log").into_iter().flatten() {
        let Ok(mut certificate) = read_value(record) else { continue };
        if take_fields(&mut certificate, &["attestation"]).is_ok() {
            *record = write_value(&certificate).into();
        }
    }
    Ok(contents)
}

fn is_outdated(snapshot: &Snapshot) -> Result<bool, DecodeError> {
    Ok(Ledger::read_protocol_version(&snapshot.bytes)? < PROTOCOL_VERSION)
}

/// Returns the converted ledger of `contents`, if an earlier release has stored it.
fn migrate_stored_ledger(contents: &StoredContents) -> Result<Option<Ledger>, MigrationError> {
    if let Some(stored) = ReleasedLedger::from_contents(contents)? {
        return migrate_ledger(&stored.snapshot, &stored.entries).map(Some);
    }
    match StoredLedger::from_contents(contents)? {
        Some(stored) if is_outdated(&stored.snapshot)? => {
            migrate_endorsed_ledger(&stored.snapshot, &stored.batches).map(Some)
        }
        _ => Ok(None),
    }
}

/// No stored endorsement covers a converted state.
fn encode_converted_ledger(ledger: &Ledger) -> Bytes {
    let snapshot = Snapshot { bytes: ledger.to_bytes().into(), endorsement: None };
    encode_versioned(&StoredRecord::State(Box::new(snapshot))).into()
}

/// A record of a `ledger.log` of a release up to 0.4.0, with its endorsement.
#[derive(Deserialize)]
enum ReleasedRecord {
    Snapshot(Bytes, IgnoredAny),
    Entries(Vec<Entry>, IgnoredAny),
}

/// The last snapshot of a released `ledger.log`, and the entries that continue it.
pub struct ReleasedLedger {
    pub snapshot: Bytes,
    pub entries: Vec<Entry>,
}

impl ReleasedLedger {
    /// Returns `None` unless a release up to 0.4.0 has written the log. Every start replaces it, so none is mixed.
    pub fn from_contents(contents: &StoredContents) -> Result<Option<Self>, DecodeError> {
        #[derive(Deserialize)]
        struct SnapshotHeader {
            index: u64,
        }
        let records = contents.logs.get(LEDGER_LOG_NAME).map_or(&[][..], Vec::as_slice);
        if records.first().is_none_or(|record| decode_known_fields::<ReleasedRecord>(record).is_err()) {
            return Ok(None);
        }
        let (mut stored, mut index) = (None, 0);
        for record in records {
            match (decode_known_fields(record)?, &mut stored) {
                (ReleasedRecord::Snapshot(snapshot, _), _) => {
                    index = decode_known_fields::<SnapshotHeader>(&snapshot)?.index;
                    stored = Some(Self { snapshot, entries: Vec::new() });
                }
                // Entries do not continue the log if an earlier write has failed.
                (ReleasedRecord::Entries(entries, _), Some(stored))
                    if entries.first().is_some_and(|first| first.previous_index == index) =>
                {
                    index = entries[entries.len() - 1].index;
                    stored.entries.extend(entries);
                }
                (ReleasedRecord::Entries(..), _) => {}
            }
        }
        Ok(stored)
    }
}

fn transcode_log_record(log_name: &str, record: &Bytes) -> Result<Bytes, DecodeError> {
    match log_name {
        LEDGER_LOG_NAME => {
            let mut record = postcard::from_bytes(&record[1..])?;
            if let version1::LedgerRecord::Snapshot(snapshot, _) = &mut record {
                *snapshot = transcode_snapshot(snapshot)?.into();
            }
            Ok(encode_versioned(&record).into())
        }
        "invitation.log" => transcode_record::<version1::InvitationToken>(record),
        "certificate.log" => transcode_record::<version1::Certificate>(record),
        "download.log" => transcode_record::<version1::DownloadRecord>(record),
        _ if log_name.starts_with("stage-") => transcode_record::<version1::StoredUpdate>(record),
        _ => Ok(record.clone()),
    }
}

/// Returns the tagged encoding of a `record` of format version 1.
pub(crate) fn transcode_record<'a, T: Serialize + Deserialize<'a>>(record: &'a [u8]) -> Result<Bytes, DecodeError> {
    Ok(encode_versioned(&postcard::from_bytes::<T>(&record[1..])?).into())
}

/// Returns the tagged encoding of any `snapshot`. Version 1 starts with the fields of the genesis, not its JSON text.
pub(crate) fn transcode_snapshot(snapshot: &[u8]) -> Result<Vec<u8>, DecodeError> {
    let [POSITIONAL_FORMAT, content @ ..] = snapshot else { return Ok(snapshot.to_vec()) };
    let (genesis, mut ledger): (Genesis, version1::Ledger) = postcard::from_bytes(content)?;
    ledger.genesis = serde_json::to_string(&genesis).expect("a genesis is serializable");
    Ok(encode_versioned(&ledger))
}
