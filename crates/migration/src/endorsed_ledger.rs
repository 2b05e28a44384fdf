//! Converts a ledger of release 0.5.0, whose logs have the present record types.

use shapeshift_protocol::encoding::decode_versioned;
use shapeshift_protocol::ledger::{Ledger, LedgerConverter};
use shapeshift_protocol::message::{EntryBatch, Snapshot};

use crate::MigrationError;
use crate::replay_check::check_leading_save;

/// Returns the ledger after a `snapshot` of an earlier protocol version and the `batches` that continue it.
///
/// A refusal that a later release has added does not apply while a ledger awaits its upgrade. So the release has refused
/// each proposal, reservation and charge that the replay refuses.
pub fn migrate_endorsed_ledger(snapshot: &Snapshot, batches: &[EntryBatch]) -> Result<Ledger, MigrationError> {
    let mut ledger = decode_versioned::<Ledger>(&snapshot.bytes)?.validate_snapshot()?;
    LedgerConverter(&mut ledger).require_upgrade();
    LedgerConverter(&mut ledger).record_deposit_ids();
    let mut endorsement = snapshot.endorsement.as_ref();
    for batch in batches {
        if !batch.continues_ledger(&ledger) {
            break;
        }
        for entry in &batch.entries {
            let (previous_index, commands) = (ledger.index, ledger.decode_entry(&entry.bytes)?);
            let results = ledger.apply_commands(entry.index, &entry.bytes, commands);
            check_leading_save(previous_index, entry.index, &results)?;
        }
        endorsement = Some(&batch.endorsement);
    }
    let commit_time_ms = endorsement.map(|endorsement| endorsement.compute_commit_time(&ledger));
    LedgerConverter(&mut ledger).set_commit_time(commit_time_ms);
    LedgerConverter(&mut ledger).prefer_rollback_target();
    Ok(ledger)
}
