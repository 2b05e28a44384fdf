# int8 products in training

## Problem

`wide` saved about 1,000 tokens/s on 32 vCPUs of Zen 5, against a goal of 2,000. Earlier rooflines took a vCPU for a core.
On a busy machine, one vCPU reaches about 200 GFLOP/s in bf16 and 100 in f32, half of a core's peak, so it is probably one
of two hardware threads. A node's passes then need 4 s a step and its update 2.5 s, of the 8.2 s that the goal allows, with
microkernels that are already near that limit.

## Options

| Option | Seconds saved a step, by arithmetic | Verdict |
| --- | --- | --- |
| **int8 for the three weight products of a block** | 2 | Kept. Passes may differ between replicas, so no other device has to follow |
| int16 for Muon's Gram matrix and last product | 0.9 | Not built. Integer sums are the same everywhere, but GPUs would need integer shaders, and stored runs the old update |
| Replicas divide the Gram matrices and inverses | 0.9 | Not built. Exact results add 44 MB, or 3.5 s, to a node's upload |
| One orthogonalization for query, key and value, and one for gate and up | 0.3 | Not built; it changes the optimizer |
| Two sequences a microbatch | None in bf16: 875 against 869 tokens/s in the fastest pass | The passes do not wait for memory |

## Design

- A row of the left operand, and a column of the right one, has a scale for each 256 values. Weight gradients have one
  for each channel and microbatch. An outlier therefore costs precision only within its block.
- Each block's integer sum is exact, so AVX-512 VNNI and AVX2 give the same bits. AVX2 widens the codes to 16 bits,
  because its 8-bit instruction saturates.
- Deferred weight gradients keep their operands in int8, and one product sums all microbatches.
- Attention, boundary bases, entries, exits and the head stay in bf16 or f32.
- `reference` stays in bf16, so that the 2% bound includes this rounding. Imported models stay in bf16 too: their outliers were not examined.

## Speed

Single runs on a heavily loaded Zen 5, so these are only estimates. [cpu-cost.md](cpu-cost.md#wide) has whole clusters.

| One vCPU | Before | int8 |
| --- | --- | --- |
| `time_products 128x2048x6912`, including the rounding of the left operand, GFLOP/s | 230 | 430 |
| `128x6912x2048` | 219 | 399 |
| A `wide` block with AVX2 only, both variants sharing the vCPU, tokens/s | 78 | 98 |

## Loss

Validation loss from the `convergence` example on GCIDE, with four stages.

| Width | Steps x tokens | Seed | bf16 | int8 | Change |
| --- | --- | --- | --- | --- | --- |
| 256 | 1,000 x 2,048 | 1 | 1.0702 | 1.0696 | -0.1% |
| 256 | 1,000 x 2,048 | 2 | 1.0708 | 1.0740 | +0.3% |
| 512 | 100 x 8,192 | 1 | 1.2572 | 1.2518 | -0.4% |
| 512 | 100 x 8,192 | 2 | 1.2420 | 1.2467 | +0.4% |

At the `wide` shape, `reference` ended at 1.8822, and an emulated cluster with int8, the default codecs and rotations at 1.8801.
Real clusters of two stages at width 1,024 ended 20 steps at 2.2826 with bf16 and 2.2770 with int8, on 9 KB of validation text.

A run of 1,000 steps with stale weights was [measured later](bugs/loss-of-approximations.md). The default starts at width 1,024 because links and latency
limit smaller stages, and the smallest would lose the fused path.

## Recomputation checks

The tolerance is 2.5 times that of bf16, and the perturbation of the weights 4 times. In `calibrate_checks`, honest results
reached 0.48 of the limit over 300 steps at width 128, and 0.26 over 25 steps at width 1,024. That tool's f32 checker keeps the limits
of bf16; under those, int8 results reached 0.64, and most weight gradients at width 128 needed the second recomputation.

## Wrong guess

The first AVX2 version gained only in the weight gradients. The code took a pass in f32 for an inference, and without
bf16 every pass is in f32.
