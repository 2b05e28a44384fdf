//! Which microbatches of a stale stage run on its stale weights (`journal/partial-staleness.md`).

/// 2^32 divided by the golden ratio.
const FIBONACCI_MULTIPLIER: u32 = 0x9E37_79B9;

/// Returns the position of a microbatch within a partly stale step, as a fraction of 2^32. The positions of any range of
/// indices are spread evenly, so every replica has early and late microbatches, whatever its share.
pub fn get_microbatch_position(microbatch_index: u32) -> u32 {
    microbatch_index.wrapping_mul(FIBONACCI_MULTIPLIER)
}

/// The leading positions of a step.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct StaleMicrobatches {
    /// From 0 to 1.
    pub fraction: f32,
}

impl StaleMicrobatches {
    pub const ALL: Self = Self { fraction: 1.0 };

    /// Returns those of `stage_index`, one of `stale_stage_count` stale stages. Their fraction falls linearly from
    /// `first_fraction` at stage 0, like the time for which the stage waits for its last gradient. `None` selects all.
    pub fn new(first_fraction: Option<f32>, stale_stage_count: usize, stage_index: usize) -> Self {
        let slope = stale_stage_count.saturating_sub(stage_index) as f32 / stale_stage_count.max(1) as f32;
        first_fraction.map_or(Self::ALL, |fraction| Self { fraction: (fraction * slope).min(1.0) })
    }

    pub fn contains(self, microbatch_index: u32) -> bool {
        f64::from(get_microbatch_position(microbatch_index)) < f64::from(self.fraction) * (1_u64 << 32) as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_share_has_the_stale_fraction_of_its_stage() {
        for (stage_index, expected_count) in [(0, 80), (15, 40), (27, 8), (30, 0)] {
            let microbatches = StaleMicrobatches::new(Some(0.8), 30, stage_index);
            for first_index in 0..2000 {
                let count = (first_index..first_index + 100).filter(|index| microbatches.contains(*index)).count();
                assert!(count.abs_diff(expected_count) <= 2, "{count} from {first_index} in stage {stage_index}");
            }
        }
        assert!((0..1 << 16).all(|index| StaleMicrobatches::new(None, 30, 29).contains(index)));
    }
}
