//! The AVX-512 and AVX2 implementations of [`Vector`].

#![expect(
    clippy::undocumented_unsafe_blocks,
    reason = "one argument covers all: these types are used only after feature detection, and masks bound each access"
)]

use std::arch::x86_64::*;
use std::ops::{Add, Div, Mul, Sub};

use super::{LANE_COUNT, Vector};

#[derive(Clone, Copy)]
pub(crate) struct Avx512Vector(pub(crate) __m512);

implement_operators!(Avx512Vector, |left, right|
    Add::add => unsafe { _mm512_add_ps(left, right) },
    Sub::sub => unsafe { _mm512_sub_ps(left, right) },
    Mul::mul => unsafe { _mm512_mul_ps(left, right) },
    Div::div => unsafe { _mm512_div_ps(left, right) });

#[inline(always)]
fn get_prefix_mask(count: usize) -> __mmask16 {
    ((1u32 << count.min(LANE_COUNT)) - 1) as __mmask16
}

impl Vector for Avx512Vector {
    #[inline(always)]
    fn splat(value: f32) -> Self {
        Self(unsafe { _mm512_set1_ps(value) })
    }

    #[inline(always)]
    fn load(values: &[f32]) -> Self {
        Self(unsafe { _mm512_maskz_loadu_ps(get_prefix_mask(values.len()), values.as_ptr()) })
    }

    #[inline(always)]
    fn store(self, values: &mut [f32]) {
        unsafe { _mm512_mask_storeu_ps(values.as_mut_ptr(), get_prefix_mask(values.len()), self.0) }
    }

    #[inline(always)]
    fn multiply_add(self, factor: Self, addend: Self) -> Self {
        Self(unsafe { _mm512_fmadd_ps(self.0, factor.0, addend.0) })
    }

    #[inline(always)]
    fn select_max(self, other: Self) -> Self {
        Self(unsafe { _mm512_max_ps(self.0, other.0) })
    }

    #[inline(always)]
    fn select_min(self, other: Self) -> Self {
        Self(unsafe { _mm512_min_ps(self.0, other.0) })
    }

    #[inline(always)]
    fn keep_prefix(self, count: usize, other: Self) -> Self {
        Self(unsafe { _mm512_mask_blend_ps(get_prefix_mask(count), other.0, self.0) })
    }

    #[inline(always)]
    fn shift_into_exponent(self) -> Self {
        Self(unsafe { _mm512_castsi512_ps(_mm512_slli_epi32::<23>(_mm512_castps_si512(self.0))) })
    }

    #[inline(always)]
    fn swap_lanes<const DISTANCE: usize>(self) -> Self {
        Self(unsafe {
            match DISTANCE {
                8 => _mm512_shuffle_f32x4::<0x4e>(self.0, self.0),
                4 => _mm512_shuffle_f32x4::<0xb1>(self.0, self.0),
                2 => _mm512_permute_ps::<0x4e>(self.0),
                _ => _mm512_permute_ps::<0xb1>(self.0),
            }
        })
    }

    #[inline(always)]
    fn get_first_lane(self) -> f32 {
        unsafe { _mm512_cvtss_f32(self.0) }
    }
}

/// Lanes 0-7 and lanes 8-15.
#[derive(Clone, Copy)]
pub(crate) struct Avx2Vector([__m256; 2]);

/// Evaluates an intrinsic expression for both halves of an [`Avx2Vector`].
macro_rules! map_halves {
    ($half:ident => $body:expr) => {
        unsafe {
            [
                {
                    let $half = 0;
                    $body
                },
                {
                    let $half = 1;
                    $body
                },
            ]
        }
    };
}

implement_operators!(Avx2Vector, |left, right|
    Add::add => map_halves!(half => _mm256_add_ps(left[half], right[half])),
    Sub::sub => map_halves!(half => _mm256_sub_ps(left[half], right[half])),
    Mul::mul => map_halves!(half => _mm256_mul_ps(left[half], right[half])),
    Div::div => map_halves!(half => _mm256_div_ps(left[half], right[half])));

#[inline(always)]
fn get_prefix_masks(count: usize) -> [__m256i; 2] {
    let count = count.min(LANE_COUNT) as i32;
    map_halves!(half => _mm256_cmpgt_epi32(_mm256_set1_epi32(count - 8 * half), _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7)))
}

impl Vector for Avx2Vector {
    #[inline(always)]
    fn splat(value: f32) -> Self {
        Self([unsafe { _mm256_set1_ps(value) }; 2])
    }

    #[inline(always)]
    fn load(values: &[f32]) -> Self {
        let masks = get_prefix_masks(values.len());
        Self(map_halves!(half => _mm256_maskload_ps(values.as_ptr().wrapping_add(8 * half), masks[half])))
    }

    #[inline(always)]
    fn store(self, values: &mut [f32]) {
        let (masks, pointer) = (get_prefix_masks(values.len()), values.as_mut_ptr());
        map_halves!(half => _mm256_maskstore_ps(pointer.wrapping_add(8 * half), masks[half], self.0[half]));
    }

    #[inline(always)]
    fn multiply_add(self, factor: Self, addend: Self) -> Self {
        Self(map_halves!(half => _mm256_fmadd_ps(self.0[half], factor.0[half], addend.0[half])))
    }

    #[inline(always)]
    fn select_max(self, other: Self) -> Self {
        Self(map_halves!(half => _mm256_max_ps(self.0[half], other.0[half])))
    }

    #[inline(always)]
    fn select_min(self, other: Self) -> Self {
        Self(map_halves!(half => _mm256_min_ps(self.0[half], other.0[half])))
    }

    #[inline(always)]
    fn keep_prefix(self, count: usize, other: Self) -> Self {
        let masks = get_prefix_masks(count);
        Self(map_halves!(half => _mm256_blendv_ps(other.0[half], self.0[half], _mm256_castsi256_ps(masks[half]))))
    }

    #[inline(always)]
    fn shift_into_exponent(self) -> Self {
        Self(map_halves!(half => _mm256_castsi256_ps(_mm256_slli_epi32::<23>(_mm256_castps_si256(self.0[half])))))
    }

    #[inline(always)]
    fn swap_lanes<const DISTANCE: usize>(self) -> Self {
        Self(map_halves!(half => match DISTANCE {
            8 => self.0[1 - half],
            4 => _mm256_permute2f128_ps::<1>(self.0[half], self.0[half]),
            2 => _mm256_permute_ps::<0x4e>(self.0[half]),
            _ => _mm256_permute_ps::<0xb1>(self.0[half]),
        }))
    }

    #[inline(always)]
    fn get_first_lane(self) -> f32 {
        unsafe { _mm256_cvtss_f32(self.0[0]) }
    }
}
