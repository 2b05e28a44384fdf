//! Converts the logs of a node's `state` directory.
//!
//! Format version 1 is postcard, which only the exact types that wrote it can read. Such a record is decoded as its frozen
//! type and written in the tagged encoding, so that it gets the defaults of later fields like any other record.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shapeshift_formats::released_genesis::version1::Genesis;
use shapeshift_protocol::encoding::{DecodeError, POSITIONAL_FORMAT, encode_versioned};
use shapeshift_protocol::feed::{LEDGER_LOG_NAME, StoredLedger, StoredRecord};
use shapeshift_protocol::protocol_version::PROTOCOL_VERSION;
use shapeshift_protocol::{Ledger, StoredContents};

use crate::{MigrationError, migrate_ledger, version1};

/// Converts what an earlier release has stored in `contents`, and leaves the rest unchanged.
pub fn migrate_contents(mut contents: StoredContents) -> Result<StoredContents, MigrationError> {
    for (log_name, records) in &mut contents.logs {
        for record in records.iter_mut().filter(|record| record.starts_with(&[POSITIONAL_FORMAT])) {
            *record = transcode_log_record(log_name, record)?;
        }
    }
    if let Some(stored) = StoredLedger::from_contents(&contents)?
        && is_released_snapshot(&stored.snapshot)?
    {
        // The stored endorsement does not cover the converted state.
        let record = StoredRecord::Snapshot(migrate_ledger(&stored.snapshot, &stored.entries)?.to_bytes().into(), None);
        contents.logs.insert(LEDGER_LOG_NAME.to_owned(), vec![encode_versioned(&record).into()]);
    }
    Ok(contents)
}

pub(crate) fn is_released_snapshot(snapshot: &[u8]) -> Result<bool, DecodeError> {
    Ok(snapshot.starts_with(&[POSITIONAL_FORMAT]) || Ledger::read_protocol_version(snapshot)? < PROTOCOL_VERSION)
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
        "assignments.log" => transcode_record::<Vec<version1::Assignment>>(record),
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
