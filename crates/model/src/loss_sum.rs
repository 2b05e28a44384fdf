//! The loss of some microbatches, of which only some targets may count.

use serde::{Deserialize, Serialize};

use crate::IGNORED_TARGET;

/// A summed cross-entropy. Without ignored targets its encoding is that of `nats` alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "EncodedLossSum", into = "EncodedLossSum")]
pub struct LossSum {
    pub nats: f64,
    /// The number of targets that are [`IGNORED_TARGET`].
    pub ignored_count: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum EncodedLossSum {
    Complete(f64),
    Masked(f64, u64),
}

impl LossSum {
    pub fn new(nats: f64, targets: &[u32]) -> Self {
        Self { nats, ignored_count: targets.iter().filter(|target| **target == IGNORED_TARGET).count() as u64 }
    }

    /// Returns the mean over those of the `target_count` targets that are not ignored, or 0 if all are.
    pub fn compute_mean(self, target_count: usize) -> f64 {
        self.nats / (target_count as u64).saturating_sub(self.ignored_count).max(1) as f64
    }
}

impl std::ops::AddAssign for LossSum {
    fn add_assign(&mut self, other: Self) {
        self.nats += other.nats;
        self.ignored_count = self.ignored_count.saturating_add(other.ignored_count);
    }
}

impl std::iter::Sum for LossSum {
    fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
        let mut sum = Self::default();
        terms.for_each(|term| sum += term);
        sum
    }
}

impl From<EncodedLossSum> for LossSum {
    fn from(encoded: EncodedLossSum) -> Self {
        match encoded {
            EncodedLossSum::Complete(nats) => Self { nats, ignored_count: 0 },
            EncodedLossSum::Masked(nats, ignored_count) => Self { nats, ignored_count },
        }
    }
}

impl From<LossSum> for EncodedLossSum {
    fn from(LossSum { nats, ignored_count }: LossSum) -> Self {
        if ignored_count == 0 { Self::Complete(nats) } else { Self::Masked(nats, ignored_count) }
    }
}
