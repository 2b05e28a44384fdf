//! The product of two panels with AVX2, which multiplies pairs of 16-bit integers. Its 8-bit instruction would saturate.

use std::arch::x86_64::*;
use std::mem::transmute;

use super::operand::MAX_STEP_COUNT;
use super::product::TASK_ROW_COUNT;
use super::{HEADER_ROW_COUNT, PANEL_WIDTH, PanelRow};

/// The rows and columns whose sums are held in registers.
const REGISTER_ROW_COUNT: usize = 4;
const REGISTER_COLUMN_COUNT: usize = 16;
const TILES_PER_TASK_PANEL: usize = TASK_ROW_COUNT * PANEL_WIDTH / (REGISTER_ROW_COUNT * REGISTER_COLUMN_COUNT);

#[inline(always)]
fn load_vectors(row: &PanelRow, half: usize) -> [__m256; 2] {
    // SAFETY: both types are 64 bytes without invalid bit patterns.
    unsafe { transmute::<[f32; REGISTER_COLUMN_COUNT], [__m256; 2]>(row.as_chunks().0[half]) }
}

/// Adds the dot products of pairs to `sums`. With intrinsics, LLVM regroups the additions and spills their operands.
#[inline]
#[target_feature(enable = "avx2")]
fn add_pair_products(sums: &mut __m256i, left: __m256i, right: __m256i) {
    // SAFETY: the CPU has AVX2, and the instructions use only the given registers.
    unsafe {
        std::arch::asm!(
            "vpmaddwd {products}, {left}, {right}",
            "vpaddd {sums}, {sums}, {products}",
            products = out(ymm_reg) _,
            left = in(ymm_reg) left,
            right = in(ymm_reg) right,
            sums = inout(ymm_reg) *sums,
            options(nostack, preserves_flags),
        );
    }
}

/// See [`super::product::PanelKernel`].
#[target_feature(enable = "avx2,fma")]
pub(super) fn multiply_panels(
    sums: &mut [PanelRow; PANEL_WIDTH],
    left: &[PanelRow],
    right: &[PanelRow],
    prefetch_address: &mut *const i8,
) {
    // For each step, the even and the odd codes of each row, as pairs of 16 bits.
    let mut left_pairs = [[[0i32; REGISTER_ROW_COUNT]; 2]; MAX_STEP_COUNT];
    let mut address = *prefetch_address;
    for (group_index, sums) in sums.as_chunks_mut::<REGISTER_ROW_COUNT>().0.iter_mut().enumerate() {
        let first_row = group_index * REGISTER_ROW_COUNT;
        for (pairs, step) in left_pairs.iter_mut().zip(&left[HEADER_ROW_COUNT..]) {
            // SAFETY: all three types are 16 bytes without invalid bit patterns.
            unsafe {
                let codes = transmute::<[f32; REGISTER_ROW_COUNT], __m128i>(step.as_chunks().0[group_index]);
                let widened = [_mm_srai_epi16::<8>(_mm_slli_epi16::<8>(codes)), _mm_srai_epi16::<8>(codes)];
                *pairs = transmute::<[__m128i; 2], [[i32; REGISTER_ROW_COUNT]; 2]>(widened);
            }
        }
        for half in 0..PANEL_WIDTH / REGISTER_COLUMN_COUNT {
            let mut products = [[_mm256_setzero_si256(); 2]; REGISTER_ROW_COUNT];
            for (row, products) in products.iter_mut().enumerate() {
                *products = [_mm256_set1_epi32(left[1][first_row + row].to_bits() as i32); 2];
            }
            for (left_step, right_step) in left_pairs.iter().zip(&right[HEADER_ROW_COUNT..]) {
                _mm_prefetch::<_MM_HINT_T1>(address);
                address = address.wrapping_add(size_of::<PanelRow>() / TILES_PER_TASK_PANEL);
                let [first, second] = load_vectors(right_step, half);
                for (parity, left_pairs) in left_step.iter().enumerate() {
                    let widen_codes = |codes| match parity {
                        0 => _mm256_and_si256(_mm256_castps_si256(codes), _mm256_set1_epi16(0xff)),
                        _ => _mm256_srli_epi16::<8>(_mm256_castps_si256(codes)),
                    };
                    let right_pairs = [widen_codes(first), widen_codes(second)];
                    for (products, left_pair) in products.iter_mut().zip(left_pairs) {
                        let left_pair = _mm256_set1_epi32(*left_pair);
                        for (product, right_pairs) in products.iter_mut().zip(right_pairs) {
                            add_pair_products(product, left_pair, right_pairs);
                        }
                    }
                }
            }
            let right_scales = load_vectors(&right[0], half);
            for (row, (sums, products)) in sums.iter_mut().zip(products).enumerate() {
                let (left_scale, mut vectors) = (_mm256_set1_ps(left[0][first_row + row]), load_vectors(sums, half));
                for index in 0..2 {
                    let scaled = _mm256_mul_ps(_mm256_cvtepi32_ps(products[index]), right_scales[index]);
                    vectors[index] = _mm256_fmadd_ps(scaled, left_scale, vectors[index]);
                }
                // SAFETY: as in `load_vectors`.
                sums.as_chunks_mut().0[half] =
                    unsafe { transmute::<[__m256; 2], [f32; REGISTER_COLUMN_COUNT]>(vectors) };
            }
        }
    }
    *prefetch_address = address;
}
