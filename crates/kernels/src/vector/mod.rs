//! A 16-lane f32 vector with the same results on every instruction set, for the row-wise kernels.

use std::ops::{Add, Div, Mul, Sub};

/// The number of lanes, and so of partial sums in a reduction.
pub(crate) const LANE_COUNT: usize = 16;

/// Lane-wise IEEE operations. An x86 implementation may be used only inside [`dispatch_vector`].
pub(crate) trait Vector:
    Copy + Add<Output = Self> + Sub<Output = Self> + Mul<Output = Self> + Div<Output = Self>
{
    fn splat(value: f32) -> Self;
    /// Loads up to 16 leading values. Missing lanes are zero.
    fn load(values: &[f32]) -> Self;
    /// Stores up to 16 leading values.
    fn store(self, values: &mut [f32]);
    fn multiply_add(self, factor: Self, addend: Self) -> Self;
    /// Returns `other` in lanes where the values are equal or unordered.
    fn select_max(self, other: Self) -> Self;
    /// Returns `other` in lanes where the values are equal or unordered.
    fn select_min(self, other: Self) -> Self;
    /// Keeps the first `count` lanes and takes the rest from `other`.
    fn keep_prefix(self, count: usize, other: Self) -> Self;
    /// Shifts each lane's bits left by 23, into the exponent field.
    fn shift_into_exponent(self) -> Self;
    /// Exchanges each lane `i` with lane `i ^ DISTANCE`, for a distance of 8, 4, 2 or 1.
    fn swap_lanes<const DISTANCE: usize>(self) -> Self;
    fn get_first_lane(self) -> f32;

    /// Returns the sum of all lanes, in every lane.
    #[inline(always)]
    fn reduce_sum(self) -> Self {
        let sum = self + self.swap_lanes::<8>();
        let sum = sum + sum.swap_lanes::<4>();
        let sum = sum + sum.swap_lanes::<2>();
        sum + sum.swap_lanes::<1>()
    }

    /// Returns the largest of all lanes, in every lane.
    #[inline(always)]
    fn reduce_max(self) -> Self {
        let max = self.select_max(self.swap_lanes::<8>());
        let max = max.select_max(max.swap_lanes::<4>());
        let max = max.select_max(max.swap_lanes::<2>());
        max.select_max(max.swap_lanes::<1>())
    }

    /// Returns `2^x` within 3e-7 relative error. `x` is clamped to ±100, which avoids subnormals; NaN is preserved.
    #[inline(always)]
    fn compute_exp2(self) -> Self {
        /// Adding this rounds to an integer and leaves the biased exponent in the low mantissa bits.
        const ROUNDING_OFFSET: f32 = 12_582_912.0 + 127.0;
        /// The Taylor coefficients `ln(2)^n / n!`, from n = 6 down to 0.
        const COEFFICIENTS: [f32; 7] =
            [1.540_353e-4, 1.333_355_8e-3, 9.618_129e-3, 5.550_411e-2, 0.240_226_5, std::f32::consts::LN_2, 1.0];
        let clamped = Self::splat(100.0).select_min(Self::splat(-100.0).select_max(self));
        let shifted = clamped + Self::splat(ROUNDING_OFFSET);
        let fraction = clamped - (shifted - Self::splat(ROUNDING_OFFSET));
        let mut polynomial = Self::splat(COEFFICIENTS[0]);
        for &coefficient in &COEFFICIENTS[1..] {
            polynomial = polynomial.multiply_add(fraction, Self::splat(coefficient));
        }
        polynomial * shifted.shift_into_exponent()
    }
}

/// Evaluates an expression with `$vector` bound to the current instruction set's [`Vector`] type.
/// Every function that takes that type must be `#[inline(always)]`.
macro_rules! dispatch_vector {
    ($vector:ident => $body:expr) => {
        match $crate::InstructionSet::get_current() {
            #[cfg(target_arch = "x86_64")]
            $crate::InstructionSet::Avx512 | $crate::InstructionSet::Avx512Bf16 | $crate::InstructionSet::Amx => {
                type $vector = $crate::vector::Avx512Vector;
                // SAFETY: the CPU supports the current instruction set.
                unsafe {
                    $crate::dispatch::run_with_avx512(
                        #[inline(always)]
                        || $body,
                    )
                }
            }
            #[cfg(target_arch = "x86_64")]
            $crate::InstructionSet::Avx2 => {
                type $vector = $crate::vector::Avx2Vector;
                // SAFETY: the CPU supports the current instruction set.
                unsafe {
                    $crate::dispatch::run_with_avx2(
                        #[inline(always)]
                        || $body,
                    )
                }
            }
            _ => {
                type $vector = $crate::vector::PortableVector;
                $body
            }
        }
    };
}
pub(crate) use dispatch_vector;

/// Runs a block for each 16-lane `$range` of `0..$length`. It is expanded twice, for whole vectors and for the
/// remainder, so that the main loop has no masks.
macro_rules! for_each_vector {
    ($range:ident in $length:expr => $body:block) => {{
        let length: usize = $length;
        let whole_length = length - length % $crate::vector::LANE_COUNT;
        let mut start = 0;
        while start < whole_length {
            let $range = || start..start + $crate::vector::LANE_COUNT;
            $body
            start += $crate::vector::LANE_COUNT;
        }
        if whole_length < length {
            let $range = || whole_length..length;
            $body
        }
    }};
}
pub(crate) use for_each_vector;

/// Implements the four arithmetic operators from one expression each.
macro_rules! implement_operators {
    ($vector:ident, |$left:ident, $right:ident| $($operator:ident::$method:ident => $body:expr),*) => {
        $(impl $operator for $vector {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                let ($left, $right) = (self.0, other.0);
                Self($body)
            }
        })*
    };
}

#[derive(Clone, Copy)]
pub(crate) struct PortableVector([f32; LANE_COUNT]);

implement_operators!(PortableVector, |left, right|
    Add::add => std::array::from_fn(|lane| left[lane] + right[lane]),
    Sub::sub => std::array::from_fn(|lane| left[lane] - right[lane]),
    Mul::mul => std::array::from_fn(|lane| left[lane] * right[lane]),
    Div::div => std::array::from_fn(|lane| left[lane] / right[lane]));

impl Vector for PortableVector {
    fn splat(value: f32) -> Self {
        Self([value; LANE_COUNT])
    }

    fn load(values: &[f32]) -> Self {
        Self(std::array::from_fn(|lane| values.get(lane).copied().unwrap_or(0.0)))
    }

    fn store(self, values: &mut [f32]) {
        values.iter_mut().zip(self.0).for_each(|(value, lane)| *value = lane);
    }

    fn multiply_add(self, factor: Self, addend: Self) -> Self {
        Self(std::array::from_fn(|lane| self.0[lane].mul_add(factor.0[lane], addend.0[lane])))
    }

    fn select_max(self, other: Self) -> Self {
        Self(std::array::from_fn(|lane| if self.0[lane] > other.0[lane] { self.0[lane] } else { other.0[lane] }))
    }

    fn select_min(self, other: Self) -> Self {
        Self(std::array::from_fn(|lane| if self.0[lane] < other.0[lane] { self.0[lane] } else { other.0[lane] }))
    }

    fn keep_prefix(self, count: usize, other: Self) -> Self {
        Self(std::array::from_fn(|lane| if lane < count { self.0[lane] } else { other.0[lane] }))
    }

    fn shift_into_exponent(self) -> Self {
        Self(self.0.map(|value| f32::from_bits(value.to_bits() << 23)))
    }

    fn swap_lanes<const DISTANCE: usize>(self) -> Self {
        Self(std::array::from_fn(|lane| self.0[lane ^ DISTANCE]))
    }

    fn get_first_lane(self) -> f32 {
        self.0[0]
    }
}

#[cfg(target_arch = "x86_64")]
mod x86;
#[cfg(target_arch = "x86_64")]
pub(crate) use x86::{Avx2Vector, Avx512Vector};
