//! Converts a ledger snapshot of a release up to 0.4.0, and replays the entries after it under the present rules.

use shapeshift_protocol::encoding::{DecodeError, decode_versioned};
use shapeshift_protocol::ledger::admission::{AdmissionCommand, AdmissionRefusal};
use shapeshift_protocol::ledger::committee::Ratifications;
use shapeshift_protocol::ledger::{Command, Entry, Ledger, LedgerConverter, Refusal};
use shapeshift_protocol::protocol_version::PROTOCOL_VERSION;

use crate::MigrationError;
use crate::entry::ReleasedEntry;
use crate::logs::transcode_snapshot;
use crate::replay_check::ReplayCheck;
use crate::tagged::{decode_value, get_fields, insert_field, read_value, take_fields, write_value};
use crate::voter_chain::{VOTER_CHAIN_FIELDS, VoterChain};

// The first protocol version whose ledger has each kind of state.
const SEALED_NAMES_VERSION: u32 = 4;
const VETTED_QUORUMS_VERSION: u32 = 5;
const OPERATION_CREDIT_VERSION: u32 = 17;
const CHECKPOINTS_VERSION: u32 = 23;
const CHECKPOINT_EXPOSURE_VERSION: u32 = 34;
const CHECKPOINT_ANCESTORS_VERSION: u32 = 34;
const SKIPPED_BATCHES_VERSION: u32 = 35;

/// Returns the ledger after a `snapshot` of an earlier protocol version and the `entries` that follow it.
pub fn migrate_ledger(snapshot: &[u8], entries: &[Entry]) -> Result<Ledger, MigrationError> {
    let (snapshot, mut voter_chain) = split_snapshot(snapshot)?;
    let mut ledger = decode_versioned::<Ledger>(&snapshot)?.validate_snapshot()?;
    let mut version = ledger.get_protocol_version();
    let converter = &mut LedgerConverter(&mut ledger);
    converter.require_upgrade();
    converter.set_released_voters(voter_chain.get_voters());
    if version < CHECKPOINT_ANCESTORS_VERSION {
        converter.infer_checkpoint_ancestors();
    }
    if version < SKIPPED_BATCHES_VERSION {
        converter.convert_skipped_batches();
    }
    converter.mark_unchecked_versions();
    emulate_release(converter, version);
    for entry in entries {
        let released = ReleasedEntry::decode(&entry.bytes)?;
        let activated_version = released.activated_version;
        replay_entry(converter.0, &mut voter_chain, entry, released)?;
        emulate_release(converter, version);
        if let Some(newer_version) = activated_version.filter(|newer_version| *newer_version > version) {
            convert_state(converter, std::mem::replace(&mut version, newer_version), newer_version);
        }
    }
    convert_state(converter, version, PROTOCOL_VERSION);
    converter.record_deposit_ids();
    converter.ratify_members();
    Ok(ledger)
}

/// Returns a released `snapshot` with the fields of the present ledger. Their values are not converted.
pub fn replace_removed_fields(snapshot: &[u8]) -> Result<Vec<u8>, DecodeError> {
    Ok(split_snapshot(snapshot)?.0)
}

/// Separates the voter chain from a released `snapshot`, and drops its witness sets.
fn split_snapshot(snapshot: &[u8]) -> Result<(Vec<u8>, VoterChain), DecodeError> {
    let mut value = read_value(&transcode_snapshot(snapshot)?)?;
    take_fields(&mut value, &["witness_sets"])?;
    let admission = get_fields(&mut value)?.iter_mut().find(|(name, _)| name.as_str() == Some("admission"));
    let (_, admission) = admission.ok_or(DecodeError::Inconsistent("ledger snapshot"))?;
    let voter_chain: VoterChain = decode_value(&take_fields(admission, &VOTER_CHAIN_FIELDS)?)?;
    if voter_chain.get_voters().is_empty() {
        return Err(DecodeError::Inconsistent("ledger snapshot"));
    }
    insert_field(admission, "run_id", &voter_chain.get_run_id())?;
    if !voter_chain.list_recoveries().is_empty() {
        insert_field(admission, "recoveries", &voter_chain.list_recoveries())?;
    }
    insert_field(&mut value, "ratifications", &Ratifications::new(voter_chain.get_voters(), 0))?;
    Ok((write_value(&value), voter_chain))
}

/// Reverts the effects of the present rules on state that protocol `version` lacks.
fn emulate_release(converter: &mut LedgerConverter, version: u32) {
    if version < VETTED_QUORUMS_VERSION {
        converter.record_provisional_members();
    }
    // No node has written a checkpoint, and no loss has paused the run.
    if version < CHECKPOINTS_VERSION {
        converter.reset_checkpoints();
    }
}

/// Adds the state that `newer_version` has and `older_version` lacks.
fn convert_state(converter: &mut LedgerConverter, older_version: u32, newer_version: u32) {
    let is_added = |version| (older_version + 1..=newer_version).contains(&version);
    if is_added(SEALED_NAMES_VERSION) {
        converter.seal_account_names();
    }
    if is_added(OPERATION_CREDIT_VERSION) {
        converter.weight_credit_by_operations();
    }
    if is_added(CHECKPOINT_EXPOSURE_VERSION) {
        converter.record_checkpoint_exposure();
    }
}

/// Applies an entry of a release up to 0.4.0. Fails if the present rules drop a save, a charge or a proposal that the
/// release may have accepted; `ledger` then has the effects of the other commands.
fn replay_entry(
    ledger: &mut Ledger,
    voter_chain: &mut VoterChain,
    &Entry { index, ref bytes, .. }: &Entry,
    ReleasedEntry { commands, voter_signatures, .. }: ReleasedEntry,
) -> Result<(), MigrationError> {
    let check = ReplayCheck::new(ledger, index, &commands);
    // The release's rules aborted at other times.
    ledger.attempt = commands.iter().find_map(|command| check.get_attempt(command)).unwrap_or(ledger.attempt);
    // Releases up to 0.4.0 served the saved version without a check.
    ledger.accept_saved_version();
    let (mut signatures, mut command_index) = (voter_signatures.iter().peekable(), 0);
    let results = ledger.apply_filtered_commands(index, bytes, commands, |ledger, command, apply_command| {
        while let Some((_, signature)) = signatures.next_if(|(preceding_count, _)| *preceding_count <= command_index) {
            voter_chain.add_signature(ledger, signature);
        }
        command_index += 1;
        voter_chain.filter_command(ledger, command, apply_command)
    });
    signatures.for_each(|(_, signature)| voter_chain.add_signature(ledger, signature));
    LedgerConverter(ledger).mark_unchecked_versions();
    check.check_results(ledger, &results)?;
    results.into_iter().try_for_each(|result| match result {
        (
            _,
            Err(Refusal::Admission(AdmissionRefusal::ReplayedProposal(_) | AdmissionRefusal::ExpiredProposal { .. })),
        ) => Ok(()),
        (Command::Admission(AdmissionCommand::Execute { proposal, .. }), Err(refusal)) => {
            let result = LedgerConverter(ledger).execute_account_proposal(&proposal, refusal);
            result.map_err(|refusal| MigrationError::UnreplayableEntry { index, reason: refusal.to_string() })
        }
        _ => Ok(()),
    })
}
