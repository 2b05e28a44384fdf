//! Exponential backoff with jitter, so that nodes that start together neither retry together nor keep up their rate.

use std::time::Duration;

use rand::Rng;

pub(super) struct Backoff {
    delay: Duration,
    max_delay: Duration,
}

impl Backoff {
    pub fn new(first_delay: Duration, max_delay: Duration) -> Self {
        Self { delay: first_delay, max_delay }
    }

    /// Returns between 1 and 1.5 times the current delay.
    pub fn draw_delay(&self, rng: &mut impl Rng) -> Duration {
        self.delay.mul_f64(rng.random_range(1.0..1.5))
    }

    pub fn is_at_maximum(&self) -> bool {
        self.delay == self.max_delay
    }

    pub fn increase_delay(&mut self) {
        self.delay = (2 * self.delay).min(self.max_delay);
    }
}
