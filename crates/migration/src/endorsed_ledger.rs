//! Converts a ledger of release 0.5.0, whose logs have the present record types.

use shapeshift_protocol::encoding::decode_versioned;
use shapeshift_protocol::ledger::{Ledger, LedgerConverter};
use shapeshift_protocol::message::{EntryBatch, Snapshot};

use crate::MigrationError;
use crate::replay_check::{RefusedReservations, ReplayCheck};

/// Returns the ledger after a `snapshot` of an earlier protocol version and the `batches` that continue it.
///
/// A refusal that a later release has added does not apply while a ledger awaits its upgrade. So the release has refused
/// each proposal that the replay refuses.
pub fn migrate_endorsed_ledger(snapshot: &Snapshot, batches: &[EntryBatch]) -> Result<Ledger, MigrationError> {
    let mut ledger = decode_versioned::<Ledger>(&snapshot.bytes)?.validate_snapshot()?;
    LedgerConverter(&mut ledger).require_upgrade();
    LedgerConverter(&mut ledger).record_deposit_ids();
    let (mut endorsement, mut refused) = (snapshot.endorsement.as_ref(), RefusedReservations::default());
    for batch in batches {
        if !batch.continues_ledger(&ledger) {
            break;
        }
        for entry in &batch.entries {
            let commands = ledger.decode_entry(&entry.bytes)?;
            let check = ReplayCheck::new(&ledger, entry.index, &commands, |it| refused.is_charged_by(it));
            let results = ledger.apply_commands(entry.index, &entry.bytes, commands);
            check.check_results(&ledger, &results)?;
            refused.record_results(&ledger, &results);
        }
        endorsement = Some(&batch.endorsement);
    }
    let commit_time_ms = endorsement.map(|endorsement| endorsement.compute_commit_time(&ledger));
    LedgerConverter(&mut ledger).set_commit_time(commit_time_ms);
    Ok(ledger)
}
