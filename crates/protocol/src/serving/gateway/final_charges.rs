//! The last charges of a process that a newer one has replaced, and their way into the ledger.

use super::Gateway;
use crate::context::{Context, Environment};
use crate::identity::PublicKey;
use crate::ledger::serving::FinalCharges;
use crate::ledger::{Command, Ledger};
use crate::message::AdmissionMessage;
use crate::serving::lease::fits_one_update;
use crate::serving::stored_charges::sign_charges;

impl Gateway {
    /// Signs the uncommitted charges of the process `incarnation`, and those that its predecessors have stored.
    pub fn sign_final_charges(
        &self,
        ledger: &Ledger,
        environment: &Environment,
        incarnation: u64,
    ) -> Vec<FinalCharges> {
        let Some(gateway) = ledger.find_member_id(&environment.public_key) else { return Vec::new() };
        let charges = Vec::from_iter(self.requests.iter().filter_map(|(id, request)| request.create_charge(*id)));
        // A restarted process can learn of its removal from a peer, while its ledger predates the reservations.
        let lease = ledger.serving.leases.get(&gateway).filter(|_| ledger.admission.is_removed(gateway));
        let stored_charges = self.lease.stored_charges.list_charges().filter(|(incarnation, charge)| {
            lease.is_none_or(|lease| lease.has_unsettled_reservation(*incarnation, charge.request_id))
        });
        let charges = charges.iter().map(|charge| (incarnation, charge)).chain(stored_charges);
        sign_charges(ledger, environment, gateway, charges)
    }
}

/// Proposes `charges`, or tells `peer` that they are settled. The peer repeats them until then.
pub(crate) fn handle_final_charges(context: &mut Context, peer: PublicKey, charges: FinalCharges) {
    let Some(first_request_id) = charges.settlements.first().map(|settlement| settlement.request_id) else { return };
    if !fits_one_update(&charges.settlements) || !charges.is_valid(context.ledger) {
        return;
    }
    if charges.is_pending(context.ledger) {
        context.propose(Command::SettleFinalCharges(charges));
    } else {
        context.environment.send_public_message(peer, AdmissionMessage::FinalChargesSettled { first_request_id });
    }
}
