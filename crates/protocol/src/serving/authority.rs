//! Limits how long a gateway sells answers without a confirmation of its ledger.
//!
//! Voters that a recovery has superseded still commit reservations, but lack the later revocations and charges.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::request::{Phase, Request};
use crate::context::Confirmation;

/// A confirmation permits the metered requests that are admitted up to this long after it began.
pub const AUTHORITY_DURATION: Duration = Duration::from_secs(5);
/// Less than `AUTHORITY_DURATION`, so that no request of a busy gateway waits for a renewal.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Authority {
    /// A successful confirmation began at or after this time.
    confirmation_time: Option<Instant>,
}

impl Authority {
    pub fn permits_request(&self, request: &Request) -> bool {
        self.covers_request(request, AUTHORITY_DURATION)
    }

    fn covers_request(&self, request: &Request, duration: Duration) -> bool {
        request.billing.is_none()
            || self.confirmation_time.is_some_and(|time| request.admission_time <= time + duration)
    }

    /// Records `confirmation`, and requests a newer one if that is due. A running request's reservation follows its
    /// `admission_index`, so the next confirmation covers it.
    pub fn renew_authority(&mut self, confirmation: &mut Confirmation, requests: &BTreeMap<u64, Request>) {
        let confirmed = requests.values().filter(|request| request.admission_index < confirmation.ledger_index);
        self.confirmation_time = self.confirmation_time.max(confirmed.map(|request| request.admission_time).max());
        confirmation.is_requested |= (requests.values()).any(|request| {
            matches!(request.phase, Phase::Running(_)) && !self.covers_request(request, RENEWAL_INTERVAL)
        });
    }
}
