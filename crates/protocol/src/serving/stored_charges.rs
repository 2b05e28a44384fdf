//! Keeps a gateway's uncommitted charges on its disk, so that its next process can propose them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::request::Request;
use crate::context::Context;
use crate::feature::Feature;
use crate::io::StoredContents;
use crate::ledger::serving::{Lease, Settlement};
use crate::stored_records::{CHECKED_AT_START, RecordError};

const CHARGE_LOG_NAME: &str = "charges.log";
/// Bounds the share of the disk's syncs that serving takes.
const WRITE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ChargeRecord {
    /// The process that numbered the requests.
    incarnation: u64,
    settlements: Vec<Settlement>,
}

pub(crate) fn read_stored_charges(contents: &StoredContents) -> Result<Option<ChargeRecord>, RecordError> {
    Ok(contents.read_records::<ChargeRecord, _>(CHARGE_LOG_NAME)?.pop())
}

#[derive(Default)]
pub(super) struct StoredCharges {
    previous_record: ChargeRecord,
    stored_request_ids: BTreeSet<u64>,
    /// The storage request of the last write, and its time.
    last_write: Option<(u64, Instant)>,
}

impl StoredCharges {
    pub fn load_charges(&mut self, contents: &StoredContents) {
        self.previous_record = read_stored_charges(contents).expect(CHECKED_AT_START).unwrap_or_default();
    }

    /// Returns the charges of an earlier process that `lease` has not settled.
    pub fn list_previous_charges<'a>(&'a self, lease: &'a Lease) -> impl Iterator<Item = &'a Settlement> {
        let ChargeRecord { incarnation, settlements } = &self.previous_record;
        let settlements = if *incarnation == lease.incarnation { &settlements[..] } else { &[] };
        settlements.iter().filter(|settlement| lease.find_reservation(settlement.request_id).is_some())
    }

    /// Replaces the record if `requests` have a charge that it lacks.
    pub fn store_charges(&mut self, context: &mut Context, requests: &BTreeMap<u64, Request>) {
        let is_blocking = |(write_id, time): (u64, Instant)| {
            context.environment.finished_request_id < write_id || context.now - time < WRITE_INTERVAL
        };
        if !context.ledger.is_active(Feature::LongRunRules) || self.last_write.is_some_and(is_blocking) {
            return;
        }
        let settlements = Vec::from_iter(requests.iter().filter_map(|(id, request)| request.create_charge(*id)));
        let request_ids = BTreeSet::from_iter(settlements.iter().map(|settlement| settlement.request_id));
        if !request_ids.is_subset(&self.stored_request_ids) {
            let record = ChargeRecord { incarnation: context.incarnation, settlements };
            let write_id = context.environment.store_record(CHARGE_LOG_NAME, &record);
            (self.stored_request_ids, self.last_write) = (request_ids, Some((write_id, context.now)));
        }
    }
}
