//! Which version a new request gets. It never waits for the answers of a version that it cannot use
//! (`journal/bugs/lost-pins-block-new-requests.md`).

use std::collections::BTreeSet;

use super::cache_pins::MAX_CACHED_STEP_COUNT;
use super::{ModelVersion, Purpose, ServingLedger};
use crate::version::Position;
use crate::view::{RunView, borrow_run_view};
use crate::{Ledger, RunConfig};

/// The most versions that are pinned for one purpose and that new requests can share.
const MAX_ACTIVE_PIN_COUNT: usize = 2;
/// The same, including retired pins. It allows two losses or rollbacks within the duration of one answer.
const MAX_PIN_COUNT: usize = 3 * MAX_ACTIVE_PIN_COUNT;

/// Why a version is pinned. A replica that lacks the memory for all of them drops the last variants first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PinClass {
    Answers,
    PrefixCaches,
    /// It is lost, abandoned or diverged, and only finishes its requests.
    Retired,
    Scoring,
}

impl RunConfig {
    /// Returns how many superseded versions a replica must be able to keep for answers: all that they can pin, the
    /// served one, and its candidate unless that is always the saved one.
    pub fn count_required_serving_versions(&self) -> usize {
        MAX_PIN_COUNT + MAX_CACHED_STEP_COUNT + self.count_min_serving_versions()
    }

    /// Like [`Self::count_required_serving_versions`], without the versions that only earlier answers pin.
    pub fn count_min_serving_versions(&self) -> usize {
        1 + usize::from(self.get_max_depth() > 1)
    }
}

/// Whether a new request may get the pinned version at `position`. An abandoned or diverged one only finishes its answers.
pub(super) fn is_selectable(run: RunView, purpose: Purpose, position: Position) -> bool {
    if let Some(checkpoint) = purpose.get_checkpoint() {
        return run.checkpoints.is_served_publication(checkpoint);
    }
    [purpose, Purpose::Scoring].iter().any(|purpose| run.select_position(*purpose) == Some(position))
        || run.checkpoints.is_shareable(position)
}

impl ServingLedger {
    /// Whether no new request gets the pin, which therefore leaves its slot to the served version.
    pub(super) fn is_retired(&self, run: RunView, pin @ (purpose, position): (Purpose, Position)) -> bool {
        let is_lost = self.lost_versions.contains(&(&pin).into()) && run.select_position(purpose) != Some(position);
        is_lost || !is_selectable(run, purpose, position)
    }

    /// Returns the served version if there is room to pin it, and otherwise the newest active pin of the leases and of
    /// `other_pins`.
    pub(super) fn select_position(
        &self,
        run: RunView,
        purpose: Purpose,
        other_pins: &BTreeSet<(Purpose, Position)>,
    ) -> Option<Position> {
        let (served_position, pinned_positions) =
            (run.select_position(purpose)?, self.get_positions(purpose, other_pins));
        let is_active = |position: &Position| !self.is_retired(run, (purpose, *position));
        // The charges of a stored entry need the version that its release has pinned, which counted every pin.
        let mut counted = pinned_positions.iter().copied().filter(|position| run.awaits_upgrade || is_active(position));
        let has_room = counted.clone().count() < MAX_ACTIVE_PIN_COUNT && pinned_positions.len() < MAX_PIN_COUNT;
        if has_room || pinned_positions.contains(&served_position) {
            return Some(served_position);
        }
        counted.next_back().filter(is_active)
    }
}

impl Ledger {
    /// Returns the first class among the pins of `version`, or `None` if it has no pin.
    pub fn find_pin_class(&self, version: ModelVersion) -> Option<PinClass> {
        let classify_pin = |pin: &(Purpose, Position)| match pin.0 {
            _ if self.serving.is_retired(borrow_run_view!(self), *pin) => PinClass::Retired,
            Purpose::Generation | Purpose::Published(_) => PinClass::Answers,
            Purpose::PrefixCache(_) => PinClass::PrefixCaches,
            Purpose::Scoring => PinClass::Scoring,
        };
        self.serving.list_pins().filter(|pin| version == (*pin).into()).map(classify_pin).min()
    }
}
