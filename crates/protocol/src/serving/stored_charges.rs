//! Keeps a gateway's uncommitted charges on its disk, so that its next process can propose them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::lease::{PROPOSAL_RETRY_INTERVAL, count_fitting_settlements};
use super::request::{Request, list_charged_requests};
use crate::context::{Context, Environment};
use crate::encoding::encode_versioned;
use crate::inference::ChargeTemplate;
use crate::io::StoredContents;
use crate::ledger::serving::{FinalCharges, Lease, Settlement};
use crate::ledger::{Command, Ledger, MemberId};
use crate::stored_records::{CHECKED_AT_START, RecordError};

const CHARGE_LOG_NAME: &str = "charges.log";
/// Repairs a corrupt record of a gateway that has reached no peer.
const COPY_LOG_NAME: &str = "charges-copy.log";
/// Most charges commit within this time, and therefore cost no write of `COPY_LOG_NAME`.
const COPY_DELAY: Duration = Duration::from_millis(250);

impl ChargeTemplate {
    /// Returns a record for [`StoredContents::add_charge_records`]. `has_stopped` is that of [`Settlement`].
    pub fn encode_record(self, delivered_tokens: u64, has_stopped: bool) -> Vec<u8> {
        let Self { incarnation, request_id, route, cached_tokens, max_token_count } = self;
        let has_stopped = has_stopped && delivered_tokens < max_token_count;
        let settlement =
            Settlement { request_id, completion_tokens: Some(delivered_tokens), route, has_stopped, cached_tokens };
        encode_versioned(&ChargeRecord { incarnation, settlements: vec![settlement] })
    }
}

impl StoredContents {
    /// Adds results of [`ChargeTemplate::encode_record`]. Those whose reservations are settled have no effect.
    pub fn add_charge_records(&mut self, records: Vec<Bytes>) {
        if !records.is_empty() {
            self.logs.entry(CHARGE_LOG_NAME.to_owned()).or_default().extend(records);
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ChargeRecord {
    /// The process that numbered the requests.
    incarnation: u64,
    settlements: Vec<Settlement>,
}

/// Returns the intact records of both logs.
pub(crate) fn read_stored_charges(contents: &StoredContents) -> Result<Vec<ChargeRecord>, RecordError> {
    let mut records = contents.read_records(CHARGE_LOG_NAME)?;
    records.extend(contents.read_records(COPY_LOG_NAME)?);
    Ok(records)
}

/// Signs `charges`, which are grouped by incarnation, in parts that each fit a ledger entry.
pub(super) fn sign_charges<'a>(
    ledger: &Ledger,
    environment: &Environment,
    gateway: MemberId,
    charges: impl Iterator<Item = (u64, &'a Settlement)>,
) -> Vec<FinalCharges> {
    let mut parts = Vec::new();
    for group in Vec::from_iter(charges).chunk_by(|first, second| first.0 == second.0) {
        let mut settlements = Vec::from_iter(group.iter().map(|(_, settlement)| (*settlement).clone()));
        while !settlements.is_empty() {
            let part = settlements.drain(..count_fitting_settlements(&settlements)).collect();
            parts.push(FinalCharges::new(ledger, gateway, group[0].0, part, &environment.signer));
        }
    }
    parts
}

#[derive(Default)]
pub(super) struct StoredCharges {
    /// The charges that have no `Request`, by incarnation and request ID.
    previous_charges: BTreeMap<(u64, u64), Settlement>,
    /// When each charge of the last record was first written, by request ID.
    write_times: BTreeMap<u64, Instant>,
    copied_request_ids: BTreeSet<u64>,
    proposal_time: Option<Instant>,
}

impl StoredCharges {
    pub fn load_charges(&mut self, contents: &StoredContents) {
        for ChargeRecord { incarnation, settlements } in read_stored_charges(contents).expect(CHECKED_AT_START) {
            let entries = settlements.into_iter().map(|settlement| ((incarnation, settlement.request_id), settlement));
            self.previous_charges.extend(entries);
        }
    }

    /// Returns the charges of an earlier process that `lease` has not settled.
    pub fn list_previous_charges<'a>(&'a self, lease: &'a Lease) -> impl Iterator<Item = &'a Settlement> {
        let entries = self.previous_charges.range((lease.incarnation, 0)..=(lease.incarnation, u64::MAX));
        let settlements = entries.map(|(_, settlement)| settlement);
        settlements.filter(|settlement| lease.find_reservation(settlement.request_id).is_some())
    }

    /// Returns `previous_charges` with their incarnations.
    pub fn list_charges(&self) -> impl Iterator<Item = (u64, &Settlement)> {
        self.previous_charges.iter().map(|((incarnation, _), settlement)| (*incarnation, settlement))
    }

    /// Returns the unsettled charges that no lease update can settle, because of an eviction or a newer process.
    pub fn list_replaced_charges<'a>(&'a self, lease: &'a Lease) -> impl Iterator<Item = (u64, &'a Settlement)> {
        self.list_charges()
            .filter(|(incarnation, charge)| lease.has_replaced_reservation(*incarnation, charge.request_id))
    }

    /// Keeps the charge of a request that ends because an eviction has prevented its settlement.
    pub fn retain_replaced_charge(&mut self, incarnation: u64, charge: Settlement) {
        self.previous_charges.insert((incarnation, charge.request_id), charge);
    }

    /// Removes the settled `previous_charges`, and proposes those of `list_replaced_charges`.
    pub fn propose_replaced_charges(&mut self, context: &mut Context) {
        let Context { ledger, member_id, now, .. } = *context;
        let Some(lease) = ledger.serving.leases.get(&member_id).filter(|_| context.is_registered()) else { return };
        self.previous_charges.retain(|&(incarnation, id), _| lease.has_unsettled_reservation(incarnation, id));
        let is_due = self.proposal_time.is_none_or(|time| now - time >= PROPOSAL_RETRY_INTERVAL);
        if is_due && ledger.admission.is_active(member_id) {
            let parts = sign_charges(ledger, context.environment, member_id, self.list_replaced_charges(lease));
            if let Some(part) = parts.into_iter().next() {
                self.proposal_time = Some(now);
                context.propose(Command::SettleFinalCharges(part));
            }
        }
    }

    /// Whether `requests` have a charge that is not yet known to be on disk.
    pub fn has_unstored_charges(&self, environment: &Environment, requests: &BTreeMap<u64, Request>) -> bool {
        let is_write_pending = environment.is_record_pending(CHARGE_LOG_NAME);
        list_charged_requests(requests)
            .any(|(request_id, _)| is_write_pending || !self.write_times.contains_key(request_id))
    }

    /// Replaces the record if `requests` have a charge that it lacks, and the copy if that lacks one after `COPY_DELAY`.
    /// The charges that arise during a write share the next one.
    pub fn store_charges(&mut self, context: &mut Context, requests: &BTreeMap<u64, Request>) {
        if [CHARGE_LOG_NAME, COPY_LOG_NAME].iter().any(|name| context.environment.is_record_queued(name)) {
            return;
        }
        let request_ids = BTreeSet::from_iter(list_charged_requests(requests).map(|(request_id, _)| *request_id));
        let has_new_charge = request_ids.iter().any(|request_id| !self.write_times.contains_key(request_id));
        let has_delayed_charge = (request_ids.difference(&self.copied_request_ids))
            .any(|request_id| self.write_times.get(request_id).is_some_and(|time| context.now - *time >= COPY_DELAY));
        if !has_new_charge && !has_delayed_charge {
            return;
        }
        let settlements = request_ids.iter().filter_map(|id| requests[id].create_charge(*id)).collect();
        let record = ChargeRecord { incarnation: context.incarnation, settlements };
        if has_new_charge {
            let get_write_time = |id: &u64| (*id, self.write_times.get(id).copied().unwrap_or(context.now));
            self.write_times = request_ids.iter().map(get_write_time).collect();
            context.environment.store_record(CHARGE_LOG_NAME, &record);
        }
        if has_delayed_charge {
            self.copied_request_ids = request_ids;
            context.environment.store_record(COPY_LOG_NAME, &record);
        }
    }
}
