//! Predicts whether the ledger would grant reservations, so that a gateway proposes only those that can succeed.

use std::collections::BTreeSet;

use crate::Ledger;
use crate::metering::{MeteringError, ReservationRequest};
use crate::view::borrow_run_view;

impl Ledger {
    /// Returns why `requests`, which have one API key, cannot all be reserved now.
    pub fn find_reservations_error(&self, requests: &[&ReservationRequest]) -> Option<MeteringError> {
        let versions = self.serving.get_available_versions(borrow_run_view!(self), &BTreeSet::new());
        self.metering.check_reservations(requests, versions.as_ref()).err()
    }
}
