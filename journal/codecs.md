# Bit widths, mean removal, entropy coding and narrow boundaries

These are the first release's decisions. `row-codec.md`, `narrow-boundary.md` and `whitened-reduction.md` continue them.

## Problem

Bytes bind wide models and slow uplinks. In `wide` at 8 bits, a node sends about 92 MB a step for the reduction and 17 MB
of activations and their gradients, so the reduction's width matters most. Everything must stay within 2% of the
reference. The small and medium models, and the noise of about 1%, are described in `optimizer.md`.

## Bit widths

Activation / gradient / reduction bits. Runs with a quantized reduction have four replicas.

| Model | Bits | Loss | Against uncompressed |
| --- | --- | --- | --- |
| Small | 8/8/8, rotation every 10 steps | 1.281 | -0.6% |
| Small | 8/8/6 | 1.292 | +0.2% |
| Small | 8/8/5 | 1.305 | +1.2% |
| Small | 8/8/4 | 1.316 | +2.0% |
| Small | 4/4/32 | 1.301 | +3.4% |
| Medium | 6/6/6 | 1.920 | -0.1% |
| Medium | 8/8/4 | 1.973 | +2.7% |
| `peer` | **8/8/8**, rotation every 10 steps | 1.184 | +0.6% |
| `peer` | 8/8/6, the same | 1.215 | +3.2% |
| `peer` | 8/6/6, the same | 1.193 | +1.3% |

The default stays 8/8/8. The smaller models suggested that a 6-bit reduction was free, and I nearly made it the default;
the full shape did not confirm that. For a wide, shallow model, `reduction_bits = 6` removes 24% of the reduction's bytes
and is worth checking against the reference.

8/8/6 ended above the strictly coarser 8/6/6, so single `peer` runs can vary by about 2%, as much as the bound itself.
So the spread at 8/8/8 was measured too, on the `peer` shape with four replicas and a rotation every 10 steps:

| Muon rate | Seed 1: reference, emulated | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| **0.06** | 1.1852, 1.1827 | 1.1959, 1.1908 | 1.1744, 1.1708 |
| 0.04 | 1.1892, 1.1894 | 1.1927, 1.1994 | 1.1793, 1.1744 |

Every pair is within 0.6%, and the guess that a lower rate narrows the spread was not confirmed, so 0.06 stays. Two real
`peer` clusters with seed 1 ended 1.4% and 1.7% above their one reference, which is more than any emulated pair. Their
curve follows the reference's to 0.1% for four steps and then separates at a loss spike in step 6. `optimizer.md`
follows that up.

## Mean removal and entropy coding

Measured on the tensors of steps 25, 50, 75 and 100 of the small model, with temporary instrumentation.

| Tensor | Energy in the microbatch's mean row | Entropy of 8-bit codes | Of 4-bit codes |
| --- | --- | --- | --- |
| Activations | 24% to 28% | 7.5 | 3.4 |
| Activation gradients | under 1% | 7.5 | 3.4 |
| Weight gradients | none | 7.3 to 7.4 | 3.2 to 3.3 |

I expected one constant direction to dominate the residual stream. Removing the mean would save only 0.2 bits an
activation. An ideal entropy coder would save 6% to 9% at 8 bits, and would give up fixed-size blocks, on which sharding
and length checks rely. Mean removal was not built.

Entropy coding was built for striped reductions alone, where bytes bind. It compresses each message, so shards keep
their fixed-size blocks. Reduced gradients at width 2,048 have 7.3 bits a code and 10 bits a scale. Zstandard at level 1
removes 9.1% of them, at 350 MB/s to compress and 1,100 MB/s to decompress on a loaded core. That is 0.7 s of uplink a
step for 0.25 s of CPU time. In `wide`, all uplink bytes fell from 108,200 to 98,800 a saved token.

## Narrow boundary

A trained `exit` and `entry`, both truncated identities at first, so that adjacent stages need no shared seed.

| Model | Factor | `boundary_learning_rate` 0.002 | 0.01 | 0.05 |
| --- | --- | --- | --- | --- |
| Small | 2 | +6.5% | +9.3% | |
| Small | 4 | | +15.7% | |
| Medium | 2 | +1.2% | | |
| Medium | 4 | +2.5% | +4.0% | +9.2% |
| Medium | 16 | | +8.7% | |

The largest factor within 2% is 2, at width 512. The cost falls with width, so a wider model may allow more, but nothing
here comes near the published factors of 64 to 100. With one block a stage, every block's output is cut to the boundary
width at once; several blocks a stage were not tried. The option is off by default, and in `wide` it could remove at most
a sixth of the bytes.

## Speed

The first encoder took 73 µs for 512 tokens of width 128, and the decoder 10 µs. The disassembly showed that LLVM had
vectorized the loop over 32-value chunks with gathers, not each chunk. An empty `black_box` in that loop, with a plain
maximum over the row, brought encoding to 9 µs. Widths that need bit packing take 30 to 60 µs, against 4 ms to send the
result at 100 Mbit/s.
