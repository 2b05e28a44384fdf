//! Converts a released ledger snapshot, and replays the entries after it under the present rules.

use std::collections::BTreeSet;

use shapeshift_protocol::compression::decompress_record;
use shapeshift_protocol::encoding::{DecodeError, POSITIONAL_FORMAT, decode_versioned};
use shapeshift_protocol::ledger::admission::{AdmissionCommand, AdmissionRefusal};
use shapeshift_protocol::ledger::{Command, Entry, Ledger, LedgerConverter, MemberId, Refusal};

use crate::logs::{transcode_record, transcode_snapshot};
use crate::{MigrationError, version1};

// The first protocol version whose ledger has each kind of state.
const SEALED_NAMES_VERSION: u32 = 4;
const VETTED_QUORUMS_VERSION: u32 = 5;
const OPERATION_CREDIT_VERSION: u32 = 17;
const CHECKPOINTS_VERSION: u32 = 23;
const WITNESS_SETS_VERSION: u32 = 34;
const CHECKPOINT_ANCESTORS_VERSION: u32 = 34;
const SKIPPED_BATCHES_VERSION: u32 = 35;

/// Returns the ledger after a `snapshot` of an earlier protocol version and the `entries` that follow it.
pub fn migrate_ledger(snapshot: &[u8], entries: &[Entry]) -> Result<Ledger, MigrationError> {
    let mut ledger = decode_versioned::<Ledger>(&transcode_snapshot(snapshot)?)?.validate_snapshot()?;
    let version = ledger.get_protocol_version();
    let mut converter = LedgerConverter(&mut ledger);
    converter.require_adoption();
    if version < CHECKPOINT_ANCESTORS_VERSION {
        converter.infer_checkpoint_ancestors();
    }
    if version < SKIPPED_BATCHES_VERSION {
        converter.convert_skipped_batches();
    }
    let emulate_release = |converter: &mut LedgerConverter| {
        if version < VETTED_QUORUMS_VERSION {
            converter.record_provisional_members();
        }
        // No node has written a checkpoint, and no loss has paused the run.
        if version < CHECKPOINTS_VERSION {
            converter.reset_checkpoints();
        }
    };
    emulate_release(&mut converter);
    for entry in entries {
        replay_entry(converter.0, entry.index, &entry.bytes, decode_commands(&entry.bytes)?)?;
        emulate_release(&mut converter);
    }
    if version < SEALED_NAMES_VERSION {
        converter.seal_account_names();
    }
    if version < OPERATION_CREDIT_VERSION {
        converter.weight_credit_by_operations();
    }
    if version < WITNESS_SETS_VERSION {
        converter.record_checkpoint_exposure();
        converter.reset_witness_sets();
    }
    Ok(ledger)
}

/// Refuses to run a migrated `ledger` in which a saved stage has only open members. Only release 0.1.0 admitted those first.
pub fn check_vetted_replicas(ledger: &Ledger) -> Result<(), MigrationError> {
    let is_open = |id: &MemberId| ledger.restricts_open_members() && !ledger.admission.is_vetted(*id);
    let has_only_open_members = |replicas: &BTreeSet<MemberId>| {
        replicas.iter().all(is_open) && replicas.iter().any(|id| ledger.is_quorum_member(*id))
    };
    let stage_index = ledger.replicas.iter().position(has_only_open_members);
    let stage_index = stage_index.filter(|_| ledger.awaits_adoption() && ledger.saved.is_some());
    stage_index.map_or(Ok(()), |stage_index| Err(MigrationError::StageWithoutVettedReplica { stage_index }))
}

pub(crate) fn decode_commands(bytes: &[u8]) -> Result<Vec<Command>, DecodeError> {
    match bytes {
        [POSITIONAL_FORMAT, ..] => decode_versioned(&transcode_record::<Vec<version1::Command>>(bytes)?),
        _ => decode_versioned(&decompress_record(bytes, usize::MAX)?),
    }
}

/// Applies an entry of an earlier release. Fails if the present rules drop a save, a charge or a proposal that the
/// release may have accepted; `ledger` then has the effects of the other commands.
pub(crate) fn replay_entry(
    ledger: &mut Ledger,
    index: u64,
    bytes: &[u8],
    commands: Vec<Command>,
) -> Result<(), MigrationError> {
    // A save that was built on the preceding entry shows the release's state, whose rules aborted at other times.
    let previous_index = ledger.index;
    let get_attempt = |command: &Command| match command {
        Command::Save(save) if save.ledger_index == previous_index => Some(save.attempt),
        _ => None,
    };
    ledger.attempt = commands.iter().find_map(get_attempt).unwrap_or(ledger.attempt);
    let mut failure = None;
    for (command_index, (command, result)) in ledger.apply_commands(index, bytes, commands).into_iter().enumerate() {
        let Err(refusal) = result else { continue };
        let refusal = match (&command, &refusal) {
            (
                _,
                Refusal::Admission(AdmissionRefusal::ReplayedProposal(_) | AdmissionRefusal::ExpiredProposal { .. }),
            ) => None,
            (Command::Admission(AdmissionCommand::Execute { proposal, .. }), _) => {
                LedgerConverter(ledger).execute_account_proposal(proposal, refusal).err()
            }
            (_, Refusal::WrongLeaseNumber { expected_number, received_number }) => {
                (received_number > expected_number).then_some(refusal)
            }
            // An earlier command of the entry can invalidate a save in every release, but the criteria of a divergence differ.
            (Command::Save(_), _) if get_attempt(&command).is_some() => {
                (command_index == 0 || ledger.checkpoints.divergence.is_some()).then_some(refusal)
            }
            _ => None,
        };
        failure = failure.or(refusal);
    }
    failure.map_or(Ok(()), |refusal| Err(MigrationError::UnreplayableEntry { index, reason: refusal.to_string() }))
}
