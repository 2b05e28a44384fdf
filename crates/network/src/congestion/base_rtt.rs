//! Separates a path's round-trip time into propagation and queueing.

use std::time::{Duration, Instant};

const INITIAL_RTT: Duration = Duration::from_millis(100);
/// The base is the minimum over one or two windows of this length, unless a route change is detected earlier.
const WINDOW: Duration = Duration::from_secs(30);
/// QUIC's default delay of the acknowledgement of a single packet.
const DEFAULT_MAX_ACK_DELAY: Duration = Duration::from_millis(25);
/// The first samples may all have been queued.
const MIN_SAMPLE_COUNT: u64 = 8;
/// Until then the base may include a delayed acknowledgement, as on a path that carries only heartbeats.
const MIN_PROMPT_SAMPLE_COUNT: u64 = 16;
/// A route change is an increase of at least `MIN_INCREASE` that stays within `MAX_SPREAD` for `CHANGE_INTERVAL_COUNT`
/// intervals. A queue would have grown or drained in that time.
const MIN_INCREASE: Duration = Duration::from_millis(20);
const MAX_SPREAD: Duration = Duration::from_millis(10);
const CHANGE_INTERVAL_COUNT: u32 = 4;
/// An interval lasts for this long or for a round trip, whichever is longer.
const MIN_INTERVAL: Duration = Duration::from_millis(250);

/// Consecutive intervals with a similar, increased minimum.
#[derive(Clone, Copy, Debug)]
struct Plateau {
    min_rtt: Duration,
    max_rtt: Duration,
    interval_count: u32,
}

#[derive(Clone, Debug)]
pub(super) struct BaseRtt {
    /// Of the previous and the current window.
    min_rtts: [Option<Duration>; 2],
    window_start_time: Instant,
    /// The start and the minimum of the current interval.
    interval: Option<(Instant, Duration)>,
    plateau: Option<Plateau>,
    /// Samples of several packets, which the peer has probably acknowledged at once.
    prompt_sample_count: u64,
    sample_count: u64,
}

impl BaseRtt {
    pub fn new(now: Instant) -> Self {
        Self {
            min_rtts: [None; 2],
            window_start_time: now,
            interval: None,
            plateau: None,
            prompt_sample_count: 0,
            sample_count: 0,
        }
    }

    pub fn get_duration(&self) -> Duration {
        self.min_rtts.into_iter().flatten().min().unwrap_or(INITIAL_RTT)
    }

    /// Returns an upper bound on the queueing delay in `rtt`.
    pub fn get_max_delay(&self, rtt: Duration) -> Option<Duration> {
        if self.sample_count < MIN_SAMPLE_COUNT {
            return None;
        }
        let uncertainty =
            if self.prompt_sample_count < MIN_PROMPT_SAMPLE_COUNT { DEFAULT_MAX_ACK_DELAY } else { Duration::ZERO };
        Some(rtt.saturating_sub(self.get_duration().saturating_sub(uncertainty)))
    }

    /// Returns the queueing delay in `rtt`, and whether the sample completed a route change. `is_single_packet` means
    /// that the peer may have delayed the acknowledgement. `is_saturated` means that this node sends enough to keep a
    /// queue at a constant length.
    pub fn record_sample(
        &mut self,
        now: Instant,
        mut rtt: Duration,
        is_single_packet: bool,
        is_saturated: bool,
    ) -> (Duration, bool) {
        self.sample_count += 1;
        self.prompt_sample_count += u64::from(!is_single_packet);
        if is_single_packet && self.min_rtts != [None; 2] {
            rtt = rtt.saturating_sub(DEFAULT_MAX_ACK_DELAY).max(rtt.min(self.get_duration()));
        }
        if now - self.window_start_time > WINDOW {
            (self.min_rtts, self.window_start_time) = ([self.min_rtts[1], None], now);
        }
        self.min_rtts[1] = Some(self.min_rtts[1].map_or(rtt, |minimum| minimum.min(rtt)));
        let (start_time, min_rtt) = self.interval.take().unwrap_or((now, rtt));
        let min_rtt = min_rtt.min(rtt);
        let mut has_route_changed = false;
        if now - start_time < MIN_INTERVAL.max(min_rtt) {
            self.interval = Some((start_time, min_rtt));
        } else if is_saturated || min_rtt < self.get_duration() + MIN_INCREASE {
            self.plateau = None;
        } else {
            has_route_changed = self.extend_plateau(now, min_rtt);
        }
        (rtt.saturating_sub(self.get_duration()), has_route_changed)
    }

    fn extend_plateau(&mut self, now: Instant, rtt: Duration) -> bool {
        let extended = self.plateau.map(|plateau| Plateau {
            min_rtt: plateau.min_rtt.min(rtt),
            max_rtt: plateau.max_rtt.max(rtt),
            interval_count: plateau.interval_count + 1,
        });
        let plateau = extended.filter(|plateau| plateau.max_rtt - plateau.min_rtt <= MAX_SPREAD);
        let plateau = plateau.unwrap_or(Plateau { min_rtt: rtt, max_rtt: rtt, interval_count: 1 });
        let is_complete = plateau.interval_count == CHANGE_INTERVAL_COUNT;
        self.plateau = Some(plateau).filter(|_| !is_complete);
        if is_complete {
            (self.min_rtts, self.window_start_time) = ([None, Some(plateau.min_rtt)], now);
        }
        is_complete
    }
}
