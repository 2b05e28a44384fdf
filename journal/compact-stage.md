# A compact stage

## Problem

A middle stage of `configs/dorado-8b.toml` has 221.9M parameters. A joiner copied 1,365 MB and was available after 103 s.
A replica peaked at 13.1 GB of host memory, and demanded 16.3 GB and 8.5 GB of GPU memory. The commonest gaming PC has
16 GB and an 8 GB card.

These sizes are computed from the code, in MB:

| Host buffer | Before | After |
| --- | --- | --- |
| A version's weights and momentum | 888 + 435 | 397 |
| A version's whitening directions | 42 | 42, and 21 in its snapshot |
| Quantization residual | 229 in every version | 229 in the newest two |
| Versions: the saved one, its parent, its successor, a closed step's, the served ones | 5 to 6 | 5 to 6 |
| Copy of the GPU's gradient sum, for the step and for each proof or check | 871 each | At most 243 each |
| Scratch of an update | 122 for each thread | 304 |
| First fold of the interior | A second version, and a third for the stale weights | None |
| Tensors of a step, which repairs and proofs need | 590 for each of 3 to 4 steps | The same |

| GPU buffer | Before | After |
| --- | --- | --- |
| bf16 weights and f32 gradient sums of two steps | 888 + 1,742 | The same |
| Weight tapes | 4 x 935 | 2 x 835; the old bound also ignored grouped-query attention |
| Muon's scratch, and f32 weights for inference | 761 + 888 | The same |
| Rounding of the pool | 501 | 372 |

## Design

- **A version is its snapshot.** Integers in i16 and i8 would take 666 MB a version, and a snapshot would be a further copy,
  encoded for each joiner and spooled to disk. Entropy-coded matrices take 397 MB, and a snapshot refers to them.
- **Zstandard's Huffman coder on the high bits,** with the low bits raw and outliers escaped, is within 0.1 bit of a Gaussian's
  entropy for deviations from 4 to 5,000 spacings. The digest covers the symbols, not Zstandard's output.
- **Spacings change by powers of two.** With a spacing that follows the rate continuously, every weight would be rounded again
  in every step, and the embedding of a token that never occurs would take a random walk.
- **The spacing follows the peak rate, not the weights.** An import's rate is 50 times lower, so its grid is that much finer
  without a rule of its own. Refinement stops at 8.6 bits, because the first step of the warm-up would otherwise take 17.
- **The update kernels are unchanged.** The host decodes one matrix to f32 and bf16, the CPU or the GPU updates it, and the host
  rounds it. Equal digests on all devices follow from what was already tested.
- **The private basis exists from step 0.** Rounding after a fold of the interior would change the function, and not rounding
  would put three unrounded versions into memory at once. An import still has that one fold.
- **Every replica supplies a joiner,** from memory. Spooling a snapshot on 20 replicas for three joins an hour would have added
  a fifth to their disk writes.

## Measurements

`benchmarks/measure_stage.py` runs one middle stage of three replicas with emulated GPUs, on links of 100 Mbit/s and 80 ms.
The emulated device gives all matrices the size of trained ones, 8.1 bits, and a Gaussian momentum.

| Figure | Before | After | Required | Source |
| --- | --- | --- | --- | --- |
| Snapshot; received, with headers | 1,373; 939 MB | 426; 438 MB | 450 MB | Three alternating runs on an idle 32-core machine |
| Idle join | 93.4, 93.5, 93.8 s | 43.3, 43.6, 43.8 s | 45 s | The same. On six busy cores it took 44.4 and 59.6 s |
| First contribution in a training run | 201 s | 131 s, 3 saved steps | 3 steps | One run on six cores. On three overloaded cores, availability alone took 239 s |
| Peak host memory | 13.1 GB | 5.97 to 5.99 GB | 6 GB | One run of eight steps, without a GPU driver's memory |
| Demanded host memory | 16.3 GB | 7.7 GB | 7 GB | `estimate` |
| GPU memory | 8.5 GB | 6.3 GB | 6.5 GB | `estimate` |
| Disk writes over the updates' bytes | 1.5 | 1.15, and one snapshot a checkpoint | 1.2 | `estimate`; no run was as long as a segment |

Each change's own effect on the peak, from one run each:

| Change | Peak |
| --- | --- |
| Rounded versions, two residuals, and a window of the sum | 8.1 to 8.9 GB |
| Returning freed memory before it would raise the peak | 6.4 GB, and 7.0 GB on one replica |
| Only weights for served and stale versions, and no copy for a check's perturbed weights | 6.0 GB |

**The demand misses.** It adds maxima that a healthy run does not reach together: the tensors of three open steps and a closed
one (2.4 GB), six versions (2.2 GB), an update with both residuals (1.3 GB), a checkpoint in transfer (0.9 GB), and the
driver, caches and pools (1.0 GB). Decoding a checkpoint as it arrives, and 4-bit residuals, would save about 0.7 GB.

## Loss

`reference --emulate-cluster` on Linux sources: 8 stages, 14 blocks of width 128 with both shifts, a boundary of 32, four
replicas, the 8B codecs with every microbatch stale, Muon rate 0.03, and 500 steps of 4,096 tokens.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | Mean |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Unrounded | 2.953 | 3.045 | 2.996 | 3.018 | 2.953 | 2.970 | 2.989 |
| `state_rounding_threshold = 0` | 2.960 | 3.057 | 3.006 | 3.029 | 2.959 | 2.971 | 2.997 |

The difference of 0.008 is a fifth of the seeds' deviation, but it has the same sign on every seed, so rounding does cost about 0.3%.
Without the shifts, over 1,000 steps, three seeds gave 2.972, 3.211 and 3.140 unrounded, and 3.216, 3.172 and 3.214
rounded. Those pairs stayed within 0.008 of training loss for 400 steps, and then two unrounded runs fell away.

Three new pairs of that shape, on 1,500 of the files, gave 3.385, 3.365 and 3.369 unrounded, and 3.386, 3.381 and 3.398 rounded: **0.5%**.
No run fell away, nor did a fourth unrounded one, so that drop occurred in two of seven unrounded runs and none of six rounded ones, which
chance explains. On GCIDE, one pair of the screen without shifts gave 3.493 twice. A cost of 3% did not recur, so the spacing stays:
halving it would add 28 MB to a snapshot, which is then above the required size. Other spacings, and the loss of a rounded import, were not measured.

With the [recipe that ships](recipe.md#what-ships), which has key shift and masks, three pairs of the screen on GCIDE gave 3.614, 3.597 and
3.597 unrounded, and 3.611, 3.601 and 3.602 rounded. That is **0.06%**, with a standard error of 0.07%. Source code had no such pairs.

## Not built

- **Three owners of each matrix, who broadcast rounded changes,** would reach 7 bits a parameter. The first design meets the required
  size without a further phase. The goal of 250 MB needs it.
- **A coarser momentum.** Each halving saves 27 MB and 2.3 s of a join.

The figures after the change are of a stage with both shifts and an FFN of 7,040, unless they name another. A stage without
the shifts and with an FFN of 7,424 gave a snapshot of 420 MB and a join of 44.4 s in one run.

## Long runs

An independent tester suspected that the cost grows with the run's length, because the spacing stops shrinking at 8.6 bits while the rate decays. It does. Four stages of width 48 with exact codecs,
1,024 tokens a step, 30,000 steps on GCIDE, with `reference --emulate-cluster`:

| Seed | Validation loss | With `state_rounding_threshold = 0` | Cost |
| --- | --- | --- | --- |
| 1 | 1.2822 | 1.3018 | 1.5% |
| 2 | 1.2673 | 1.2800 | 1.0% |
| 3 | 1.2726 | 1.2917 | 1.5% |

The manual now says so, and the default stays. A finer spacing in the decay would enlarge the snapshots, and would have to be a new setting, because stored updates are replayed bit for bit. It was not tried.
