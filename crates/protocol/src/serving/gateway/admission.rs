//! The division of a gateway's capacity among its clients, and the queue of the requests that wait for it.

use std::collections::{BTreeMap, VecDeque};

use super::Gateway;
use crate::config::RunConfig;
use crate::context::Context;
use crate::inference::{GenerationRequest, Payer, ServingError};
use crate::ledger::Ledger;
use crate::ledger::serving::get_cache_bytes;
use crate::metering::KeyHash;
use crate::serving::CHECK_REQUEST_ID;
use crate::serving::lease::find_refusal;
use crate::serving::request::{Phase, Request};

/// A member may hold this multiple of the capacity that remains free: three quarters of the gateway when it is alone.
pub(super) const MEMBER_SHARE_FACTOR: usize = 3;

/// While the pipeline advances, a request waits in the queue for up to this multiple of `serving.progress_timeout`.
pub(super) const QUEUE_TIMEOUT_FACTOR: u32 = 3;

/// The part of the gateway's capacity that an answer holds.
#[derive(Clone, Copy)]
pub(in crate::serving) struct Slot {
    /// Requests of one client share its part of the gateway's capacity.
    pub client_id: u64,
    /// In bytes of cache.
    pub weight: usize,
    /// Whether the answer has given up its caches, or only awaits the ledger that confirms its refusal. Its weight then
    /// counts toward its client's share, but leaves the capacity to the others.
    pub is_vacant: bool,
}

impl Slot {
    pub(super) fn new(config: &RunConfig, client_id: u64, token_count: usize) -> Self {
        let min_weight = config.serving.cache_bytes / config.serving.max_request_count;
        let (byte_count, capacity) = (get_cache_bytes(&config.model, token_count), config.serving.cache_bytes);
        // A scored sequence that exceeds the capacity takes half of `RunConfig::get_node_cache_bytes`.
        let weight = if byte_count > capacity { capacity / 2 } else { byte_count };
        Self { client_id, weight: weight.max(min_weight), is_vacant: false }
    }
}

/// Returns the client ID that all API keys of one account share.
pub(super) fn find_client_id(context: &Context, key_hash: &KeyHash) -> Result<u64, ServingError> {
    let member_hash = blake3::hash(context.ledger.metering.get_member(key_hash)?.as_bytes());
    Ok(member_hash.as_bytes()[..8].iter().fold(0, |id, byte| id << 8 | u64::from(*byte)))
}

/// Identifies the choices of one request as an earlier release does, if the ledger knows them so.
pub(super) fn select_payer_identities(ledger: &Ledger, requests: &mut [GenerationRequest]) {
    let has_attempt = |Payer { key_hash, idempotency, later_choice, .. }: Payer| {
        let mut candidates = idempotency.into_iter().chain(later_choice.map(|choice| choice.first_choice));
        candidates.any(|idempotency| ledger.metering.has_attempt(&key_hash, idempotency))
    };
    let mut released_payers =
        requests.iter().filter_map(|request| request.payer).map(Payer::with_released_fingerprints);
    if released_payers.any(has_attempt) {
        requests.iter_mut().for_each(|request| request.payer = request.payer.map(Payer::with_released_fingerprints));
    }
}

/// The weight and the number of some slots.
#[derive(Clone, Copy, Default)]
struct SlotSum {
    weight: usize,
    count: usize,
}

#[derive(Clone, Default)]
struct SlotUsage {
    total: SlotSum,
    by_client: BTreeMap<u64, SlotSum>,
}

impl SlotUsage {
    fn add_slots(&mut self, slots: impl Iterator<Item = Slot>) {
        for slot in slots {
            let total = Some(&mut self.total).filter(|_| !slot.is_vacant);
            for sum in total.into_iter().chain([self.by_client.entry(slot.client_id).or_default()]) {
                (sum.weight, sum.count) = (sum.weight + slot.weight, sum.count + 1);
            }
        }
    }

    fn get_client_sum(&self, client_id: u64) -> SlotSum {
        self.by_client.get(&client_id).copied().unwrap_or_default()
    }

    /// Checks that `new_slots`, which have one client, fit beside the used ones.
    fn check_slots(&self, capacity: usize, new_slots: &[Slot]) -> Result<(), ServingError> {
        let Some(last_slot) = new_slots.last() else { return Ok(()) };
        let (new_weight, own) =
            (new_slots.iter().map(|slot| slot.weight).sum::<usize>(), self.get_client_sum(last_slot.client_id));
        let free_capacity = capacity.checked_sub(self.total.weight + new_weight);
        let free_capacity = free_capacity.ok_or(ServingError::Overloaded { request_count: self.total.count })?;
        if own.weight + new_weight - last_slot.weight > MEMBER_SHARE_FACTOR.saturating_mul(free_capacity) {
            return Err(ServingError::MemberLimit { request_count: own.count });
        }
        Ok(())
    }
}

impl Gateway {
    fn get_slot_usage(&self) -> SlotUsage {
        self.get_slot_usage_from(0)
    }

    /// Returns the slots of the requests from `first_id` on, which are the younger ones.
    fn get_slot_usage_from(&self, first_id: u64) -> SlotUsage {
        let (mut usage, requests) = (SlotUsage::default(), self.requests.range(first_id..).map(|(_, request)| request));
        usage.add_slots(requests.filter(|request| request.phase != Phase::Queued).map(|request| request.slot));
        usage
    }

    /// Whether the scoring request `request_id` starts even at a full gateway, where the queue would take every free
    /// slot. That holds for the check of a version, and for one validation or probe.
    pub(super) fn has_reserved_slot(&self, request_id: u64) -> bool {
        let is_other_scoring = |(id, request): (&u64, &Request)| *id != CHECK_REQUEST_ID && !request.task.is_answer();
        request_id == CHECK_REQUEST_ID || !self.requests.iter().any(is_other_scoring)
    }

    /// Moves the requests that awaited their refusal to the queue, once the ledger no longer refuses them.
    pub(super) fn queue_funded_requests(&mut self, context: &Context) {
        let is_unfunded = |request: &&mut Request| request.phase == Phase::AwaitingPin && request.slot.is_vacant;
        let mut requests = Vec::from_iter(self.requests.values_mut().filter(is_unfunded));
        for group in requests.chunk_by_mut(|first, second| first.group_id == second.group_id) {
            if find_refusal(context.ledger, group.iter().map(|request| &**request)).is_none_or(|it| it.is_transient()) {
                group.iter_mut().for_each(|request| (request.phase, request.slot.is_vacant) = (Phase::Queued, false));
                self.has_queue_changed = true;
            }
        }
    }

    fn list_queued_requests(&self) -> impl Iterator<Item = (&u64, &Request)> {
        self.requests.iter().filter(|(_, request)| request.phase == Phase::Queued)
    }

    /// Checks that all of `new_slots`, which have one client, fit. The error is permanent if they never can.
    pub(super) fn check_capacity(&self, config: &RunConfig, new_slots: &[Slot]) -> Result<(), ServingError> {
        let capacity = config.serving.cache_bytes;
        if SlotUsage::default().check_slots(capacity, new_slots).is_err() {
            return Err(ServingError::InvalidRequest(format!(
                "the request's {} choices exceed one account's share of serving.cache_bytes={capacity} or \
                 serving.max_request_count={}; send fewer prompts, or lower n",
                new_slots.len(),
                config.serving.max_request_count
            )));
        }
        self.get_slot_usage().check_slots(capacity, new_slots)
    }

    /// Returns the first phase of metered requests with `new_slots`. They queue if they do not fit, or if others wait.
    /// The accounts share the queue as they share the slots.
    pub(super) fn choose_first_phase(&self, config: &RunConfig, new_slots: &[Slot]) -> Result<Phase, ServingError> {
        let result = self.check_capacity(config, new_slots);
        let (mut queue, limit) = (SlotUsage::default(), config.serving.max_queued_requests);
        queue.add_slots(self.list_queued_requests().map(|(_, request)| Slot { weight: 1, ..request.slot }));
        if limit == 0
            || matches!(result, Err(ServingError::InvalidRequest(_)))
            || (result.is_ok() && queue.total.count == 0)
        {
            return result.map(|()| Phase::AwaitingPin);
        }
        match queue.check_slots(limit, &Vec::from_iter(new_slots.iter().map(|slot| Slot { weight: 1, ..*slot }))) {
            Ok(()) => Ok(Phase::Queued),
            // A full queue refuses no request that fits.
            Err(_) if result.is_ok() => Ok(Phase::AwaitingPin),
            Err(ServingError::MemberLimit { request_count }) => {
                Err(ServingError::MemberQueueLimit { queued_count: request_count })
            }
            Err(_) => Err(ServingError::QueueFull { queued_count: queue.total.count }),
        }
    }

    /// Returns why the queued `request` has no slot.
    pub(super) fn explain_queueing(&self, config: &RunConfig, request: &Request) -> ServingError {
        let usage = self.get_slot_usage();
        let group = self.requests.range(request.group_id..).take_while(|(_, other)| other.group_id == request.group_id);
        let result = usage.check_slots(config.serving.cache_bytes, &Vec::from_iter(group.map(|(_, other)| other.slot)));
        result.err().unwrap_or(ServingError::Overloaded { request_count: usage.total.count })
    }

    /// Gives free slots to queued requests: the account that holds the least goes first, and its oldest request. If
    /// that does not fit, others may pass it only as far as it will fit beside them once the older requests have ended.
    pub(super) fn admit_queued_requests(&mut self, context: &Context) {
        if !std::mem::take(&mut self.has_queue_changed) {
            return;
        }
        let mut groups: BTreeMap<u64, VecDeque<Vec<u64>>> = BTreeMap::new();
        let queued = Vec::from_iter(self.list_queued_requests());
        for group in queued.chunk_by(|(_, first), (_, second)| first.group_id == second.group_id) {
            groups.entry(group[0].1.slot.client_id).or_default().push_back(group.iter().map(|(id, _)| **id).collect());
        }
        let mut usage = if groups.is_empty() { SlotUsage::default() } else { self.get_slot_usage() };
        let capacity = context.ledger.get_config().serving.cache_bytes;
        let mut passed_group: Option<(Vec<Slot>, SlotUsage)> = None;
        while let Some((&client_id, own_groups)) = (groups.iter_mut().filter(|(_, groups)| !groups.is_empty()))
            .min_by_key(|(client_id, groups)| (usage.get_client_sum(**client_id).weight, groups[0][0]))
        {
            let slots = Vec::from_iter(own_groups[0].iter().map(|request_id| self.requests[request_id].slot));
            let is_admitted = match (usage.check_slots(capacity, &slots), &mut passed_group) {
                (Ok(()), None) => true,
                (Ok(()), Some((passed_slots, younger_usage))) => {
                    let mut new_usage = younger_usage.clone();
                    new_usage.add_slots(slots.iter().copied());
                    new_usage.check_slots(capacity, passed_slots).map(|()| *younger_usage = new_usage).is_ok()
                }
                // An account that is at its share waits for its own requests.
                (Err(error), None) if !matches!(error, ServingError::MemberLimit { request_count: 1.. }) => {
                    passed_group = Some((slots.clone(), self.get_slot_usage_from(own_groups[0][0])));
                    false
                }
                (Err(_), _) => false,
            };
            if !is_admitted {
                groups.remove(&client_id);
                continue;
            }
            usage.add_slots(slots.into_iter());
            for request_id in own_groups.pop_front().unwrap_or_default() {
                self.requests.entry(request_id).and_modify(|request| {
                    request.phase = Phase::AwaitingPin;
                    (request.admission_time, request.progress_time) = (context.now, context.now);
                });
                self.find_prefix_hit(context, request_id);
            }
        }
    }

    /// A replay uses no cache, and its answer is paid, so only other replays can keep it out.
    pub(super) fn admit_replay(&self, context: &Context, key_hash: &KeyHash) -> Result<Slot, ServingError> {
        let slot = Slot { client_id: find_client_id(context, key_hash)?, weight: 1, is_vacant: false };
        let mut usage = SlotUsage::default();
        usage.add_slots(self.replay_slots.values().copied());
        usage.check_slots(context.ledger.get_config().serving.max_request_count, &[slot]).map(|()| slot)
    }
}
