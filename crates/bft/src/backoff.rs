//! An extension of a timeout that lasts across heights (`journal/adaptive-timeouts.md`).
//!
//! Only an expired timeout raises its limit, so a proposer cannot gain much time by being just late enough. Within that
//! limit it follows the measurements, because a value just above the usual delay would end in another expiry.

use std::time::Duration;

const FIRST_EXTENSION: Duration = Duration::from_millis(500);
const MEASURED_DOUBLING_COUNT: u32 = 3;
/// The extension halves after this many heights without an expiry.
const HEIGHTS_PER_DECAY: u32 = 8;
/// A measurement counts for one to two periods. A period has at least this duration and `MIN_PERIOD_COMMAND_BLOCK_COUNT`
/// blocks with commands, because empty blocks say nothing about the next large one.
const MIN_PERIOD: Duration = Duration::from_secs(60);
const MIN_PERIOD_COMMAND_BLOCK_COUNT: u32 = 32;
const MAX_PERIOD: Duration = Duration::from_secs(600);

fn double_extension(extension: Duration) -> Duration {
    extension.saturating_mul(2).saturating_add(FIRST_EXTENSION)
}

/// Returns how far measurements may raise `extension`.
fn compute_limit(extension: Duration) -> Duration {
    if extension.is_zero() {
        extension
    } else {
        (0..MEASURED_DOUBLING_COUNT).fold(extension, |it, _| double_extension(it))
    }
}

#[derive(Default)]
pub struct Backoff {
    extension: Duration,
    /// The result of [`compute_limit`] at the last expiry or decay.
    limit: Duration,
    last_required_extension: Duration,
    timely_height_count: u32,
    /// The largest extension that a height has required, in the previous period and in the present one.
    peaks: [Duration; 2],
    period_started_at: Duration,
    command_block_count: u32,
}

impl Backoff {
    pub fn get_extension(&self) -> Duration {
        self.extension
    }

    pub fn record_expiry(&mut self, max_extension: Duration) {
        self.extension = double_extension(self.extension).min(max_extension);
        self.limit = compute_limit(self.extension).min(max_extension);
        self.timely_height_count = 0;
    }

    /// Records a height for which `required_extension` would have left enough slack.
    pub fn record_timely_height(&mut self, now: Duration, required_extension: Duration, has_commands: bool) {
        self.command_block_count += u32::from(has_commands);
        let period = if self.command_block_count < MIN_PERIOD_COMMAND_BLOCK_COUNT { MAX_PERIOD } else { MIN_PERIOD };
        if now >= self.period_started_at + period {
            (self.peaks, self.period_started_at, self.command_block_count) = ([self.peaks[1], Duration::ZERO], now, 0);
        }
        // A single slow height may have spanned an outage.
        let previous = std::mem::replace(&mut self.last_required_extension, required_extension);
        self.extension = self.extension.max(required_extension.min(previous).min(self.limit));
        self.peaks[1] = self.peaks[1].max(required_extension.min(self.extension));
        self.timely_height_count += 1;
        if self.timely_height_count.is_multiple_of(HEIGHTS_PER_DECAY) {
            let halved = self.extension.saturating_sub(FIRST_EXTENSION) / 2;
            self.extension = halved.max(self.peaks[0]).max(self.peaks[1]).min(self.extension);
            self.limit = self.limit.min(compute_limit(self.extension));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consecutive_slow_heights_raise_the_extension_by_three_doublings_after_an_expiry() {
        let mut backoff = Backoff::default();
        let record_height = |backoff: &mut Backoff, required_seconds| {
            backoff.record_timely_height(Duration::ZERO, Duration::from_secs(required_seconds), true);
            backoff.get_extension().as_millis()
        };
        assert_eq!([60, 60, 0].map(|seconds| record_height(&mut backoff, seconds)), [0; 3]);
        backoff.record_expiry(Duration::MAX);
        let extensions = [60, 0, 2, 2, 60, 60, 60, 60, 60].map(|seconds| record_height(&mut backoff, seconds));
        assert_eq!(extensions, [500, 500, 500, 2000, 2000, 7500, 7500, 7500, 7500]);
    }

    #[test]
    fn extension_decays_only_to_the_recently_required_one() {
        let (mut backoff, required) = (Backoff::default(), Duration::from_secs(2));
        (0..4).for_each(|_| backoff.record_expiry(Duration::MAX));
        assert_eq!(backoff.get_extension(), Duration::from_millis(7500));
        let mut record_heights = |seconds: std::ops::Range<u64>, required_extension, has_commands| {
            seconds
                .for_each(|it| backoff.record_timely_height(Duration::from_secs(it), required_extension, has_commands));
            backoff.get_extension()
        };
        assert_eq!(record_heights(0..1, required, true), Duration::from_millis(7500));
        assert_eq!(record_heights(1..300, Duration::ZERO, false), required);
        assert_eq!(record_heights(300..450, Duration::ZERO, true), Duration::ZERO);
        assert_eq!(record_heights(450..500, required, true), Duration::ZERO);
    }
}
