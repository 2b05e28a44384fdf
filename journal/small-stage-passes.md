# Passes of small stages

## Problem

In a cluster on one machine, the compute thread took 96 ms per node and step for 51 microbatches of the stand-in model,
1.9 ms each. The same passes take 0.63 ms with warm caches, and their products alone about 0.4 ms at the bf16 peak.
`perf` gave the bf16 microkernel 39% of the thread, packing 13%, tape conversions 9%, f32 attention products 8% and the
kernel 7%.

Packing 266,000 values should take a few microseconds from the cache, so the rest was waiting for memory. A replica runs 51
forward passes, then 51 backward passes, then the deferred weight gradients. Each weight tape was 1.06 MB of f32 in a
dozen buffers, written and read with no prefetching, by loops that had no arithmetic to overlap with the misses.

## Decision

`crates/kernels/src/fused` runs a whole block on 32 x 32 bf16 tiles.

- **One layout.** A product's epilogue rounds its sums straight into the tape, and the next product reads them there.
  The backward pass overwrites each tile with its gradient and pairs its rows in place, so the weight gradient is only
  products. A weight tape takes 0.53 MB.
- **Prefetching in the microkernel.** A pass lists the memory that it will use, in order, and the microkernel requests
  eight lines of that list for every 256 dot-product instructions.
- **Attention in bf16**, with transposed scores so that the softmax needs no horizontal reduction. The forward pass
  keeps each softmax's normalizer. `exp2` is a cubic and the sigmoid uses `vrcp14ps`, both well inside bf16's error.
- **Retained memory.** Tapes, packed weights and the gradient sum come from a process-wide arena on huge pages. The
  per-thread pool was the wrong owner: it held at most 64 MiB, against 157 MB of tapes at 410 microbatches, and a buffer
  that another thread dropped never came back. The warm-up pass touches the expected share.
- **Idle-time preparation.** Weights are packed and the sum is zeroed when a version arrives, not by the first
  microbatch, whose forward pass took 1.9 ms against 0.5 ms for later ones on separate machines.
- **Fewer jobs.** While passes are queued, up to three weight gradients of the stand-in share a job and a wake-up.

The general path remains for other CPUs, f32, ragged shapes and products that are large enough for threads.

## What each change gained

`time_passes {} 1 IN_FLIGHT best 1 3`, with both variants at the same time on one core of a machine at a load of about
100 (see `matrix-products.md`). Each figure is the throughput ratio on one core.

| Change | Ratio |
| --- | --- |
| Fused block, 51 microbatches in flight | 1.66, 1.80, 1.73 |
| Fused block, 1 in flight | 1.48, 1.60, 1.64 |
| Fused block, 1 in flight, fastest pass: 622 to 462 µs; 730 to 515; 630 to 460 | 1.35, 1.42, 1.37 |
| Then huge pages for the whole heap (`glibc.malloc.hugetlb=1`), 51 in flight | 1.13, 1.11, 1.14, 1.08, 1.37, 1.12 |
| The arena instead, and recycled output buffers, against the fused block alone, 51 in flight | 1.12, 1.11, 1.12 |
| Everything, 51 in flight | 1.64, 1.53, 1.76 |
| Everything on the general path with AVX2, 51 in flight | 1.27, 1.05, 1.02 |

The layout, the prefetching and bf16 attention were written together, and were not measured apart. Afterwards the
microkernels are about 80% of the time in this benchmark.

CPU time and minor page faults of the compute thread, per node and step, from `/proc` in `local` clusters with the
`dorado` links. Runs alternated at loads of 60 to 460. The later binary also had unrelated network and optimizer changes.

| Cluster | Before, ms | After, ms | Faults before | Faults after |
| --- | --- | --- | --- | --- |
| 4 stages x 20 replicas, 51 microbatches each; the fused block alone | 104 | 63 | | |
| 3 x 20, 51 microbatches | 117, 102, 117 | 64, 58, 65 | 2,057, 930, 2,513 | 113, 119, 84 |
| 3 x 3, 410 microbatches | 712, 717, 815 | 494, 458, 480 | 18,702, 14,485, 21,360 | 892, 728, 494 |

The last cluster waits for its links, and its throughput did not improve: 68,400, 54,400 and 48,500 tokens/s before,
and 37,600, 48,600 and 51,000 after, with longer forward queueing in the two traced pairs. We did not find out whether
load or the network changes caused that. We also did not trace the remaining faults; the encoded tensors, which the
allocator provides, are a candidate. Idle-time preparation and shared jobs were not measured apart.

## Loss

Validation loss from the `convergence` example on GCIDE after 100 steps of 8,192 tokens.

| Stages | Seed | General bf16 path | Fused | Change |
| --- | --- | --- | --- | --- |
| 8 | 0 | 1.3694 | 1.3728 | +0.25% |
| 8 | 1 | 1.3841 | 1.3833 | -0.06% |
| 8 | 2 | 1.3872 | 1.3822 | -0.36% |
| 8 | 3 | 1.3692 | 1.3682 | -0.07% |
| 8 | 4 | 1.3833 | 1.3819 | -0.10% |
| 8 | 5 | 1.3783 | 1.3789 | +0.04% |
| 32 | 0 | 1.4004 | 1.4026 | +0.16% |

The mean change with 8 stages is -0.05%.

## Wrong guesses and surprises

- We suspected that weights were packed for every product. They were already packed once per version; the packing time
  was the weight tape coming back from memory.
- `MIMALLOC_ALLOW_THP=0`, which `local` sets for small nodes, disables huge pages for the whole process with `prctl`, so
  `madvise` has no effect. A supervised node now undoes that if the kernel grants huge pages only on request.
- Deferred weight tapes were never counted against `tape_byte_limit`. With memory that is never freed this would have
  mattered more, so backward passes that have no tape to reuse now wait while the weight tapes fill that limit.

## Not tried

The exit and the head on tiles (7% of the thread with three stages, of which one has the head); one product for the
weight gradients of several microbatches; stores that bypass the cache; padding for ragged shapes; 8-bit dot products.
