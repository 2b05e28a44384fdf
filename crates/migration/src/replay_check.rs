//! Detects a replay that drops a save or a charge which the earlier release has accepted.

use std::collections::BTreeSet;

use shapeshift_protocol::ledger::serving::{LeaseCommand, Settlement};
use shapeshift_protocol::ledger::{Command, Ledger, MemberId, Refusal};

use crate::MigrationError;

/// The requests to which a replay has granted no reservation, each as its gateway, incarnation and request ID.
///
/// In release 0.5.0, a gateway and its peers may both submit a charge, so only that of such a request was dropped.
#[derive(Default)]
pub(crate) struct RefusedReservations(BTreeSet<(MemberId, u64, u64)>);

impl RefusedReservations {
    /// `ledger` is the state after the entry with `results`.
    pub fn record_results(&mut self, ledger: &Ledger, results: &[(Command, Result<(), Refusal>)]) {
        for result in results {
            let (Command::Lease(LeaseCommand { gateway, update: Some(update), .. }), Ok(())) = result else { continue };
            let lease = ledger.serving.leases.get(gateway);
            for &(request_id, _) in &update.reservations {
                if !lease.is_some_and(|lease| lease.has_unsettled_reservation(update.incarnation, request_id)) {
                    self.0.insert((*gateway, update.incarnation, request_id));
                }
            }
        }
    }

    pub fn is_charged_by(&self, command: &Command) -> bool {
        let (gateway, incarnation, settlements) = match command {
            Command::Lease(LeaseCommand { gateway, update: Some(it), .. }) => {
                (*gateway, it.incarnation, &it.settlements)
            }
            Command::SettleFinalCharges(charges) => (charges.gateway, charges.incarnation, &charges.settlements),
            _ => return false,
        };
        let is_refused = |it: &Settlement| self.0.contains(&(gateway, incarnation, it.request_id));
        settlements.iter().any(|settlement| settlement.completion_tokens.is_some() && is_refused(settlement))
    }
}

/// What the check of one entry needs of the state before it.
pub(crate) struct ReplayCheck {
    index: u64,
    previous_index: u64,
    unreserved_flags: Vec<bool>,
}

impl ReplayCheck {
    /// `commands` are those of the entry with `index`, which follows `ledger`. `lacks_reservation` says whether the replay
    /// drops a charge of a command.
    pub fn new(
        ledger: &Ledger,
        index: u64,
        commands: &[Command],
        lacks_reservation: impl Fn(&Command) -> bool,
    ) -> Self {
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
