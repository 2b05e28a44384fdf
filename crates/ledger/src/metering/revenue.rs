//! Divides revenue among volunteers, in proportion to the work that each had done when it accrued.
//!
//! A charge raises one running sum, the revenue per unit of work, instead of visiting every identity. An identity's
//! earnings are brought up to date only when its work changes. Scaled amounts have 64 fractional bits.

use std::ops::{AddAssign, Sub};

use serde::{Deserialize, Serialize};

const FRACTION_BIT_COUNT: u32 = 64;

/// An amount with fractional bits. It is stored as two halves, because not every encoding has 128-bit integers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "[u64; 2]", into = "[u64; 2]")]
pub(super) struct ScaledAmount(u128);

impl ScaledAmount {
    pub fn from_whole(amount: u64) -> Self {
        Self::from([amount, 0])
    }

    pub fn get_whole_part(self) -> u64 {
        <[u64; 2]>::from(self)[0]
    }

    /// Rounds up, so that fractions whose exact sum is a whole number reach it. Requires `numerator <= denominator`.
    pub fn compute_fraction(self, numerator: u64, denominator: u64) -> Self {
        let (numerator, denominator) = (u128::from(numerator), u128::from(denominator));
        Self(self.0 / denominator * numerator + (self.0 % denominator * numerator).div_ceil(denominator))
    }
}

/// Saturates.
impl AddAssign for ScaledAmount {
    fn add_assign(&mut self, other: Self) {
        self.0 = self.0.saturating_add(other.0);
    }
}

/// Saturates.
impl Sub for ScaledAmount {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0.saturating_sub(other.0))
    }
}

impl From<[u64; 2]> for ScaledAmount {
    fn from([whole, fraction]: [u64; 2]) -> Self {
        Self(u128::from(whole) << FRACTION_BIT_COUNT | u128::from(fraction))
    }
}

impl From<ScaledAmount> for [u64; 2] {
    fn from(amount: ScaledAmount) -> Self {
        [(amount.0 >> FRACTION_BIT_COUNT) as u64, amount.0 as u64]
    }
}

/// The state of the division over all identities.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct RevenuePool {
    total_work: u64,
    revenue_per_work: ScaledAmount,
    /// The sum of all earnings. It exceeds the revenue by less than one unit, so their whole parts never exceed it.
    allocated_revenue: ScaledAmount,
}

/// The part of `work * revenue_per_work` that accrued before an identity did the work, modulo 2^128.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct RevenueOffset(ScaledAmount);

impl RevenueOffset {
    /// Adds earnings from outside the pool.
    pub fn add_earnings(&mut self, amount: ScaledAmount) {
        self.0.0 = self.0.0.wrapping_sub(amount.0);
    }
}

impl RevenuePool {
    pub fn new(total_work: u64) -> Self {
        Self { total_work, ..Self::default() }
    }

    /// Lets `work` share in revenue from now on.
    pub fn add_work(&mut self, offset: &mut RevenueOffset, work: u64) {
        self.total_work = self.total_work.saturating_add(work);
        offset.0.0 = offset.0.0.wrapping_add(self.revenue_per_work.0.wrapping_mul(work.into()));
    }

    /// Ends the share of `work` in later revenue. What it has earned stays.
    pub fn remove_work(&mut self, offset: &mut RevenueOffset, work: u64) {
        self.total_work = self.total_work.saturating_sub(work);
        offset.0.0 = offset.0.0.wrapping_sub(self.revenue_per_work.0.wrapping_mul(work.into()));
    }

    /// Allocates the part of `total_revenue` that is new. Rounding up keeps a share that is a whole number whole, and
    /// the excess is deducted from the next allocation.
    pub fn allocate_revenue(&mut self, total_revenue: ScaledAmount) {
        if self.total_work == 0 {
            return;
        }
        let increase = (total_revenue - self.allocated_revenue).0.div_ceil(self.total_work.into());
        self.revenue_per_work.0 = self.revenue_per_work.0.saturating_add(increase);
        self.allocated_revenue.0 += increase * u128::from(self.total_work);
    }

    pub fn compute_earnings(&self, offset: RevenueOffset, work: u64) -> ScaledAmount {
        ScaledAmount(self.revenue_per_work.0.wrapping_mul(work.into()).wrapping_sub(offset.0.0))
    }

    /// Returns `None` if the pool has no work.
    pub fn compute_share(&self, work: u64) -> Option<f64> {
        (self.total_work > 0).then(|| work as f64 / self.total_work as f64)
    }
}
