//! Measures the time during which at least one of several overlapping transfers is in progress.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use crate::PeerId;

/// Bounds the memory of a network whose durations nobody takes.
const MAX_SENDER_COUNT: usize = 4096;

#[derive(Default)]
struct State {
    /// The number of transfers in progress, and since when their time has not been added to `duration`.
    active: Option<(usize, Instant)>,
    duration: Duration,
    /// The sum over each peer's finished transfers.
    peer_durations: HashMap<PeerId, Duration>,
}

#[derive(Default)]
pub(crate) struct BusyTimer(Mutex<State>);

/// One transfer, which ends when this is dropped.
pub(crate) struct BusyGuard<'a> {
    timer: &'a BusyTimer,
    peer: PeerId,
    start_time: Instant,
}

impl BusyTimer {
    pub fn start_transfer(&self, peer: PeerId) -> BusyGuard<'_> {
        let start_time = Instant::now();
        self.0.lock().active.get_or_insert((0, start_time)).0 += 1;
        BusyGuard { timer: self, peer, start_time }
    }

    /// Returns the time of each peer's transfers that have ended since the previous call.
    pub fn take_peer_durations(&self) -> HashMap<PeerId, Duration> {
        std::mem::take(&mut self.0.lock().peer_durations)
    }

    /// Returns the busy time since the previous call.
    pub fn take_duration(&self) -> Duration {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let elapsed = state.active.as_mut().map(|(_, start_time)| now - std::mem::replace(start_time, now));
        std::mem::take(&mut state.duration) + elapsed.unwrap_or_default()
    }
}

impl Drop for BusyGuard<'_> {
    fn drop(&mut self) {
        let mut state = self.timer.0.lock();
        if state.peer_durations.len() < MAX_SENDER_COUNT {
            *state.peer_durations.entry(self.peer).or_default() += self.start_time.elapsed();
        }
        state.active.iter_mut().for_each(|(count, _)| *count -= 1);
        if let Some((_, start_time)) = state.active.take_if(|(count, _)| *count == 0) {
            state.duration += start_time.elapsed();
        }
    }
}
