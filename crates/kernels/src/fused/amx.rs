//! Products of tiles on Intel's Advanced Matrix Extensions, for which stable Rust has no intrinsics.
//!
//! Registers 0 to 3 hold the quadrants of the 32 x 32 sums, 4 and 5 the halves of a row tile, and 6 and 7 those of a
//! pair tile.

use std::arch::asm;
use std::marker::PhantomData;

use super::{TILE_SIZE, Tile};
use crate::WriteMode;
use crate::vector::LANE_COUNT;

/// The operand of `ldtilecfg`.
#[repr(C, align(64))]
struct TileConfig {
    palette: u8,
    reserved: [u8; 15],
    row_byte_counts: [u16; 16],
    row_counts: [u8; 16],
}

static TILE_CONFIG: TileConfig = TileConfig {
    palette: 1,
    reserved: [0; 15],
    row_byte_counts: [64, 64, 64, 64, 64, 64, 64, 64, 0, 0, 0, 0, 0, 0, 0, 0],
    row_counts: [16, 16, 16, 16, 16, 16, 16, 16, 0, 0, 0, 0, 0, 0, 0, 0],
};

/// This thread's configured registers. Dropping it releases them, so that context switches need not save them.
pub(super) struct TileRegisters(PhantomData<*const ()>);

impl TileRegisters {
    /// # Safety
    /// The current instruction set must be `Amx`, and this thread must have no other instance.
    pub unsafe fn configure() -> Self {
        // SAFETY: the operand is a valid configuration.
        unsafe { asm!("ldtilecfg [{}]", in(reg) &TILE_CONFIG, options(nostack, readonly, preserves_flags)) };
        Self(PhantomData)
    }

    /// Writes or adds the products of `operands`, each a row tile and a pair tile, to the 32 x 32 matrix at the start of
    /// `output`.
    #[inline(always)]
    pub fn multiply_tiles<'a>(
        &mut self,
        (output, row_stride): (&mut [f32], usize),
        operands: impl Iterator<Item = (&'a Tile, &'a Tile)>,
        mode: WriteMode,
    ) {
        assert!(output.len() >= (TILE_SIZE - 1) * row_stride + TILE_SIZE);
        let (top, byte_stride) = (output.as_mut_ptr(), row_stride * size_of::<f32>());
        let bottom = top.wrapping_add(LANE_COUNT * row_stride);
        // SAFETY: the registers are configured and the compiler never uses them. Each load or store covers 16 rows of
        // 64 bytes, inside a tile or inside the 32 rows that the assertion covers.
        unsafe {
            if mode == WriteMode::Add {
                asm!(
                    "tileloadd tmm0, [{0} + {2}]",
                    "tileloadd tmm1, [{0} + {2} + 64]",
                    "tileloadd tmm2, [{1} + {2}]",
                    "tileloadd tmm3, [{1} + {2} + 64]",
                    in(reg) top, in(reg) bottom, in(reg) byte_stride,
                    options(nostack, readonly, preserves_flags),
                );
            } else {
                asm!("tilezero tmm0", "tilezero tmm1", "tilezero tmm2", "tilezero tmm3", options(nostack, nomem));
            }
            for (left, right) in operands {
                asm!(
                    "tileloadd tmm4, [{0} + {2}]",
                    "tileloadd tmm6, [{1} + 2 * {2}]",
                    "tdpbf16ps tmm0, tmm4, tmm6",
                    "tileloadd tmm7, [{1} + 2 * {2} + 64]",
                    "tdpbf16ps tmm1, tmm4, tmm7",
                    "tileloadd tmm5, [{0} + {2} + 1024]",
                    "tdpbf16ps tmm2, tmm5, tmm6",
                    "tdpbf16ps tmm3, tmm5, tmm7",
                    in(reg) left, in(reg) right, in(reg) 64_usize,
                    options(nostack, readonly, preserves_flags),
                );
            }
            asm!(
                "tilestored [{0} + {2}], tmm0",
                "tilestored [{0} + {2} + 64], tmm1",
                "tilestored [{1} + {2}], tmm2",
                "tilestored [{1} + {2} + 64], tmm3",
                in(reg) top, in(reg) bottom, in(reg) byte_stride,
                options(nostack, preserves_flags),
            );
        }
    }
}

impl Drop for TileRegisters {
    fn drop(&mut self) {
        // SAFETY: the CPU has AMX, and no other instance uses the registers.
        unsafe { asm!("tilerelease", options(nostack, nomem, preserves_flags)) };
    }
}
