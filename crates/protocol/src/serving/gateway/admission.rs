//! The division of a gateway's capacity among its clients.

use super::Gateway;
use crate::config::RunConfig;
use crate::context::Context;
use crate::inference::{GenerationRequest, Payer, ServingError};
use crate::ledger::Ledger;
use crate::ledger::serving::get_cache_bytes;
use crate::metering::KeyHash;

/// A member may hold this multiple of the capacity that remains free: three quarters of the gateway when it is alone.
const MEMBER_SHARE_FACTOR: usize = 3;

/// The part of the gateway's capacity that an answer holds.
#[derive(Clone, Copy)]
pub(in crate::serving) struct Slot {
    /// Requests of one client share its part of the gateway's capacity.
    pub client_id: u64,
    /// In bytes of cache.
    pub weight: usize,
}

impl Slot {
    pub(super) fn new(config: &RunConfig, client_id: u64, token_count: usize) -> Self {
        let min_weight = config.serving.cache_bytes / config.serving.max_request_count;
        Self { client_id, weight: get_cache_bytes(&config.model, token_count).max(min_weight) }
    }
}

/// Returns the client ID that all API keys of one account share.
pub(super) fn find_client_id(context: &Context, key_hash: &KeyHash) -> Result<u64, ServingError> {
    let member_hash = blake3::hash(context.ledger.metering.get_member(key_hash)?.as_bytes());
    Ok(member_hash.as_bytes()[..8].iter().fold(0, |id, byte| id << 8 | u64::from(*byte)))
}

/// Identifies the choices of one request as release 0.3.0 does, if the ledger knows them so.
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

/// Checks that `new_slots`, which have one client, fit beside `used_slots`.
fn check_slots(capacity: usize, used_slots: &[Slot], new_slots: &[Slot]) -> Result<(), ServingError> {
    let Some((last_slot, earlier_slots)) = new_slots.split_last() else { return Ok(()) };
    let free_capacity = capacity.checked_sub(used_slots.iter().chain(new_slots).map(|slot| slot.weight).sum());
    let free_capacity = free_capacity.ok_or(ServingError::Overloaded { request_count: used_slots.len() })?;
    let own_slots = used_slots.iter().filter(|slot| slot.client_id == last_slot.client_id);
    let own_weight: usize = own_slots.clone().chain(earlier_slots).map(|slot| slot.weight).sum();
    if own_weight > MEMBER_SHARE_FACTOR.saturating_mul(free_capacity) {
        return Err(ServingError::MemberLimit { request_count: own_slots.count() });
    }
    Ok(())
}

impl Gateway {
    /// Checks that all of `new_slots`, which have one client, fit. The error is permanent if they never can.
    pub(super) fn check_capacity(&self, config: &RunConfig, new_slots: &[Slot]) -> Result<(), ServingError> {
        let capacity = config.serving.cache_bytes;
        if check_slots(capacity, &[], new_slots).is_err() {
            return Err(ServingError::InvalidRequest(format!(
                "the request's {} choices exceed one account's share of serving.cache_bytes={capacity} or \
                 serving.max_request_count={}; send fewer prompts, or lower n or max_tokens",
                new_slots.len(),
                config.serving.max_request_count
            )));
        }
        let used_slots = self.requests.values().map(|request| request.slot).chain(self.replay_slots.values().copied());
        check_slots(capacity, &Vec::from_iter(used_slots), new_slots)
    }

    pub(super) fn admit_replay(
        &self,
        context: &Context,
        key_hash: &KeyHash,
        token_count: usize,
    ) -> Result<Slot, ServingError> {
        let config = context.ledger.get_config();
        let slot = Slot::new(config, find_client_id(context, key_hash)?, token_count);
        self.check_capacity(config, &[slot]).map(|()| slot)
    }
}
