//! The register-tiled inner loop of every product, instantiated per instruction set and element type.

use super::get_panel_width;
use crate::InstructionSet;

/// The number of depth steps between two software prefetches.
pub(super) const UNROLL_FACTOR: usize = 4;
/// The largest tile height of any instruction set.
pub(super) const MAX_TILE_ROW_COUNT: usize = 8;
/// The largest panel width of any element type.
pub(super) const MAX_PANEL_WIDTH: usize = get_panel_width::<f32>();

/// The operands of one tile. Strides count elements.
#[derive(Clone, Copy)]
pub struct Tile<T> {
    pub left: *const T,
    pub left_row_stride: usize,
    pub left_depth_stride: usize,
    pub right: *const T,
    pub right_depth_stride: usize,
    pub output: *mut T,
    pub output_row_stride: usize,
    pub depth: usize,
    /// Whether the chains start from `output` instead of zero.
    pub is_accumulating: bool,
    /// The start of memory to bring into the L2 cache meanwhile. It need not be valid.
    pub prefetch_address: *const u8,
    /// The bytes by which `prefetch_address` advances every [`UNROLL_FACTOR`] depth steps.
    pub prefetch_stride: usize,
}

/// Computes one tile of a fixed shape.
pub type Microkernel<T> = unsafe fn(&Tile<T>);

/// The microkernels of one instruction set and operand type.
pub struct MicrokernelSet<T: 'static> {
    pub lane_count: usize,
    /// The kernel for a tile of `r` rows and `v` vectors is at `[r - 1][v - 1]`.
    pub kernels: &'static [[Microkernel<T>; 2]],
    /// For each number of rows left in a panel, the next tile's height. It divides them evenly among the fewest tiles.
    pub tile_row_counts: [u8; MAX_PANEL_WIDTH + 1],
}

impl<T> MicrokernelSet<T> {
    const fn new(lane_count: usize, kernels: &'static [[Microkernel<T>; 2]]) -> Self {
        let mut tile_row_counts = [0; MAX_PANEL_WIDTH + 1];
        let mut row_count = 1;
        while row_count <= MAX_PANEL_WIDTH {
            tile_row_counts[row_count] = row_count.div_ceil(row_count.div_ceil(kernels.len())) as u8;
            row_count += 1;
        }
        Self { lane_count, kernels, tile_row_counts }
    }
}

/// Requests the cache line at `address`, which need not be valid, for the L2 cache.
#[inline(always)]
pub(super) fn prefetch_line(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: SSE is part of x86-64, and a prefetch never faults.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// Returns an integer or pointer unchanged. Unlike `black_box`, it leaves the value in a register.
macro_rules! hide_from_optimizer {
    ($value:expr) => {{
        #[cfg_attr(not(target_arch = "x86_64"), allow(unused_mut))]
        let mut value = $value;
        #[cfg(target_arch = "x86_64")]
        #[allow(unused_unsafe)]
        // SAFETY: the assembly is empty.
        unsafe {
            std::arch::asm!("/* {0} */", inout(reg) value, options(pure, readonly, nostack, preserves_flags));
        }
        value
    }};
}

/// Defines a module with one `MICROKERNELS` set from a vector type's `splat` and `multiply_add`.
macro_rules! define_microkernels {
    ($name:ident, $(#[$features:meta])? $scalar:ty, $vector:ty, rows: [$($row_count:literal),*],
     splat: |$value:ident| $splat:expr, multiply_add: |$left:ident, $right:ident, $sum:ident| $multiply_add:expr) => {
        mod $name {
            use super::*;

            const LANE_COUNT: usize = size_of::<$vector>() / size_of::<$scalar>();
            pub(super) static MICROKERNELS: MicrokernelSet<$scalar> =
                MicrokernelSet::new(LANE_COUNT, &[$([multiply_tile::<$row_count, 1>, multiply_tile::<$row_count, 2>]),*]);

            /// # Safety
            /// The CPU must have the enabled features, and `tile` must describe valid operands of `ROWS` rows,
            /// `VECTORS * LANE_COUNT` columns and `tile.depth` steps.
            $(#[$features])?
            unsafe fn multiply_tile<const ROWS: usize, const VECTORS: usize>(tile: &Tile<$scalar>) {
                let Tile { mut right, mut prefetch_address, .. } = *tile;
                // Four rows share a pointer and three offsets. If LLVM sees how they relate, it instead chains one
                // addition per row, which takes as long as the row's multiply-adds (journal/matrix-products.md).
                let get_row_offset = |row: usize| hide_from_optimizer!(row * tile.left_row_stride);
                let row_offsets = [0, get_row_offset(1), get_row_offset(2), get_row_offset(3)];
                let mut left_pointers = [tile.left, tile.left.wrapping_add(get_row_offset(4))];
                let get_output = |row: usize, vector: usize| {
                    tile.output.wrapping_add(row * tile.output_row_stride + vector * LANE_COUNT).cast::<$vector>()
                };
                // SAFETY: every access is inside the operands that the caller guarantees, and zero bits are valid.
                unsafe {
                    let mut sums: [[$vector; VECTORS]; ROWS] = std::mem::zeroed();
                    if tile.is_accumulating {
                        for (row, row_sums) in sums.iter_mut().enumerate() {
                            for (vector, sum) in row_sums.iter_mut().enumerate() {
                                *sum = get_output(row, vector).read_unaligned();
                            }
                        }
                    }
                    macro_rules! advance_depth {
                        () => {
                            let right_vectors = right.cast::<[$vector; VECTORS]>().read_unaligned();
                            for (row, row_sums) in sums.iter_mut().enumerate() {
                                let $value = *left_pointers[row / 4].add(row_offsets[row % 4]);
                                let $left = $splat;
                                for (sum, $right) in row_sums.iter_mut().zip(right_vectors) {
                                    let $sum = *sum;
                                    *sum = $multiply_add;
                                }
                            }
                            for left in left_pointers.iter_mut().take(ROWS.div_ceil(4)) {
                                *left = hide_from_optimizer!(left.wrapping_add(tile.left_depth_stride));
                            }
                            right = right.wrapping_add(tile.right_depth_stride);
                        };
                    }
                    for _ in 0..tile.depth / UNROLL_FACTOR {
                        prefetch_line(prefetch_address);
                        prefetch_address = prefetch_address.wrapping_add(tile.prefetch_stride);
                        for _ in 0..UNROLL_FACTOR {
                            advance_depth!();
                        }
                    }
                    for _ in 0..tile.depth % UNROLL_FACTOR {
                        advance_depth!();
                    }
                    for (row, row_sums) in sums.iter().enumerate() {
                        for (vector, sum) in row_sums.iter().enumerate() {
                            get_output(row, vector).write_unaligned(*sum);
                        }
                    }
                }
            }
        }
    };
}

define_microkernels!(portable_f32, f32, [f32; 4], rows: [1, 2, 3, 4, 5, 6, 7, 8],
    splat: |value| value,
    multiply_add: |left, right, sum| std::array::from_fn(|lane| left.mul_add(right[lane], sum[lane])));
define_microkernels!(portable_f64, f64, [f64; 2], rows: [1, 2, 3, 4, 5, 6, 7, 8],
    splat: |value| value,
    multiply_add: |left, right, sum| std::array::from_fn(|lane| left.mul_add(right[lane], sum[lane])));

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;
    use std::mem::transmute;

    use super::*;

    define_microkernels!(avx2_f32, #[target_feature(enable = "avx2,fma")] f32, __m256, rows: [1, 2, 3, 4, 5, 6],
        splat: |value| _mm256_set1_ps(value),
        multiply_add: |left, right, sum| _mm256_fmadd_ps(left, right, sum));
    define_microkernels!(avx2_f64, #[target_feature(enable = "avx2,fma")] f64, __m256d, rows: [1, 2, 3, 4, 5, 6],
        splat: |value| _mm256_set1_pd(value),
        multiply_add: |left, right, sum| _mm256_fmadd_pd(left, right, sum));
    define_microkernels!(avx512_f32, #[target_feature(enable = "avx512f")] f32, __m512,
        rows: [1, 2, 3, 4, 5, 6, 7, 8],
        splat: |value| _mm512_set1_ps(value),
        multiply_add: |left, right, sum| _mm512_fmadd_ps(left, right, sum));
    define_microkernels!(avx512_f64, #[target_feature(enable = "avx512f")] f64, __m512d,
        rows: [1, 2, 3, 4, 5, 6, 7, 8],
        splat: |value| _mm512_set1_pd(value),
        multiply_add: |left, right, sum| _mm512_fmadd_pd(left, right, sum));
    // Each f32 operand holds the bits of two bf16 values that are adjacent in depth.
    define_microkernels!(avx512_bf16, #[target_feature(enable = "avx512f,avx512bf16")] f32, __m512,
        rows: [1, 2, 3, 4, 5, 6, 7, 8],
        splat: |value| transmute::<__m512, __m512bh>(_mm512_set1_ps(value)),
        multiply_add: |left, right, sum| _mm512_dpbf16_ps(sum, left, transmute::<__m512, __m512bh>(right)));

    pub(super) static F32_SETS: [&MicrokernelSet<f32>; 3] =
        [&avx2_f32::MICROKERNELS, &avx512_f32::MICROKERNELS, &avx512_bf16::MICROKERNELS];
    pub(super) static F64_SETS: [&MicrokernelSet<f64>; 2] = [&avx2_f64::MICROKERNELS, &avx512_f64::MICROKERNELS];
}

/// Returns the f32 microkernels of the current instruction set, or the bf16 ones, which the CPU must support.
pub(super) fn get_f32_microkernels(is_bf16: bool) -> &'static MicrokernelSet<f32> {
    match (InstructionSet::get_current(), is_bf16) {
        #[cfg(target_arch = "x86_64")]
        (_, true) => x86::F32_SETS[2],
        #[cfg(target_arch = "x86_64")]
        (InstructionSet::Avx512 | InstructionSet::Avx512Bf16 | InstructionSet::Amx, _) => x86::F32_SETS[1],
        #[cfg(target_arch = "x86_64")]
        (InstructionSet::Avx2, _) => x86::F32_SETS[0],
        _ => &portable_f32::MICROKERNELS,
    }
}

/// Returns the f64 microkernels of the current instruction set.
pub(super) fn get_f64_microkernels() -> &'static MicrokernelSet<f64> {
    match InstructionSet::get_current() {
        #[cfg(target_arch = "x86_64")]
        InstructionSet::Avx512 | InstructionSet::Avx512Bf16 | InstructionSet::Amx => x86::F64_SETS[1],
        #[cfg(target_arch = "x86_64")]
        InstructionSet::Avx2 => x86::F64_SETS[0],
        _ => &portable_f64::MICROKERNELS,
    }
}
