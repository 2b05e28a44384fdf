//! Shortens the wait of an account that keeps sending more than the pipeline answers (`journal/overload.md`).
//!
//! A burst may fill the gateway's slots and its queue. If such a backlog persisted, every answer would wait for all of
//! it, and so would those for minutes after the overload.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::admission::QUEUE_TIMEOUT_FACTOR;
use crate::inference::ServingError;
use crate::serving::request::{Phase, Request};

/// A persistent backlog is limited to the answers that start in `serving.progress_timeout` divided by this.
const WAIT_DIVISOR: u32 = 3;
/// A batch client with this many concurrent requests is never refused, however slow the pipeline is.
const MIN_WAITING_COUNT: usize = 64;

#[derive(Default)]
struct Backlog {
    /// The answers without a token.
    waiting_count: usize,
    /// The requests of those answers, each of which can have many choices.
    request_count: usize,
    /// The answers that have had their first token. It decays, and so equals those within the intended wait.
    started_count: f64,
    /// The answers that were refused for the backlog. It decays likewise.
    refused_count: Cell<f64>,
    /// Since when `waiting_count` has been above half of its limit.
    excess_time: Option<Instant>,
}

fn is_waiting(request: &Request) -> bool {
    !matches!(request.phase, Phase::AwaitingFinish | Phase::Settling(_)) && request.task.count_generated_tokens() == 0
}

impl Backlog {
    fn get_limit(&self) -> usize {
        MIN_WAITING_COUNT.max(self.started_count as usize)
    }

    fn exceeds_count(&self, answer_count: usize) -> bool {
        self.waiting_count > answer_count && self.request_count > MIN_WAITING_COUNT
    }
}

#[derive(Default)]
pub(super) struct Backlogs {
    by_client: BTreeMap<u64, Backlog>,
    update_time: Option<Instant>,
}

impl Backlogs {
    /// Counts the admitted `choices` of one request before the next update does.
    pub fn record_admission(&mut self, choices: &[Request]) {
        if let Some(backlog) = choices.first().and_then(|choice| self.by_client.get_mut(&choice.slot.client_id)) {
            backlog.waiting_count += choices.len();
            backlog.request_count += 1;
        }
    }

    pub fn record_first_token(&mut self, client_id: u64) {
        self.by_client.entry(client_id).or_default().started_count += 1.0;
    }

    /// `progress_time` is when any request last advanced. A stopped pipeline has no backlog, and its own errors.
    pub fn update_counts<'a>(
        &mut self,
        now: Instant,
        progress_timeout: Duration,
        progress_time: Option<Instant>,
        requests: impl Iterator<Item = &'a Request>,
    ) {
        let elapsed = self.update_time.replace(now).map_or(Duration::ZERO, |time| now - time);
        if progress_time.is_none_or(|time| now - time > progress_timeout) {
            return self.by_client.clear();
        }
        let decay = (-elapsed.div_duration_f64(progress_timeout / WAIT_DIVISOR)).exp();
        for backlog in self.by_client.values_mut() {
            (backlog.waiting_count, backlog.request_count, backlog.started_count) =
                (0, 0, backlog.started_count * decay);
            *backlog.refused_count.get_mut() *= decay;
        }
        let mut group_id = None;
        for request in requests.filter(|request| is_waiting(request)) {
            let backlog = self.by_client.entry(request.slot.client_id).or_default();
            backlog.waiting_count += 1;
            backlog.request_count += usize::from(group_id.replace(request.group_id) != Some(request.group_id));
        }
        self.by_client.retain(|_, backlog| {
            let is_excessive = 2 * backlog.waiting_count > backlog.get_limit();
            backlog.excess_time = is_excessive.then(|| backlog.excess_time.unwrap_or(now));
            backlog.waiting_count > 0 || backlog.started_count >= 0.5
        });
    }

    /// Refuses further answers of a client whose backlog has lasted as long as a request may wait in the queue.
    pub fn check_client(&self, now: Instant, progress_timeout: Duration, client_id: u64) -> Result<(), ServingError> {
        let is_persistent = |time| now - time > progress_timeout.saturating_mul(QUEUE_TIMEOUT_FACTOR);
        match self.by_client.get(&client_id).filter(|backlog| backlog.excess_time.is_some_and(is_persistent)) {
            Some(backlog) if backlog.exceeds_count(backlog.get_limit()) => {
                backlog.refused_count.update(|count| count + 1.0);
                Err(ServingError::MemberBacklog { waiting_count: backlog.waiting_count })
            }
            _ => Ok(()),
        }
    }

    /// Returns the oldest unstarted requests of each client that is refused more often than it is answered, as far as
    /// they exceed its limit by half. A client that only waits for its burst keeps all of it.
    pub fn list_dropped_requests(&mut self, requests: &BTreeMap<u64, Request>) -> Vec<(u64, ServingError)> {
        let is_excessive = |backlog: &Backlog| {
            backlog.exceeds_count(3 * backlog.get_limit() / 2)
                && backlog.refused_count.get() > backlog.get_limit() as f64
        };
        let mut dropped_requests = Vec::new();
        let requests =
            Vec::from_iter(self.by_client.values().any(is_excessive).then_some(requests).into_iter().flatten());
        for group in requests.chunk_by(|(_, first), (_, second)| first.group_id == second.group_id) {
            let is_unstarted = |request: &Request| is_waiting(request) && request.task.count_computed_tokens() == 0;
            if let Some(backlog) = self.by_client.get_mut(&group[0].1.slot.client_id).filter(|it| is_excessive(it))
                && group.iter().all(|(_, request)| is_unstarted(request))
            {
                let error = ServingError::MemberBacklog { waiting_count: backlog.waiting_count };
                dropped_requests.extend(group.iter().map(|(request_id, _)| (**request_id, error.clone())));
                backlog.waiting_count = backlog.waiting_count.saturating_sub(group.len());
                backlog.request_count -= 1;
            }
        }
        dropped_requests
    }
}
