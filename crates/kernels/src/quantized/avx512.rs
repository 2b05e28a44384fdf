//! The product of two panels with AVX-512 VNNI.

use std::arch::x86_64::*;
use std::mem::transmute;

use super::product::TASK_ROW_COUNT;
use super::{HEADER_ROW_COUNT, PANEL_WIDTH, PanelRow};

/// The rows whose sums are held in registers.
const REGISTER_ROW_COUNT: usize = 8;

#[inline(always)]
fn load_vectors(row: &PanelRow) -> [__m512; 2] {
    // SAFETY: both types are 128 bytes without invalid bit patterns.
    unsafe { transmute::<PanelRow, [__m512; 2]>(*row) }
}

/// See [`super::product::PanelKernel`].
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512vnni")]
pub(super) fn multiply_panels(
    sums: &mut [PanelRow; PANEL_WIDTH],
    left: &[PanelRow],
    right: &[PanelRow],
    prefetch_address: &mut *const i8,
) {
    let mut prefetch_part = || {
        _mm_prefetch::<_MM_HINT_T1>(*prefetch_address);
        *prefetch_address = prefetch_address.wrapping_add(size_of::<PanelRow>() * REGISTER_ROW_COUNT / TASK_ROW_COUNT);
    };
    let splat_word = |word: f32| _mm512_set1_epi32(word.to_bits() as i32);
    for (group_index, sums) in sums.as_chunks_mut::<REGISTER_ROW_COUNT>().0.iter_mut().enumerate() {
        let first_row = group_index * REGISTER_ROW_COUNT;
        let mut products = [[_mm512_setzero_si512(); 2]; REGISTER_ROW_COUNT];
        for (row, products) in products.iter_mut().enumerate() {
            *products = [splat_word(left[1][first_row + row]); 2];
        }
        (0..HEADER_ROW_COUNT).for_each(|_| prefetch_part());
        for (left_step, right_step) in left[HEADER_ROW_COUNT..].iter().zip(&right[HEADER_ROW_COUNT..]) {
            prefetch_part();
            let right_codes = load_vectors(right_step);
            for (row, products) in products.iter_mut().enumerate() {
                let left_codes = splat_word(left_step[first_row + row]);
                for (product, right_codes) in products.iter_mut().zip(right_codes) {
                    *product = _mm512_dpbusd_epi32(*product, _mm512_castps_si512(right_codes), left_codes);
                }
            }
        }
        let right_scales = load_vectors(&right[0]);
        for (row, (sums, products)) in sums.iter_mut().zip(products).enumerate() {
            let (left_scale, mut vectors) = (_mm512_set1_ps(left[0][first_row + row]), load_vectors(sums));
            for half in 0..2 {
                let scaled = _mm512_mul_ps(_mm512_cvtepi32_ps(products[half]), right_scales[half]);
                vectors[half] = _mm512_fmadd_ps(scaled, left_scale, vectors[half]);
            }
            // SAFETY: as in `load_vectors`.
            *sums = unsafe { transmute::<[__m512; 2], PanelRow>(vectors) };
        }
    }
}
