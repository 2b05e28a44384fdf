//! Keeps the reservations of a gateway's answers in step with their lengths.
//!
//! An answer ends for the lack of funds only if an extension is refused at its last funded token, and no other
//! reservation of its account can release any. Until then it waits. So that two answers never wait for each other, each
//! reports when it has used up its reservation (`journal/bugs/reserved-funds-truncate-answers.md`).

use std::collections::BTreeMap;

use super::lease::MAX_UPDATE_REQUEST_COUNT;
use super::request::{Phase, Request};
use crate::ledger::Ledger;
use crate::ledger::serving::{Lease, LeaseUpdate};
use crate::metering::Reservation;

/// Caches `Ledger::count_releasable_reservations` by account ID.
#[derive(Default)]
struct ReleasableCounts<'a>(BTreeMap<&'a str, usize>);

impl<'a> ReleasableCounts<'a> {
    /// Whether a reservation other than `own` can still release funds of its account.
    fn has_other_reservation(&mut self, ledger: &Ledger, own: &'a Reservation) -> bool {
        let count = *self.0.entry(&own.member).or_insert_with(|| ledger.count_releasable_reservations(&own.member));
        count > usize::from(!own.is_used_up)
    }
}

/// Adds the extensions and the reductions that `requests` need to `update`.
pub(super) fn add_resizings(
    ledger: &Ledger,
    lease: &Lease,
    requests: &BTreeMap<u64, Request>,
    update: &mut LeaseUpdate,
) {
    let mut counts = ReleasableCounts::default();
    for (&request_id, Request { task, phase, .. }) in requests.iter().filter(|(_, request)| request.is_reserved()) {
        let find_reservation = || lease.reservations.get(&request_id);
        let used_count = match (phase, task.find_extension()) {
            (Phase::Running(_), Some(limit)) => {
                let Some(reservation) = find_reservation() else { continue };
                if !task.is_extension_refused
                    || ledger.metering.can_extend_reservation(reservation)
                    || (task.awaits_funds() && !counts.has_other_reservation(ledger, reservation))
                {
                    update.extensions.push((request_id, limit as u64));
                    continue;
                }
                task.awaits_funds().then_some(task.funded_token_count)
            }
            (Phase::AwaitingFinish, _) => Some(task.count_generated_tokens()),
            _ => None,
        };
        let is_reducible = |it: &Reservation| !it.is_used_up && ledger.metering.has_scarce_funds(&it.member);
        let used_count = used_count.filter(|_| find_reservation().is_some_and(is_reducible));
        update.reductions.extend(used_count.map(|count| (request_id, count as u64)));
    }
    update.extensions.truncate(MAX_UPDATE_REQUEST_COUNT);
    update.reductions.truncate(MAX_UPDATE_REQUEST_COUNT);
}

/// Applies the outcome of the committed `extensions` to `requests`.
pub(super) fn resolve_extensions(
    ledger: &Ledger,
    lease: &Lease,
    requests: &mut BTreeMap<u64, Request>,
    extensions: &[(u64, u64)],
) {
    let mut counts = ReleasableCounts::default();
    for (request_id, limit) in extensions {
        if let Some((request, reservation)) = requests.get_mut(request_id).zip(lease.reservations.get(request_id)) {
            let granted_limit = reservation.get_completion_limit();
            request.task.record_extension(*limit as usize, granted_limit as usize);
            // A later command of the same entry may have freed funds, and a deposit can precede the last funded token.
            if request.task.awaits_funds()
                && !ledger.metering.can_extend_reservation(reservation)
                && !counts.has_other_reservation(ledger, reservation)
            {
                request.task.limit_to_funds();
            }
        }
    }
}
