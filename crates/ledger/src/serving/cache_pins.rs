//! Pins for prefix caches. They have limits of their own, so that they never keep a new answer from the served version.

use std::collections::BTreeSet;

use super::leases::reserve_tokens;
use super::pin_selection::is_selectable;
use super::{Lease, ModelVersion, Purpose, ServingLedger};
use crate::Ledger;
use crate::metering::{AvailableVersions, Metering, Reservation, ReservationRequest};
use crate::version::Position;
use crate::view::{RunView, borrow_run_view};

/// Each step of the default model is a copy of its weights on every replica.
pub(super) const MAX_CACHED_STEP_COUNT: usize = 2;
/// Each epoch of a model is a copy of its bases. The default interval gives 20 epochs in the lifetime of a cache.
const MAX_CACHED_EPOCH_COUNT: usize = 24;

impl ModelVersion {
    pub fn get_cache_pin(self) -> (Purpose, Position) {
        (Purpose::PrefixCache(self.checkpoint), self.position)
    }

    /// Whether the limits allow a cache pin of this version beside `pins`.
    pub fn fits_cache_pins<'a>(self, pins: impl Iterator<Item = &'a (Purpose, Position)>) -> bool {
        let (purpose, position) = self.get_cache_pin();
        let positions = BTreeSet::from_iter(pins.filter(|pin| pin.0 == purpose).map(|pin| pin.1).chain([position]));
        let steps = BTreeSet::from_iter(positions.iter().map(|position| position.step));
        positions.len() <= MAX_CACHED_EPOCH_COUNT && steps.len() <= MAX_CACHED_STEP_COUNT
    }
}

impl ServingLedger {
    /// Whether only prefix caches, and the answers that continue them, pin `version`.
    pub fn is_pinned_only_for_caches(&self, version: ModelVersion) -> bool {
        let mut pins = self.list_pins().filter(|pin| version == (*pin).into()).peekable();
        pins.peek().is_some() && pins.all(|pin| *pin == version.get_cache_pin())
    }

    /// Grants those of `pins` that fit. `previous_pins` must hold their versions, so that the replicas still do.
    pub(super) fn add_cache_pins(
        &self,
        lease: &mut Lease,
        previous_pins: &BTreeSet<(Purpose, Position)>,
        pins: &[(Purpose, Position)],
    ) {
        for version in pins.iter().map(ModelVersion::from) {
            if previous_pins.iter().any(|pin| version == pin.into())
                && version.fits_cache_pins(self.list_pins().chain(&lease.pins))
            {
                lease.pins.insert(version.get_cache_pin());
            }
        }
    }
}

/// Reserves `request` at the version of its prefix cache, unless that has lost its pin or the request is a retry that
/// belongs to another step.
pub(super) fn reserve_cached_version(
    run: RunView,
    metering: &mut Metering,
    lease: &Lease,
    request: &ReservationRequest,
) -> Option<Reservation> {
    let pin @ (purpose, position) = (Purpose::PrefixCache(request.checkpoint), request.cached_position?);
    let is_usable = lease.pins.contains(&pin)
        && is_selectable(run, purpose, position)
        && metering.get_charged_step(request).is_none_or(|step| step == position.step);
    let versions = AvailableVersions { newest: position, pinned: BTreeSet::new(), allows_step_change: false };
    is_usable.then(|| reserve_tokens(run, metering, request, Some(&versions)).ok())?
}

impl Ledger {
    /// Whether a prefix cache of `version` may start an answer. A run that does not train answers only from its served step.
    pub fn accepts_prefix_cache(&self, version: ModelVersion) -> bool {
        let pin @ (_, position) = version.get_cache_pin();
        let newest = self.select_position(Purpose::for_answers(version.checkpoint));
        !self.serving.is_retired(borrow_run_view!(self), pin)
            && newest.is_some_and(|newest| self.is_training() || newest.step == position.step)
    }
}
