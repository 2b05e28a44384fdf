//! Charges that their gateway has signed, so that they can commit after it was lost, replaced or removed.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::leases::apply_settlement;
use super::{Lease, ServingLedger, Settlement};
use crate::encoding::encode_versioned;
use crate::evidence::EvidenceError;
use crate::identity::{Signature, Signer};
use crate::metering::{AttemptPayments, Metering, Reservation};
use crate::view::RunView;
use crate::{Ledger, MemberId, Refusal};

const SIGNATURE_DOMAIN: &str = "shapeshift final charges v1";
/// After a crash nobody settles a process's reservations, so the ledger deletes them after this many entries. Those in
/// which an evicted gateway is absent do not count, because its disk may hold charges.
const RETENTION_ENTRY_COUNT: u64 = 1 << 16;
/// Bounds `Lease::older_processes` for a gateway that crashes repeatedly.
const MAX_OLDER_PROCESS_COUNT: usize = 7;
/// Bounds the reservations of all absent gateways, most of which never return.
const MAX_ABSENT_RESERVATION_COUNT: usize = 8192;

/// The reservations that the first lease update of a newer process, or the expiry of a departed one, has released.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ReplacedProcess {
    pub incarnation: u64,
    /// The ledger index of that update.
    pub release_index: u64,
    pub reservations: BTreeMap<u64, Reservation>,
}

impl Lease {
    /// Whether only `FinalCharges` can still settle `request_id` of the process `incarnation`.
    pub fn has_replaced_reservation(&self, incarnation: u64, request_id: u64) -> bool {
        self.list_processes()
            .any(|process| process.incarnation == incarnation && process.reservations.contains_key(&request_id))
    }

    /// Whether `request_id` of the process `incarnation` has a reservation that is not settled.
    pub fn has_unsettled_reservation(&self, incarnation: u64, request_id: u64) -> bool {
        (self.incarnation == incarnation && self.find_reservation(request_id).is_some())
            || self.has_replaced_reservation(incarnation, request_id)
    }

    /// Returns the unsettled reservations of all processes, held or released.
    pub(super) fn iterate_reservations(&mut self) -> impl Iterator<Item = &mut Reservation> {
        let processes = self.older_processes.iter_mut().chain(&mut self.replaced_process);
        let replaced = processes.flat_map(|process| process.reservations.values_mut());
        self.reservations.values_mut().chain(self.expired_reservations.values_mut()).chain(replaced)
    }

    pub(super) fn add_replaced_process(
        &mut self,
        run: RunView,
        incarnation: u64,
        reservations: BTreeMap<u64, Reservation>,
    ) {
        let process = ReplacedProcess { incarnation, release_index: run.ledger_index, reservations };
        let previous = self.replaced_process.replace(process);
        self.older_processes.extend(previous);
        self.older_processes.retain(|process| !process.reservations.is_empty());
        if self.older_processes.len() > MAX_OLDER_PROCESS_COUNT {
            self.older_processes.remove(0);
        }
    }

    /// Drops the released reservation of a request that the present process reserves again. Its charge would otherwise
    /// settle both.
    pub(super) fn remove_replaced_reservation(&mut self, request_id: u64) {
        let processes = self.older_processes.iter_mut().chain(&mut self.replaced_process);
        for process in processes.filter(|process| process.incarnation == self.incarnation) {
            process.reservations.remove(&request_id);
        }
    }

    fn list_processes(&self) -> impl Iterator<Item = &ReplacedProcess> {
        self.older_processes.iter().chain(&self.replaced_process)
    }

    /// Restarts the age of the released reservations at the first update after an absence.
    pub(super) fn record_return(&mut self, ledger_index: u64) {
        if std::mem::take(&mut self.is_absent) {
            let processes = self.older_processes.iter_mut().chain(&mut self.replaced_process);
            processes.for_each(|process| process.release_index = ledger_index);
        }
    }

    fn remove_expired_processes(&mut self, ledger_index: u64) {
        let is_expired =
            |process: &ReplacedProcess| ledger_index.saturating_sub(process.release_index) > RETENTION_ENTRY_COUNT;
        self.replaced_process.take_if(|process| is_expired(process));
        self.older_processes.retain(|process| !is_expired(process));
    }
}

/// Settlements that need no lease number: each reservation is settled once, so a repetition charges nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinalCharges {
    pub gateway: MemberId,
    pub incarnation: u64,
    /// The signer's ledger index. Unless it has restarted and not registered, the reservations were granted by then.
    pub ledger_index: u64,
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

    /// Whether a present or former gateway has signed these charges, and `ledger` is recent enough to judge them.
    pub fn is_valid(&self, ledger: &Ledger) -> bool {
        self.check_signature(ledger).is_ok()
    }

    pub(crate) fn check_signature(&self, ledger: &Ledger) -> Result<(), EvidenceError> {
        let gateway = ledger.members.get(&self.gateway).filter(|member| member.stage_index == 0);
        let public_key = gateway.ok_or(EvidenceError::UnauthorizedAuthor(self.gateway))?.public_key;
        if ledger.index < self.ledger_index {
            return Err(EvidenceError::Outdated);
        }
        let content = (ledger.genesis.nonce, self.incarnation, encode_versioned(&self.settlements));
        let is_valid = public_key.verify(SIGNATURE_DOMAIN, &content, &self.signature);
        is_valid.then_some(()).ok_or(EvidenceError::InvalidSignature(self.gateway))
    }

    /// Whether `ledger` still has a reservation that these charges settle.
    pub fn is_pending(&self, ledger: &Ledger) -> bool {
        let Some(lease) = ledger.serving.leases.get(&self.gateway) else { return false };
        self.settlements.iter().any(|charge| lease.has_unsettled_reservation(self.incarnation, charge.request_id))
    }
}

impl ServingLedger {
    /// Deletes old released reservations, except those of the absent gateways that have left last.
    pub(super) fn remove_expired_processes(&mut self, run: RunView) {
        let mut leases =
            Vec::from_iter(self.leases.iter_mut().filter(|(_, lease)| lease.list_processes().next().is_some()));
        leases.sort_by_key(|(_, lease)| Reverse(lease.list_processes().map(|process| process.release_index).max()));
        let mut absent_count = 0;
        for (&gateway, lease) in leases {
            let reservation_count: usize = lease.list_processes().map(|process| process.reservations.len()).sum();
            lease.is_absent = (lease.is_absent || !run.admission.is_active(gateway))
                && reservation_count > 0
                && !run.admission.is_removed(gateway)
                && !run.awaits_upgrade;
            absent_count += if lease.is_absent { reservation_count } else { 0 };
            if !lease.is_absent || absent_count > MAX_ABSENT_RESERVATION_COUNT {
                lease.remove_expired_processes(run.ledger_index);
            }
        }
    }

    /// Keeps the age of the released reservations, although a restart skips `index_count` ledger indices.
    pub(crate) fn skip_indices(&mut self, index_count: u64) {
        for lease in self.leases.values_mut() {
            let processes = lease.older_processes.iter_mut().chain(&mut lease.replaced_process);
            processes.for_each(|process| process.release_index += index_count);
        }
    }

    /// The voters have checked the signature.
    pub(crate) fn apply_final_charges(
        &mut self,
        run: RunView,
        metering: &mut Metering,
        charges: &FinalCharges,
    ) -> Result<(), Refusal> {
        // A former gateway could have charged the same reservations just before its departure.
        let lease = self.leases.get_mut(&charges.gateway).ok_or(Refusal::UnknownMember(charges.gateway))?;
        let processes = lease.older_processes.iter_mut().chain(&mut lease.replaced_process);
        let mut replaced = Vec::from_iter(processes.filter(|process| process.incarnation == charges.incarnation));
        let is_current = lease.incarnation == charges.incarnation;
        if !is_current && replaced.is_empty() {
            return Err(Refusal::UnknownMember(charges.gateway));
        }
        let mut payments = AttemptPayments::default();
        for settlement in &charges.settlements {
            if is_current {
                let (held, released) = (&mut lease.reservations, &mut lease.expired_reservations);
                apply_settlement(run, metering, held, released, settlement, &mut payments);
            }
            for process in &mut replaced {
                apply_settlement(
                    run,
                    metering,
                    &mut BTreeMap::new(),
                    &mut process.reservations,
                    settlement,
                    &mut payments,
                );
            }
        }
        payments.update_reservations(self.leases.values_mut().flat_map(Lease::iterate_reservations));
        metering.trim_shared_holds(self.list_reservations());
        metering.allocate_revenue();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::recovery::tests::{create_ledger, restart_ledger};

    #[test]
    fn released_reservations_keep_their_age_across_a_restart() {
        let mut ledger = create_ledger();
        let process = ReplacedProcess { incarnation: 1, release_index: ledger.index, reservations: BTreeMap::new() };
        ledger.serving.leases.insert(MemberId(0), Lease { replaced_process: Some(process), ..Lease::default() });
        let mut first = restart_ledger(&ledger, 1, false);
        let lease = first.serving.leases.get_mut(&MemberId(0)).unwrap();
        for (entry_count, is_retained) in [(RETENTION_ENTRY_COUNT, true), (RETENTION_ENTRY_COUNT + 1, false)] {
            lease.remove_expired_processes(first.index + entry_count);
            assert_eq!(lease.replaced_process.is_some(), is_retained);
        }
    }
}
