//! Keeps a gateway's lease in the ledger in step with its requests.
//!
//! One update is in flight at a time and carries everything that accumulated meanwhile: pins, reservations and
//! settlements. A request takes its version from an update that was created after it arrived, so it never gets a
//! version older than one that was already saved, unless both serving versions are in use. For the same reason an
//! update is a read barrier: a request is refused for its balance or quota only by a ledger that is newer than it.
//!
//! The choices of one request form a group, which is reserved in one update. If the ledger grants only some, the next
//! update releases them, so that no request holds funds while it waits for more.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use super::funding::{add_resizings, resolve_extensions};
use super::gateway::AnswerRank;
use super::prefix_caches::{PrefixCache, PrefixCaches};
use super::request::{Phase, Request};
use super::send_response;
use super::stored_charges::StoredCharges;
use super::unpaid_work::UnpaidWorkReporter;
use crate::context::Context;
use crate::encoding::encode_versioned;
use crate::inference::{ServingError, ServingResponse};
use crate::ledger::serving::{Lease, LeaseCommand, LeaseUpdate, ModelVersion, Purpose, Settlement, Validation};
use crate::ledger::{Command, Ledger, MemberId};
use crate::metering::MeteringError;
use crate::size_limits::MAX_QUEUED_BYTES_PER_ENTRY;

pub(super) const PROPOSAL_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after the ledger had no room for a pin.
const ACQUISITION_RETRY_INTERVAL: Duration = Duration::from_millis(250);
pub(super) const RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
/// Another gateway expires a lease that has not changed for this long, while the ledger has committed entries.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(40);
/// The same for a gateway that the ledger lists as unavailable, whose reservations delay its clients' retries.
const UNAVAILABLE_EXPIRY_TIMEOUT: Duration = Duration::from_secs(15);
/// The least time before an update that is only a barrier, which bounds the entries that refused requests cause.
const BARRIER_INTERVAL: Duration = Duration::from_millis(250);
/// Bounds the size of one ledger entry. An update's last group may exceed it.
pub(super) const MAX_UPDATE_REQUEST_COUNT: usize = 512;
/// A settlement grows with the stage count, and the coordinator drops an update that exceeds `MAX_QUEUED_BYTES_PER_ENTRY`.
/// The reservations of an update take less than half of that.
const MAX_UPDATE_SETTLEMENT_BYTES: usize = MAX_QUEUED_BYTES_PER_ENTRY / 4;

#[derive(Default)]
pub(super) struct LeaseHolder {
    /// A measurement that the ledger has not recorded yet.
    pub validation: Option<Validation>,
    /// The losses that the ledger has not recorded yet.
    pub lost_versions: BTreeSet<ModelVersion>,
    /// The `Synchronize` requests that await an update.
    pub barrier_requests: BTreeSet<u64>,
    pub stored_charges: StoredCharges,
    pub unpaid_work: UnpaidWorkReporter,
    /// Whether new answers await a check of the saved version.
    pub defers_answers: bool,
    pending: Option<PendingUpdate>,
    update_time: Option<Instant>,
    acquisition_retry_time: Option<Instant>,
    /// For each non-empty lease of another gateway, its `next_number` and the age of that.
    observed_leases: BTreeMap<MemberId, (u64, Duration)>,
    /// The ledger's index, and when it was first seen.
    last_commit: Option<(u64, Instant)>,
}

#[derive(Default)]
struct PendingUpdate {
    number: u64,
    update: LeaseUpdate,
    acquiring_groups: Vec<Vec<u64>>,
    barrier_requests: BTreeSet<u64>,
    has_omitted_settlements: bool,
    proposal_time: Option<Instant>,
}

/// Returns why a group of requests is not reserved. The group waits if the error is transient, and otherwise fails.
pub(super) fn find_refusal<'a>(ledger: &Ledger, group: impl Iterator<Item = &'a Request>) -> Option<MeteringError> {
    ledger
        .find_reservations_error(&Vec::from_iter(group.filter_map(|request| Some(&request.billing.as_ref()?.request))))
}

/// Moves each request of `group` to the checkpoint that its name now selects, and returns whether any has moved.
fn follow_models(
    ledger: &Ledger,
    group: &[u64],
    requests: &mut BTreeMap<u64, Request>,
    caches: &mut PrefixCaches,
) -> Result<bool, ServingError> {
    let mut has_moved = false;
    for request_id in group {
        if let Some(Request { task, billing, prefix_hit, .. }) = requests.get_mut(request_id)
            && task.follow_model(ledger)?
        {
            caches
                .closed_streams
                .extend(prefix_hit.take().iter().flat_map(|hit| hit.cache.attempt.list_lane_streams()));
            if let Some(billing) = billing {
                (billing.request.checkpoint, billing.request.cached_position) = (task.checkpoint, None);
            }
            has_moved = true;
        }
    }
    Ok(has_moved)
}

/// Refuses a request that asks for more top log-probabilities than its account is granted.
fn find_grant_error(ledger: &Ledger, request: &Request) -> Option<ServingError> {
    let limit = ledger.metering.find_account(&request.billing.as_ref()?.request.key_hash)?.max_top_count;
    let top_count = request.task.get_top_count();
    (top_count > limit).then_some(ServingError::TopCountLimit { top_count, limit })
}

/// Returns the length of the prefix of `settlements` that one update holds. The first always fits.
pub(super) fn count_fitting_settlements(settlements: &[Settlement]) -> usize {
    let mut byte_count = 0;
    let has_room = |settlement: &&Settlement| {
        let has_room = byte_count < MAX_UPDATE_SETTLEMENT_BYTES;
        byte_count += encode_versioned(*settlement).len();
        has_room
    };
    settlements.iter().take(MAX_UPDATE_REQUEST_COUNT).take_while(has_room).count()
}

pub(super) fn fits_one_update(settlements: &[Settlement]) -> bool {
    count_fitting_settlements(settlements) == settlements.len()
}

impl LeaseHolder {
    /// Whether the ledger commits at least the renewals of this gateway's lease.
    pub fn has_recent_commit(&self, now: Instant) -> bool {
        self.last_commit.is_some_and(|(_, time)| now - time < 2 * RENEWAL_INTERVAL)
    }

    /// Drops an update whose predecessors the ledger has lost, and which it would therefore refuse forever.
    pub fn discard_history(&mut self, context: &Context) {
        let next_number = context.ledger.serving.leases.get(&context.member_id).map_or(0, |lease| lease.next_number);
        self.pending.take_if(|pending| pending.number > next_number);
        (self.validation, self.lost_versions) = Default::default();
    }

    /// Applies the outcome of the pending update to `requests`, and returns the requests that end, with their response.
    pub fn resolve_update(
        &mut self,
        context: &mut Context,
        requests: &mut BTreeMap<u64, Request>,
        caches: &mut PrefixCaches,
    ) -> Vec<(u64, ServingResponse)> {
        let mut endings = Vec::new();
        self.unpaid_work.follow_ledger(context);
        let Some(lease) = context.ledger.serving.leases.get(&context.member_id) else { return endings };
        let resolved = self.pending.take_if(|pending| lease.next_number > pending.number);
        let is_applied = |pending: &PendingUpdate| lease.applied_number == Some(pending.number);
        if let Some(pending) =
            resolved.filter(|pending| is_applied(pending) && !pending.update.settles_previous_process)
        {
            self.validation.take_if(|validation| Some(&*validation) == pending.update.validation.as_ref());
            self.lost_versions.retain(|version| !pending.update.lost_versions.contains(version));
            pending.update.unpaid_work.iter().for_each(|report| self.unpaid_work.record_commit(report));
            let settlements = pending.update.settlements.iter().filter(|entry| entry.completion_tokens.is_some());
            endings.extend(settlements.map(|settlement| (settlement.request_id, ServingResponse::Settled)));
            for request_id in pending.barrier_requests.into_iter().filter(|id| self.barrier_requests.remove(id)) {
                send_response(context, request_id, ServingResponse::Settled);
            }
            if pending.has_omitted_settlements {
                self.barrier_requests.iter().for_each(|id| send_response(context, *id, ServingResponse::Progress));
            }
            for pin in pending.update.cache_pins.iter().filter(|pin| !lease.pins.contains(pin)) {
                caches.remove_caches(|cache| cache.version == pin.into());
            }
            resolve_extensions(context.ledger, lease, requests, &pending.update.extensions);
            let mut granted_requests = Vec::new();
            for mut group in pending.acquiring_groups {
                group.retain(|request_id| requests.contains_key(request_id));
                let error = match follow_models(context.ledger, &group, requests, caches) {
                    // A later update reserves the group again.
                    Ok(true) => continue,
                    Ok(false) => group.iter().find_map(|id| find_grant_error(context.ledger, &requests[id])),
                    Err(error) => Some(error),
                };
                if let Some(error) = error {
                    endings.extend(group.iter().map(|id| (*id, ServingResponse::Failed(error.clone()))));
                    continue;
                }
                if group.iter().all(|id| requests[id].billing.is_none() || lease.reservations.contains_key(id)) {
                    granted_requests.extend(group);
                    continue;
                }
                // If the reservations can still succeed, a later update repeats them.
                match find_refusal(context.ledger, group.iter().map(|request_id| &requests[request_id])) {
                    Some(error) if !error.is_transient() => {
                        endings.extend(group.iter().map(|id| (*id, ServingResponse::Failed(error.clone().into()))));
                    }
                    None if !lease.granted_pins.contains_key(&requests[&group[0]].task.get_purpose()) => {
                        self.acquisition_retry_time = Some(context.now + ACQUISITION_RETRY_INTERVAL);
                    }
                    _ => {}
                }
            }
            for request_id in granted_requests {
                let Some(request) = requests.get_mut(&request_id) else { continue };
                let reservation = lease.reservations.get(&request_id);
                request.billing.iter_mut().for_each(|billing| billing.is_reserved = true);
                let granted_position = lease.granted_pins.get(&request.task.get_purpose()).copied();
                match reservation.and_then(|reservation| reservation.position).or(granted_position) {
                    Some(position) => {
                        request.phase = Phase::Running(position);
                        let cache = request.prefix_hit.as_ref().map(|hit| &hit.cache);
                        let is_pinned = |it: &&PrefixCache| {
                            it.version.position == position && lease.pins.contains(&it.version.get_cache_pin())
                        };
                        // A retry shares the pin of an attempt that continues another gateway's prefix cache.
                        let shares_cache_pin = !lease.pins.contains(&(request.task.get_purpose(), position))
                            && lease.pins.contains(&(Purpose::PrefixCache(request.task.checkpoint), position));
                        request.cache_pin_time = (cache.filter(is_pinned).map(|cache| cache.pin_time))
                            .or(shares_cache_pin.then_some(request.admission_time));
                    }
                    None => self.acquisition_retry_time = Some(context.now + ACQUISITION_RETRY_INTERVAL),
                }
            }
        }
        // `endings` is applied in order, so a request that was settled above is not reported as expired.
        let expired_requests = requests.iter().filter(|(request_id, request)| {
            let has_lost_reservation = match request.phase {
                _ if !request.is_reserved() => false,
                Phase::AwaitingFinish | Phase::Settling(_) => lease.find_reservation(**request_id).is_none(),
                _ => !lease.reservations.contains_key(request_id),
            };
            has_lost_reservation || request.get_pin().is_some_and(|pin| !lease.pins.contains(&pin))
        });
        for (&request_id, request) in expired_requests {
            let mut response = ServingResponse::Failed(ServingError::LeaseExpired);
            match request.create_charge(request_id) {
                Some(charge) if lease.has_replaced_reservation(context.incarnation, request_id) => {
                    self.stored_charges.retain_replaced_charge(context.incarnation, charge)
                }
                // A peer has proposed its copy of the charge.
                Some(_) => response = ServingResponse::Settled,
                None => {}
            }
            endings.push((request_id, response));
        }
        endings
    }

    /// Proposes an update if there is something to change or to renew, and repeats an unanswered proposal.
    pub fn propose_update(&mut self, context: &mut Context, requests: &BTreeMap<u64, Request>, caches: &PrefixCaches) {
        if self.pending.is_none() && context.is_registered() {
            let empty_lease = Lease::default();
            let lease = context.ledger.serving.leases.get(&context.member_id).unwrap_or(&empty_lease);
            self.pending = self.create_update(context, lease, requests, caches);
        }
        let is_due = |pending: &&mut PendingUpdate| {
            pending.proposal_time.is_none_or(|time| context.now - time >= PROPOSAL_RETRY_INTERVAL)
        };
        if let Some(pending) = self.pending.as_mut().filter(is_due) {
            (pending.proposal_time, self.update_time) = (Some(context.now), Some(context.now));
            let (gateway, number, update) = (context.member_id, pending.number, Some(pending.update.clone()));
            context.propose(Command::Lease(LeaseCommand { gateway, number, update }));
        }
    }

    fn create_update(
        &self,
        context: &Context,
        lease: &Lease,
        requests: &BTreeMap<u64, Request>,
        caches: &PrefixCaches,
    ) -> Option<PendingUpdate> {
        let idle_update = LeaseUpdate {
            incarnation: context.incarnation,
            starved_index: lease.starved_index,
            ..LeaseUpdate::default()
        };
        let number = lease.next_number;
        let mut settlements = Vec::from_iter(self.stored_charges.list_previous_charges(lease).cloned());
        settlements.truncate(count_fitting_settlements(&settlements));
        if !settlements.is_empty() {
            let update = LeaseUpdate { settlements, settles_previous_process: true, ..idle_update };
            return Some(PendingUpdate { number, update, ..PendingUpdate::default() });
        }
        let (validation, lost_versions) = (self.validation.clone(), self.lost_versions.clone());
        let unpaid_work = self.unpaid_work.create_report(context);
        let starved_index = AnswerRank::find_own_starved(context, requests).map(|rank| rank.0);
        let mut update = LeaseUpdate { validation, lost_versions, unpaid_work, starved_index, ..idle_update.clone() };
        let (mut waiting_groups, mut used_pins) = (BTreeMap::<u64, Vec<u64>>::new(), BTreeSet::new());
        // A new charge would overwrite the stored ones.
        let has_replaced_charges = context.ledger.admission.is_active(context.member_id)
            && self.stored_charges.list_replaced_charges(lease).next().is_some();
        let can_acquire = !has_replaced_charges
            && context.ledger.saved.is_some()
            && self.acquisition_retry_time.is_none_or(|time| context.now >= time);
        let mut cache_pins = BTreeSet::from_iter(caches.list_versions().map(ModelVersion::get_cache_pin));
        for (request_id, request) in requests.iter() {
            let hit_pin = request.prefix_hit.as_ref().map(|hit| hit.cache.version.get_cache_pin());
            // A hit asks for its pin only with its reservation, so that a denied pin causes no further updates.
            used_pins.extend(hit_pin);
            match request.phase {
                Phase::AwaitingPin if self.defers_answers && request.task.get_purpose() == Purpose::Generation => {}
                Phase::AwaitingPin if can_acquire => {
                    waiting_groups.entry(request.group_id).or_default().push(*request_id)
                }
                Phase::Running(_) => used_pins.extend(request.get_pin()),
                _ => {}
            }
        }
        add_resizings(context.ledger, lease, requests, &mut update);
        let create_settlement =
            |&request_id: &u64| match requests.get(&request_id).filter(|request| request.is_reserved()) {
                None => Some(Settlement { request_id, ..Settlement::default() }),
                Some(request) => request.create_charge(request_id),
            };
        let request_ids = lease.reservations.keys().chain(lease.expired_reservations.keys());
        update.settlements = request_ids.filter_map(create_settlement).collect();
        // The oldest go first, so that later requests can delay neither a release nor a barrier.
        update.settlements.sort_by_key(|settlement| settlement.request_id);
        // A barrier waits for the settlements of the requests that precede it.
        let omitted_settlements = update.settlements.split_off(count_fitting_settlements(&update.settlements));
        let first_omitted_id = omitted_settlements.iter().map(|settlement| settlement.request_id).min();
        // A backlog of settlements shrinks only if an update reserves less than it settles.
        let max_request_count =
            if omitted_settlements.is_empty() { MAX_UPDATE_REQUEST_COUNT } else { update.settlements.len() * 3 / 4 };
        let (mut acquiring_groups, mut acquiring_count) = (Vec::new(), 0);
        for group in waiting_groups.into_values() {
            if acquiring_count >= max_request_count {
                break;
            }
            // This update releases the reservations of a partial grant or of a previous version.
            if group.iter().any(|request_id| lease.find_reservation(*request_id).is_some()) {
                continue;
            }
            match find_refusal(context.ledger, group.iter().map(|request_id| &requests[request_id])) {
                // The group only needs the barrier.
                Some(error) if !error.is_transient() => {}
                Some(_) => continue,
                None => {
                    for (request_id, request) in group.iter().map(|request_id| (*request_id, &requests[request_id])) {
                        update.acquired_purposes.insert(request.task.get_purpose());
                        cache_pins.extend(request.prefix_hit.as_ref().map(|hit| hit.cache.version.get_cache_pin()));
                        update
                            .reservations
                            .extend(request.billing.iter().map(|billing| (request_id, billing.request.clone())));
                    }
                }
            }
            acquiring_count += group.len();
            acquiring_groups.push(group);
        }
        update.cache_pins = cache_pins.difference(&lease.pins).copied().collect();
        used_pins.extend(cache_pins);
        update.released_pins = lease.pins.difference(&used_pins).copied().collect();
        let has_elapsed = |interval| self.update_time.is_none_or(|time| context.now - time >= interval);
        // Only commits age the other leases, and an idle ledger has none.
        let needs_commit = !self.observed_leases.is_empty()
            && self.last_commit.is_some_and(|(_, time)| context.now - time >= RENEWAL_INTERVAL);
        let needs_renewal = (needs_commit || !lease.is_empty()) && has_elapsed(RENEWAL_INTERVAL);
        let needs_barrier =
            !(acquiring_groups.is_empty() && self.barrier_requests.is_empty()) && has_elapsed(BARRIER_INTERVAL);
        (needs_renewal || needs_barrier || update != idle_update).then(|| PendingUpdate {
            number,
            update,
            acquiring_groups,
            barrier_requests: self.barrier_requests.range(..first_omitted_id.unwrap_or(u64::MAX)).copied().collect(),
            has_omitted_settlements: first_omitted_id.is_some(),
            proposal_time: None,
        })
    }

    /// Proposes to free the pins and reservations of gateways that have stopped renewing them. No gateway can renew while
    /// nothing commits, so the time between two commits counts as at most `RENEWAL_INTERVAL`.
    pub fn expire_leases(&mut self, context: &mut Context) {
        let (ledger, own_id) = (context.ledger, context.member_id);
        if self.last_commit.is_some_and(|(index, _)| index == ledger.index) {
            return;
        }
        let previous_commit = self.last_commit.replace((ledger.index, context.now));
        let elapsed = previous_commit.map_or(Duration::ZERO, |(_, time)| RENEWAL_INTERVAL.min(context.now - time));
        let previous_leases = std::mem::take(&mut self.observed_leases);
        for (&gateway, lease) in ledger.serving.leases.iter().filter(|(id, lease)| **id != own_id && !lease.is_empty())
        {
            let number = lease.next_number;
            let observation = previous_leases.get(&gateway).filter(|(observed_number, _)| *observed_number == number);
            let mut age = observation.map_or(Duration::ZERO, |(_, age)| *age + elapsed);
            if age >= if ledger.is_available(gateway) { EXPIRY_TIMEOUT } else { UNAVAILABLE_EXPIRY_TIMEOUT } {
                age -= RENEWAL_INTERVAL;
                context.propose(Command::Lease(LeaseCommand { gateway, number, update: None }));
            }
            self.observed_leases.insert(gateway, (number, age));
        }
    }
}
