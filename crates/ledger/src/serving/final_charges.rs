//! The charges of a gateway's process that a newer one has replaced, or whose member was removed.
//!
//! Peers no longer accept that process's connections, so it signs its charges and sends them from a temporary identity.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::leases::apply_settlement;
use super::{ServingLedger, Settlement};
use crate::encoding::encode_versioned;
use crate::feature::Feature;
use crate::identity::{Signature, Signer};
use crate::metering::{Metering, Reservation};
use crate::view::RunView;
use crate::{Ledger, MemberId, Refusal};

const SIGNATURE_DOMAIN: &str = "shapeshift final charges v1";
/// After a crash nobody settles a process's reservations, so the ledger deletes them after this many entries.
pub(super) const RETENTION_ENTRY_COUNT: u64 = 1 << 16;

/// The reservations that the first lease update of a newer process, or the expiry of a departed one, has released.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ReplacedProcess {
    pub incarnation: u64,
    /// The ledger index of that update.
    pub release_index: u64,
    pub reservations: BTreeMap<u64, Reservation>,
}

/// Settlements that need no lease number: each reservation is settled once, so a repetition charges nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinalCharges {
    gateway: MemberId,
    incarnation: u64,
    /// An index at which the ledger had granted the reservations.
    ledger_index: u64,
    pub settlements: Vec<Settlement>,
    signature: Signature,
}

impl FinalCharges {
    pub fn new(
        ledger: &Ledger,
        gateway: MemberId,
        incarnation: u64,
        settlements: Vec<Settlement>,
        key: &Signer,
    ) -> Self {
        let content = (ledger.genesis.nonce, incarnation, encode_versioned(&settlements));
        let signature = key.sign(SIGNATURE_DOMAIN, &content);
        Self { gateway, incarnation, ledger_index: ledger.index, settlements, signature }
    }

    /// Whether an active or removed gateway has signed these charges, and `ledger` is recent enough to judge them.
    pub fn is_valid(&self, ledger: &Ledger) -> bool {
        ledger.is_active(Feature::ReturnRules)
            && ledger.index >= self.ledger_index
            && (ledger.admission.is_active(self.gateway) || ledger.admission.is_removed(self.gateway))
            && ledger.members.get(&self.gateway).is_some_and(|member| {
                let content = (ledger.genesis.nonce, self.incarnation, encode_versioned(&self.settlements));
                member.stage_index == 0 && member.public_key.verify(SIGNATURE_DOMAIN, &content, &self.signature)
            })
    }

    /// Whether `ledger` still has a reservation that these charges settle.
    pub fn is_pending(&self, ledger: &Ledger) -> bool {
        let Some(lease) = ledger.serving.leases.get(&self.gateway) else { return false };
        let replaced = lease.replaced_process.as_ref().filter(|process| process.incarnation == self.incarnation);
        self.settlements.iter().any(|Settlement { request_id, .. }| {
            (lease.incarnation == self.incarnation && lease.find_reservation(*request_id).is_some())
                || replaced.is_some_and(|process| process.reservations.contains_key(request_id))
        })
    }
}

impl ServingLedger {
    /// The coordinator has checked the signature.
    pub(crate) fn apply_final_charges(
        &mut self,
        run: RunView,
        metering: &mut Metering,
        charges: &FinalCharges,
    ) -> Result<(), Refusal> {
        if !run.is_active(Feature::ReturnRules) {
            return Err(Refusal::InactiveProtocolVersion(Feature::ReturnRules.get_protocol_version()));
        }
        // A removed gateway could have charged the same reservations just before its removal.
        let is_authorized = run.admission.is_active(charges.gateway) || run.admission.is_removed(charges.gateway);
        let lease = self.leases.get_mut(&charges.gateway).filter(|_| is_authorized);
        let lease = lease.ok_or(Refusal::UnknownMember(charges.gateway))?;
        let mut replaced = lease.replaced_process.as_mut().filter(|process| process.incarnation == charges.incarnation);
        let is_current = lease.incarnation == charges.incarnation;
        if !is_current && replaced.is_none() {
            return Err(Refusal::UnknownMember(charges.gateway));
        }
        for settlement in &charges.settlements {
            if is_current {
                apply_settlement(run, metering, &mut lease.reservations, &mut lease.expired_reservations, settlement);
            }
            if let Some(process) = &mut replaced {
                apply_settlement(run, metering, &mut BTreeMap::new(), &mut process.reservations, settlement);
            }
        }
        metering.allocate_revenue();
        Ok(())
    }
}
