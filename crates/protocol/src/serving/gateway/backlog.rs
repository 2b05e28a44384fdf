//! Shortens the wait of an account that keeps sending more than the pipeline answers (`journal/overload.md`).
//!
//! A burst may fill the gateway's slots and its queue. If such a backlog persisted, every answer would wait for all of
//! it, and so would those for minutes after the overload.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::admission::QUEUE_TIMEOUT_FACTOR;
use crate::inference::ServingError;
use crate::serving::request::{Phase, Request};

/// A persistent backlog is limited to the answers that start in `serving.progress_timeout` divided by this.
const WAIT_DIVISOR: u32 = 3;

#[derive(Default)]
struct Backlog {
    /// The answers without a token.
    waiting_count: usize,
    /// The answers that have had their first token. It decays, and so equals those within the intended wait.
    started_count: f64,
    /// Since when `waiting_count` has been above half of its limit.
    excess_time: Option<Instant>,
}

impl Backlog {
    fn get_limit(&self) -> usize {
        self.started_count.ceil().max(1.0) as usize
    }
}

#[derive(Default)]
pub(super) struct Backlogs {
    by_client: BTreeMap<u64, Backlog>,
    update_time: Option<Instant>,
}

impl Backlogs {
    /// Counts an admitted answer before the next update does.
    pub fn record_admission(&mut self, client_id: u64) {
        self.by_client.entry(client_id).and_modify(|backlog| backlog.waiting_count += 1);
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
            (backlog.waiting_count, backlog.started_count) = (0, backlog.started_count * decay);
        }
        let is_open = |request: &&Request| !matches!(request.phase, Phase::AwaitingFinish | Phase::Settling(_));
        for request in requests.filter(is_open).filter(|it| it.task.count_generated_tokens() == 0) {
            self.by_client.entry(request.slot.client_id).or_default().waiting_count += 1;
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
            Some(backlog) if backlog.waiting_count > backlog.get_limit() => {
                Err(ServingError::MemberBacklog { waiting_count: backlog.waiting_count })
            }
            _ => Ok(()),
        }
    }
}
