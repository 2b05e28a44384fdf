//! Detects a replay that drops a save or a charge which the earlier release has accepted.

use shapeshift_protocol::ledger::{Command, Ledger, Refusal};

use crate::MigrationError;

/// The whole check of an entry of release 0.5.0, whose rules the replay keeps. `results` are those of the entry with `index`.
///
/// Its coordinator has built a leading save on the state at `previous_index`, so the release has accepted that save. Any
/// other command may have had no effect in the release too.
pub(crate) fn check_leading_save(
    previous_index: u64,
    index: u64,
    results: &[(Command, Result<(), Refusal>)],
) -> Result<(), MigrationError> {
    match results.first() {
        Some((Command::Save(save), Err(refusal))) if save.ledger_index == previous_index => {
            Err(MigrationError::UnreplayableEntry { index, reason: refusal.to_string() })
        }
        _ => Ok(()),
    }
}

/// What the check of one entry of a release up to 0.4.0 needs of the state before it.
pub(crate) struct ReplayCheck {
    index: u64,
    previous_index: u64,
    unreserved_flags: Vec<bool>,
}

impl ReplayCheck {
    /// `commands` are those of the entry with `index`, which follows `ledger`.
    pub fn new(ledger: &Ledger, index: u64, commands: &[Command]) -> Self {
        let lacks_reservation = |command: &Command| matches!(command, Command::Lease(lease) if ledger.serving.lacks_charged_reservation(lease));
        Self { index, previous_index: ledger.index, unreserved_flags: commands.iter().map(lacks_reservation).collect() }
    }

    /// Returns the attempt of a save that was built on the preceding entry, and so shows the release's state.
    pub fn get_attempt(&self, command: &Command) -> Option<u64> {
        match command {
            Command::Save(save) if save.ledger_index == self.previous_index => Some(save.attempt),
            _ => None,
        }
    }

    /// `ledger` is the state after the entry.
    pub fn check_results(
        &self,
        ledger: &Ledger,
        results: &[(Command, Result<(), Refusal>)],
    ) -> Result<(), MigrationError> {
        let failure = results.iter().enumerate().find_map(|(command_index, (command, result))| {
            let Err(refusal) = result else {
                return self.unreserved_flags[command_index].then(|| "a charge has no reservation".to_owned());
            };
            let is_dropped = match refusal {
                Refusal::WrongLeaseNumber { expected_number, received_number } => received_number > expected_number,
                // An earlier command of the entry can invalidate a save in every release, but the criteria of a divergence differ.
                _ => {
                    self.get_attempt(command).is_some()
                        && (command_index == 0 || ledger.checkpoints.divergence.is_some())
                }
            };
            is_dropped.then(|| refusal.to_string())
        });
        failure.map_or(Ok(()), |reason| Err(MigrationError::UnreplayableEntry { index: self.index, reason }))
    }
}
