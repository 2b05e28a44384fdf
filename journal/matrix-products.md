# Matrix products

## Problem

Replicas must get the same bits from `Update` and `Fold` on every CPU and thread count, and an answer must not depend on
what else is in its batch. Library GEMMs split the inner dimension differently by shape and instruction set. Products
are also about 70% of a training pass at width 128 and 95% at width 2,048 (`perf`), so the replacement has to be fast.

## Decision

Every output element is one FMA chain in ascending order of the inner index. A depth block reloads the partial sum from
the output, so blocking, tiling and threading cannot change any bit, and the test oracle is a three-line scalar loop.
There is no `alpha` or `beta`, because scaling a partial sum would make the result depend on the block size.

- The tile is 8 x 2 vectors with AVX-512 and 6 x 2 with AVX2. 32 columns divide 128, 352 and the head width.
- The left operand is broadcast from any strides, so it is rarely packed. The right one is packed into panels whose
  rows are 128 bytes on every instruction set. Weights are packed once per version and direction, on first use.
- A bf16 pair is stored in the bits of an f32, so bf16 reuses the whole driver with another microkernel.
- The design proposed `pulp`. We use `std::arch` directly: the row kernels need 16 lanes on every instruction set
  whatever the native width, and the bf16 kernel needs its intrinsics anyway. `pulp` was not measured.

## How we measured

The machine (32 vCPUs of AMD Zen 5) ran a load of 30 to 100 throughout, and the same binary varied by a factor of two
from one second to the next. Alternating runs could not resolve 3%. So all variants of `time_passes` ran **at the same
time, pinned to one core**, where they get equal CPU shares under equal interference, and we compared mean throughput.
Each figure below is a separate core. Ratios are against the variant without the change.

## What each change gained

Width 128, one sequence, bf16, 8 or 16 microbatches in flight, unless stated.

| Change | Ratio | Kept |
| --- | --- | --- |
| Prefetch the next output tile | 1.14, 1.16, 1.20 | yes |
| The same, only for outputs of 8,192 elements or more (against always) | 0.99, 1.00, 0.99 | no |
| Prefetch the next block of packed weights, width 2,048: bf16; f32 | 1.05, 1.05; 1.07, 1.07 | yes |
| Huge pages for large buffers, width 2,048: bf16; f32 | 0.98, 1.00; 1.09, 1.14 | yes |
| Row offsets hidden with `black_box` | 0.98, 0.95, 0.97 | no |
| Row offsets hidden with an empty `asm!` | 1.04, 1.04, 1.02 | yes |
| The same with AVX2 | 1.01, 0.99, 1.02 | |
| Tiles of 11 rows instead of 8: width 128; width 1,024 | 0.98, 0.97, 0.96; 1.02, 1.03, 0.98 | no |
| Attention in blocks of 32 queries instead of 16 | 1.01, 1.03, 1.01 | yes |
| Right block of 48 KB instead of 256 KB | 1.01, 1.02, 1.01 | no: it cannot hold a 512-deep panel |
| Right block of 128 KB; 512 KB, width 2,048 | 0.99, 1.03; 0.99, 0.99 | no |
| Depth block 256; 1,024 instead of 512, width 2,048 | 1.01, 1.01; 1.02, 1.03 | no: 1,024 lost up to 10% at 2,048³ |
| Copy left rows that are 8 KB apart, 2,048³ in f32 | 1.00, 1.00 | no |
| No masked loads from dangling pointers, width 200 (with the 32-query blocks) | 1.20, 1.12, 1.21 | yes |

## Wrong guesses and surprises

- We expected left rows with a power-of-two stride to thrash the cache, and wrote a copy for them. It gained nothing.
- We expected output prefetches to be overhead at width 128. They are the largest single gain: every output buffer has
  left the L1 cache, and usually the L2 cache, since its last use.
- LLVM turned `left[row * stride]` into eight dependent additions per depth step, as many cycles as the 16 FMAs take.
  `black_box` on the offsets was slower than the problem; an empty `asm!` fixed it.
- Ragged shapes spent 16% of their time in bf16 packing, against 5% for round ones. `slice.get(n..).unwrap_or_default()`
  gives a dangling pointer, and a fully masked load from an unmapped address is legal but slow.

## Not tried

Reading several panels at once in matrix-vector products. Shared left operands and bf16 attention exist only for small
stages (`small-stage-passes.md`); the table above predates that path.
