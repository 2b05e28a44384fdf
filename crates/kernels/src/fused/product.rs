//! The product of a row of tiles with a column of tiles, which prefetches the operands of later products meanwhile.

use std::arch::x86_64::*;
use std::mem::transmute;
use std::ops::Range;

use super::amx::TileRegisters;
use super::tile::transpose_pair_tile;
use super::{TILE_LENGTH, TILE_SIZE, Tile};
use crate::vector::LANE_COUNT;
use crate::{Buffer, InstructionSet, WriteMode};

/// The rows whose sums are held in registers.
const REGISTER_ROW_COUNT: usize = 8;
/// The depth steps of a tile, each of which covers two bf16 values.
const STEP_COUNT: usize = TILE_SIZE / 2;
const CACHE_LINE_SIZE: usize = 64;
/// The bytes that are prefetched in [`STEP_COUNT`] steps, which take 128 cycles: about a core's memory bandwidth.
const PREFETCH_BYTE_COUNT: usize = 8 * CACHE_LINE_SIZE;
/// The bytes that are prefetched for each pair of tiles that AMX multiplies.
const AMX_PREFETCH_BYTE_COUNT: usize = 2 * PREFETCH_BYTE_COUNT;
/// The distance by which prefetches lead at the start of a pass.
const INITIAL_PREFETCH_BYTE_COUNT: usize = 16 << 10;

/// Computes products, and holds the queue of memory that they prefetch into the L2 cache.
pub(super) struct Multiplier {
    addresses: Range<*const u8>,
    later_addresses: std::vec::IntoIter<Range<*const u8>>,
    /// Present on a CPU with AMX.
    registers: Option<TileRegisters>,
}

/// The memory that a pass will use, in that order.
pub(super) struct PrefetchPlan(Vec<Range<*const u8>>);

impl PrefetchPlan {
    pub fn new() -> Self {
        Self(Vec::with_capacity(128))
    }

    /// Appends arrays that are traversed together in `part_count` equal parts.
    pub fn add_arrays<T, const N: usize>(&mut self, part_count: usize, arrays: [&[T]; N]) {
        for part in 0..part_count {
            for array in arrays {
                let length = array.len() / part_count;
                let Range { start, end } = array[part * length..][..length].as_ptr_range();
                self.0.extend((length > 0).then(|| start.cast()..end.cast()));
            }
        }
    }

    #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
    pub fn start_prefetching(self) -> Multiplier {
        // SAFETY: the instruction set is `Amx`, and a pass has one multiplier.
        let registers =
            (InstructionSet::get_current() == InstructionSet::Amx).then(|| unsafe { TileRegisters::configure() });
        let addresses = std::ptr::null()..std::ptr::null();
        let mut multiplier = Multiplier { addresses, later_addresses: self.0.into_iter(), registers };
        multiplier.prefetch_bytes(INITIAL_PREFETCH_BYTE_COUNT);
        multiplier
    }
}

/// A left operand of 32 rows: every `stride`-th tile of `tiles`. They are row tiles, or the pair tiles of the
/// operand's transpose if `is_transposed`.
#[derive(Clone, Copy)]
pub(super) struct LeftTiles<'a> {
    tiles: &'a [Tile],
    stride: usize,
    is_transposed: bool,
}

pub(super) fn select_rows(tiles: &[Tile], stride: usize) -> LeftTiles<'_> {
    LeftTiles { tiles, stride, is_transposed: false }
}

/// Returns [`WriteMode::Overwrite`] for the first term of a sum.
pub(super) fn get_write_mode(term_index: usize) -> WriteMode {
    if term_index == 0 { WriteMode::Overwrite } else { WriteMode::Add }
}

impl Multiplier {
    #[inline(always)]
    fn take_prefetch_address(&mut self) -> Option<*const u8> {
        if self.addresses.is_empty() {
            self.addresses = self.later_addresses.next()?;
        }
        let address = self.addresses.start;
        self.addresses.start = address.wrapping_add(PREFETCH_BYTE_COUNT);
        Some(address)
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
    fn prefetch_bytes(&mut self, byte_count: usize) {
        for _ in 0..byte_count / PREFETCH_BYTE_COUNT {
            let Some(address) = self.take_prefetch_address() else { break };
            for offset in (0..PREFETCH_BYTE_COUNT).step_by(CACHE_LINE_SIZE) {
                _mm_prefetch::<_MM_HINT_T1>(address.wrapping_add(offset).cast());
            }
        }
    }

    /// Returns the transpose of the pair tiles `tiles`. AMX reads only row tiles, which it gets in `scratch`.
    #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
    pub fn select_transpose<'a>(&self, tiles: &'a [Tile], scratch: &'a mut Option<Buffer>) -> LeftTiles<'a> {
        if self.registers.is_none() {
            return LeftTiles { tiles, stride: 1, is_transposed: true };
        }
        let length = tiles.len() * TILE_LENGTH;
        scratch.take_if(|buffer| buffer.len() < length);
        let row_tiles = scratch.get_or_insert_with(|| Buffer::allocate(length))[..length].as_chunks_mut().0;
        row_tiles.iter_mut().zip(tiles).for_each(|(destination, source)| transpose_pair_tile(destination, source));
        select_rows(row_tiles, 1)
    }

    /// Writes or adds the product of `left` and the pair tiles `right` to the 32 x 32 matrix at the start of `output`.
    #[inline]
    #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
    pub fn multiply_tiles(&mut self, output: (&mut [f32], usize), left: LeftTiles, right: &[Tile], mode: WriteMode) {
        match &mut self.registers {
            _ if left.is_transposed => self.multiply_vectors::<true>(output, left, right, mode),
            None => self.multiply_vectors::<false>(output, left, right, mode),
            Some(registers) => {
                let operands = right.iter().enumerate().map(|(index, right)| (&left.tiles[index * left.stride], right));
                registers.multiply_tiles(output, operands, mode);
                self.prefetch_bytes(right.len() * AMX_PREFETCH_BYTE_COUNT);
            }
        }
    }

    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512bf16")]
    fn multiply_vectors<const IS_TRANSPOSED: bool>(
        &mut self,
        (output, row_stride): (&mut [f32], usize),
        left: LeftTiles,
        right: &[Tile],
        mode: WriteMode,
    ) {
        assert!(output.len() >= (TILE_SIZE - 1) * row_stride + TILE_SIZE);
        let (left_row_stride, left_step_stride) = if IS_TRANSPOSED { (1, TILE_SIZE) } else { (STEP_COUNT, 1) };
        for first_row in (0..TILE_SIZE).step_by(REGISTER_ROW_COUNT) {
            let mut sums = [[_mm512_setzero_ps(); 2]; REGISTER_ROW_COUNT];
            for (index, right_tile) in right.iter().enumerate() {
                let mut left_pointer = left.tiles[index * left.stride][first_row * left_row_stride..].as_ptr();
                let mut right_pointer = right_tile.as_ptr();
                let mut prefetch_address = self.take_prefetch_address().unwrap_or(right_pointer.cast());
                for _ in 0..PREFETCH_BYTE_COUNT / CACHE_LINE_SIZE {
                    _mm_prefetch::<_MM_HINT_T1>(prefetch_address.cast());
                    prefetch_address = prefetch_address.wrapping_add(CACHE_LINE_SIZE);
                    for _ in 0..STEP_COUNT * CACHE_LINE_SIZE / PREFETCH_BYTE_COUNT {
                        // SAFETY: rows below 32 and steps below 16 are inside both tiles, and all bits are valid.
                        unsafe {
                            let right_pairs = right_pointer.cast::<[__m512bh; 2]>().read_unaligned();
                            for (row, row_sums) in sums.iter_mut().enumerate() {
                                let left_pair = _mm512_set1_ps(*left_pointer.add(row * left_row_stride));
                                for (sum, pairs) in row_sums.iter_mut().zip(right_pairs) {
                                    *sum = _mm512_dpbf16_ps(*sum, transmute::<__m512, __m512bh>(left_pair), pairs);
                                }
                            }
                        }
                        left_pointer = left_pointer.wrapping_add(left_step_stride);
                        right_pointer = right_pointer.wrapping_add(TILE_SIZE);
                    }
                }
            }
            let pointer = output.as_mut_ptr();
            let get_address =
                |row: usize, half: usize| pointer.wrapping_add((first_row + row) * row_stride + half * LANE_COUNT);
            if mode == WriteMode::Add {
                for (row, row_sums) in sums.iter_mut().enumerate() {
                    for (half, sum) in row_sums.iter_mut().enumerate() {
                        // SAFETY: the assertion covers 32 rows of 32 values.
                        *sum = _mm512_add_ps(*sum, unsafe { _mm512_loadu_ps(get_address(row, half)) });
                    }
                }
            }
            for (row, row_sums) in sums.iter().enumerate() {
                for (half, sum) in row_sums.iter().enumerate() {
                    // SAFETY: as above.
                    unsafe { _mm512_storeu_ps(get_address(row, half), *sum) };
                }
            }
        }
    }
}
