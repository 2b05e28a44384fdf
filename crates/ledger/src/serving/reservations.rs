//! Predicts whether the ledger would grant reservations, so that a gateway proposes only those that can succeed.

use std::collections::BTreeSet;

use super::Purpose;
use crate::Ledger;
use crate::metering::{MeteringError, ReservationRequest};
use crate::version::Position;
use crate::view::borrow_run_view;

impl Ledger {
    /// The position that a new request of `purpose` pins if there is room.
    pub fn select_position(&self, purpose: Purpose) -> Option<Position> {
        borrow_run_view!(self).select_position(purpose)
    }

    /// Returns how many reservations of the account `member` may still release funds that its other answers lack.
    pub fn count_releasable_reservations(&self, member: &str) -> usize {
        let leases = self.serving.leases.values().filter(|_| self.metering.has_scarce_funds(member));
        leases.flat_map(|lease| lease.reservations.values()).filter(|it| it.member == member && !it.is_used_up).count()
    }

    /// Returns why `requests`, which have one API key and one model, cannot all be reserved now.
    pub fn find_reservations_error(&self, requests: &[&ReservationRequest]) -> Option<MeteringError> {
        let purpose = Purpose::for_answers(requests.first()?.checkpoint);
        let versions = self.serving.get_available_versions(borrow_run_view!(self), purpose, &BTreeSet::new());
        self.metering.check_reservations(requests, versions.as_ref()).err()
    }
}
