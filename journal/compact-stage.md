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
