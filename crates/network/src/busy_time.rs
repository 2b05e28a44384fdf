//! Measures the time during which at least one of several overlapping transfers is in progress.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

#[derive(Default)]
struct State {
    /// The number of transfers in progress, and since when their time has not been added to `duration`.
    active: Option<(usize, Instant)>,
    duration: Duration,
}

#[derive(Default)]
pub(crate) struct BusyTimer(Mutex<State>);

/// One transfer, which ends when this is dropped.
pub(crate) struct BusyGuard<'a>(&'a BusyTimer);

impl BusyTimer {
    pub fn start_transfer(&self) -> BusyGuard<'_> {
        self.0.lock().active.get_or_insert_with(|| (0, Instant::now())).0 += 1;
        BusyGuard(self)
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
        let mut state = self.0.0.lock();
        state.active.iter_mut().for_each(|(count, _)| *count -= 1);
        if let Some((_, start_time)) = state.active.take_if(|(count, _)| *count == 0) {
            state.duration += start_time.elapsed();
        }
    }
}
