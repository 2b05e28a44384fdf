//! The streams that a gateway keeps after their answers, for the next prompts of the same accounts
//! (`journal/prefix-caches.md`).
//!
//! A hit takes the stream: its route, its key-value caches and its transcript, so the lanes keep verifying the prefix.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use super::lanes::{REQUIRED_OPERATOR_COUNT, list_model_replicas, split_stream_number};
use super::stream::Attempt;
use crate::context::Context;
use crate::ledger::Ledger;
use crate::ledger::serving::{ModelVersion, Purpose, get_cache_bytes};
use crate::message::StreamId;
use crate::version::Position;

/// A shorter prefix saves less than one chunk, but would pin its version all the same.
pub(super) const MIN_PREFIX_LENGTH: usize = 128;

pub(super) struct PrefixCache {
    pub version: ModelVersion,
    pub attempt: Attempt,
    /// The tokens in the key-value caches, and how many of them were the last prompt.
    pub tokens: Vec<u32>,
    pub prompt_length: usize,
    /// The leading `tokens` that the account has paid for. Only those count as a hit, because a hit is discounted.
    pub paid_length: usize,
    /// The request that has left this cache. Its charge raises `paid_length`.
    pub request_id: u64,
    /// The rows for which the replicas have set memory aside.
    pub capacity: usize,
    pub use_time: Instant,
    /// The start of `serving.prefix_cache_duration`: when `version` was last selected for a new answer on this stream.
    pub pin_time: Instant,
}

/// A cache that a request has taken, and the length of the prefix that it can use.
pub(super) struct PrefixHit {
    pub cache: PrefixCache,
    pub length: usize,
}

#[derive(Default)]
pub(super) struct PrefixCaches {
    by_account: BTreeMap<String, Vec<PrefixCache>>,
    /// The number of caches of each version.
    version_counts: BTreeMap<ModelVersion, usize>,
    /// For each version that this gateway pins, the last ledger index at which new answers could get it.
    selection_indices: BTreeMap<ModelVersion, u64>,
    /// The streams of removed caches, which the gateway has yet to close.
    pub closed_streams: Vec<StreamId>,
}

impl PrefixCache {
    fn is_usable(&self, context: &Context) -> bool {
        let ledger = context.ledger;
        context.now - self.pin_time < ledger.get_config().serving.prefix_cache_duration
            && ledger.accepts_prefix_cache(self.version)
            && ledger.serving.is_pinned_by(context.member_id, self.version)
    }
}

impl PrefixCaches {
    pub fn count_caches(&self) -> usize {
        self.version_counts.values().sum()
    }

    pub fn list_versions(&self) -> impl Iterator<Item = ModelVersion> + '_ {
        self.version_counts.keys().copied()
    }

    pub fn handle_ledger_change(&mut self, &Context { ledger, member_id, .. }: &Context) {
        let pins = ledger.serving.leases.get(&member_id).into_iter().flat_map(|lease| &lease.pins);
        let find_index = |version: ModelVersion| {
            let is_selected =
                ledger.select_position(Purpose::for_answers(version.checkpoint)) == Some(version.position);
            (version, self.selection_indices.get(&version).copied().filter(|_| !is_selected).unwrap_or(ledger.index))
        };
        self.selection_indices = pins.map(ModelVersion::from).map(find_index).collect();
    }

    /// Whether an answer from `version` outlasts the failure of one more replica as well as a new answer would. A replica
    /// that has restarted lacks the superseded versions.
    fn has_spare_holders(&self, ledger: &Ledger, version: ModelVersion) -> bool {
        let Some(&ledger_index) = self.selection_indices.get(&version) else { return false };
        (0..ledger.get_stage_count()).all(|stage_index| {
            let (holders, others): (Vec<_>, Vec<_>) = list_model_replicas(ledger, stage_index, version.checkpoint)
                .partition(|id| ledger.members[id].incarnation_index <= ledger_index);
            others.is_empty() || holders.len() > REQUIRED_OPERATOR_COUNT
        })
    }

    /// Keeps `cache` if its version can be pinned, if necessary instead of this gateway's least recently used ones.
    /// Answers in progress hold `answer_pins`. Returns whether it was kept.
    pub fn insert_cache(
        &mut self,
        context: &Context,
        account_id: &str,
        cache: PrefixCache,
        answer_pins: impl Iterator<Item = (Purpose, Position)>,
    ) -> bool {
        let is_kept = cache.is_usable(context)
            && (self.version_counts.contains_key(&cache.version)
                || self.make_room(context, cache.version, answer_pins));
        if is_kept {
            *self.version_counts.entry(cache.version).or_default() += 1;
            self.by_account.entry(account_id.to_owned()).or_default().push(cache);
        } else {
            self.closed_streams.extend(cache.attempt.list_lane_streams());
        }
        is_kept
    }

    fn make_room(
        &mut self,
        context: &Context,
        version: ModelVersion,
        answer_pins: impl Iterator<Item = (Purpose, Position)>,
    ) -> bool {
        let other_leases = context.ledger.serving.leases.iter().filter(|(id, _)| **id != context.member_id);
        let fixed_pins = BTreeSet::from_iter(other_leases.flat_map(|(_, it)| &it.pins).copied().chain(answer_pins));
        if !version.fits_cache_pins(fixed_pins.iter()) {
            return false;
        }
        loop {
            let own_pins = Vec::from_iter(self.list_versions().map(ModelVersion::get_cache_pin));
            if version.fits_cache_pins(fixed_pins.iter().chain(&own_pins)) {
                return true;
            }
            let mut use_times = BTreeMap::new();
            for cache in self.by_account.values().flatten().filter(|it| it.version.checkpoint == version.checkpoint) {
                let use_time = use_times.entry(cache.version).or_insert(cache.use_time);
                *use_time = cache.use_time.max(*use_time);
            }
            let Some((oldest, _)) = use_times.into_iter().min_by_key(|(_, time)| *time) else { return false };
            self.remove_caches(|cache| cache.version == oldest);
        }
    }

    /// Takes the account's cache of the model `checkpoint` that shares the longest prefix with `prompt`. A cache that
    /// would lose most of its last prompt stays, because it belongs to another conversation.
    pub fn take_hit(
        &mut self,
        context: &Context,
        account_id: &str,
        checkpoint: Option<Position>,
        prompt: &[u32],
    ) -> Option<PrefixHit> {
        let (caches, model) = (self.by_account.get(account_id)?, &context.ledger.get_config().model);
        let measure_prefix = |(index, cache): (usize, &PrefixCache)| {
            // The last token of the prompt is computed in any case, for its logits.
            let pairs = cache.tokens.iter().zip(&prompt[..prompt.len() - 1]).take(cache.paid_length);
            let length = model.get_rewind_length(pairs.take_while(|(cached, token)| cached == token).count());
            let is_hit = length >= MIN_PREFIX_LENGTH.max(cache.prompt_length.min(cache.paid_length) / 2)
                && cache.is_usable(context)
                && cache.attempt.has_serving_routes(context.ledger)
                && self.has_spare_holders(context.ledger, cache.version);
            is_hit.then_some((length, cache.version.position, index))
        };
        let candidates = caches.iter().enumerate().filter(|(_, cache)| cache.version.checkpoint == checkpoint);
        let (length, _, index) = candidates.filter_map(measure_prefix).max()?;
        let cache = self.by_account.get_mut(account_id)?.remove(index);
        self.forget_cache(&cache);
        Some(PrefixHit { cache, length })
    }

    /// Records that `request_id` is charged for its prompt and `token_count` generated tokens.
    pub fn record_charge(&mut self, request_id: u64, token_count: usize) {
        let mut caches = self.by_account.values_mut().flatten();
        if let Some(cache) = caches.find(|cache| cache.request_id == request_id) {
            cache.paid_length = cache.prompt_length + token_count;
        }
    }

    /// Removes the cache of the ended `request_id`, unless a prefix that was paid for can still be a hit.
    pub fn remove_unpaid_cache(&mut self, request_id: u64) {
        self.remove_caches(|cache| cache.request_id == request_id && cache.paid_length < MIN_PREFIX_LENGTH);
    }

    fn forget_cache(&mut self, cache: &PrefixCache) {
        self.version_counts.entry(cache.version).and_modify(|count| *count -= 1);
        self.version_counts.retain(|_, count| *count > 0);
    }

    pub fn remove_caches(&mut self, mut is_removed: impl FnMut(&PrefixCache) -> bool) {
        let mut removed = Vec::new();
        self.by_account.retain(|_, caches| {
            removed.extend(caches.extract_if(.., |cache| is_removed(cache)));
            !caches.is_empty()
        });
        for cache in removed {
            self.forget_cache(&cache);
            self.closed_streams.extend(cache.attempt.list_lane_streams());
        }
    }

    /// Removes the cache that has a lane with `stream_number`.
    pub fn remove_stream(&mut self, stream_number: u64) {
        self.remove_caches(|cache| cache.attempt.id.number == split_stream_number(stream_number).0);
    }

    pub fn remove_unusable(&mut self, context: &Context) {
        self.remove_caches(|cache| !cache.is_usable(context));
    }

    /// Keeps at most `max_bytes` and `serving.max_request_count` caches. The account with the most loses its oldest.
    pub fn trim_caches(&mut self, ledger: &Ledger, max_bytes: usize) {
        let config = ledger.get_config();
        let (row_bytes, min_bytes) =
            (get_cache_bytes(&config.model, 1), config.serving.cache_bytes / config.serving.max_request_count);
        let count_bytes = |caches: &[PrefixCache]| caches.iter().map(|it| min_bytes.max(it.capacity * row_bytes)).sum();
        let mut sizes = Vec::<(usize, _)>::from_iter(self.by_account.values_mut().map(|it| (count_bytes(it), it)));
        let (mut total_bytes, mut removed) = (sizes.iter().map(|(size, _)| size).sum::<usize>(), Vec::new());
        while total_bytes > max_bytes
            && let Some((size, caches)) = sizes.iter_mut().max_by_key(|(size, _)| *size)
        {
            let byte_count = count_bytes(&caches[..1]);
            (*size, total_bytes) = (*size - byte_count, total_bytes - byte_count);
            removed.push(caches.remove(0));
        }
        for cache in removed {
            self.forget_cache(&cache);
            self.closed_streams.extend(cache.attempt.list_lane_streams());
        }
    }
}
