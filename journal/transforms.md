# Haar against structured transforms

## Problem

Every replica folds its weights and momentum every 30 s. The result must have the same bits everywhere, must not drift
over 10,000 rotations, and must cost under 5% of `wide`, which is 1.5 s a rotation. Library QR is neither bit-stable nor
fast enough.

## Design

No transform is formed as a matrix. Sixteen vectors lie side by side in SIMD lanes and go through a list of orthogonal
factors in f64. No sum crosses lanes, so the bits cannot depend on the instruction set or the thread count.

- **Haar**: the Householder reflections of a Gaussian matrix's QR factorization are independent, so they are drawn
  directly. That needs no factorization, and applying them costs as many FLOPs as one dense product.
- **Structured**: three rounds of a signed permutation and Hadamard blocks, then another signed permutation. Block
  lengths are powers of 4, so the scale is a power of 2 and exact. When the length does not divide the width, the last
  block overlaps its predecessor.

A test checks that both match the Haar measure's trace moments and fourth moment. The structured family is far smaller
than the orthogonal group, and I did not study whether that helps an attacker; a least-squares fit recovers either kind
from two copies of a stage.

## Results

One fold of a middle stage with momentum, including the copy and the digest. Fastest of at least three runs, on an
oversubscribed machine.

| Width | Threads | Haar | Structured |
| --- | --- | --- | --- |
| 128 | 1 | **6.0 ms** | 1.1 ms |
| 256 | 1 | **67 ms** | 8.1 ms |
| 512 | 1 | 427 ms | **21 ms** |
| 2,048 | 2 | about 14 s, extrapolated from 512 | **0.58 s** |

Haar is the default up to width 256, where it takes 0.2% of a 30 s interval; `max_haar_width` moves the limit. In `wide`
the fold takes 2% of the interval. Serializing the 372 MB stage file adds 0.35 s before the disk write.

The first Haar fold took 45 ms at width 128, because LLVM vectorized the reflection across coordinates with gathers. An
empty `black_box` in the loop fixed it.

## Drift

A frozen model keeps an f64 master copy. The test model's probes move by less than 2e-5 in 10,000 rotations of either
kind. SmolLM2-135M in 32 stages (width 576, structured), against transformers' perplexity of 10.377402 on 1,023 tokens:

| Rotations | Perplexity | Largest log-probability error |
| --- | --- | --- |
| 0 | 10.377402 | 3.9e-5 |
| 1 | 10.377398 | 5.3e-5 |
| 100 | 10.377401 | 8.6e-5 |
| 1,000 | 10.377408 | 1.1e-4 |
| 10,000 | 10.377404 | 7.8e-5 |

One rotation of that whole model takes about 2.8 core-seconds, half of it page faults, so 10,000 would take eight
core-hours. The measurement therefore applies 50 rotations in each pass over the weights, at 0.5 core-seconds each. A test
checks that one pass gives the same f32 weights as separate rotations.
