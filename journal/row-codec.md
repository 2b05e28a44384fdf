# Whitened, entropy-coded activations and gradients

## Problem

Fixed codes with one scale a row cost 5% of loss at 4 bits, so the default was 8 bits each way. Those bytes were 70% of
the projected 8B step. A better codec must still decode each message alone: messages are lost, resent to another
replica, and followed by rotations.

## Design

A running covariance, shared by sender and receiver, would need agreement between any two replicas of adjacent stages,
and a fold. Instead, each message carries its own triangular factor, from Gram-Schmidt with the rounding inside the loop.
There is no state, so nothing of one epoch can reach another. The entropy coder is Zstandard's Huffman stage, which was
0.05 to 0.1 bits above the codes' nominal entropy, from 3 bits up.

All runs below are emulated, on GCIDE with a 4,096-token BPE vocabulary, 16 stages of width 256 and 300 steps, one run
each. Two seeds of one such run differed by 0.1%. Bits include all side information, for messages of 512 tokens.

## One direction at a time

8,192 tokens a step and a boundary of 64; the uncompressed loss is 2.835. "White noise" decorrelates, but rounds every
remainder with one step.

| Tensor | Codec | Bits: loss |
| --- | --- | --- |
| Activations | Fixed | 4.25: +8.3% |
| | White noise | 3.81: +4.0%; 4.75: +1.0%; 5.73: -0.2% |
| | White noise, one scale a message | 4.75: +1.0% |
| | **Whitened** | 4.35: +1.7% |
| Gradients | Fixed | 3.25: +10.1% |
| | White noise | 2.59: +10.8%; 3.21: +1.2%; 4.10: +0.3% |
| | White noise, one scale a message | 2.80: +9.6%; 3.73: +2.0% |
| | Whitened, one scale a message | 3.15: +7.7% |
| | **Whitened** | 3.38: +1.2% |

- I expected one scale a message to suit gradients, because it minimizes the squared error. It was far worse.
- I expected whitening to beat white noise, as it does in the reduction. Both lie on one curve. Whitening was chosen
  because its rate is predictable, which the planner needs.
- Seven Huffman tables, selected by the codes' expected size, saved at most 0.01 bits with whitening, so there is one.

## Each part's gain

4,096 tokens a step; the uncompressed loss is 3.063. Bits are the mean of both directions, with one more for activations.

| Codec | Bits: loss |
| --- | --- |
| Fixed | 4.75: +1.9%; 5.75: +0.6% |
| Entropy coding alone | 3.65: +3.6%; 4.63: +1.0% |
| Whitened, coefficient step 1.5 | 3.85: +2.0%; 4.84: +0.6%; 5.85: 0.0% |
| **Whitened, coefficient step 4** | 3.79: +2.3% |
| The same with messages of 128 tokens | 4.19: +2.3% |
| The same, predicting only from the first 16 vectors | 3.72: +2.7% |
| Whitened, coefficient step 8 | 3.73: +2.8% |

So the codec saves 0.9 bits at equal loss, of which whitening gives only 0.2 to 0.25, and nothing when a message has just
twice as many tokens as channels. Coefficient steps of 1.5 and 4 tie, but 1.5 spent 1.5 bits a value on the factor of a
nearly square matrix.

## A failure

Subtracting 16 vectors' codes in one product assumed that they are orthogonal. A property test found that equal rows
give parallel codes, and that the remainders then grow without bound. The panel's Gram matrix now corrects the products.
The two tables above preceded that correction; the runs under "Defaults" followed it.

## Speed

`state_benchmark` in the development profile, one AMD EPYC vCPU, medians. The last column is the link time that 5-bit
activations save against fixed 8-bit ones at 100 Mbit/s, with 0.3 bits of side information.

| Tokens x channels | Fixed, 8 bits: encode + decode | Whitened | Saved on the link |
| --- | --- | --- | --- |
| 512 x 64 | 0.04 ms | 0.25 + 0.09 ms | 0.9 ms |
| 128 x 2,048 | 0.35 ms | 1.5 + 0.8 ms | 7 ms |
| 4,096 x 384 | 1.7 ms | 23 + 11 ms | 42 ms |

A hop is therefore faster than with the released codec up to 130 Mbit/s for the last shape, and 300 for the others.
Against fixed codes of equal loss, it gains throughput but not latency.

## Defaults

Boundaries of 2,048 values or more are whitened by default, because bytes limit such models. The noise of the boundaries
adds up, so the bits rise with the stage count. Only the first row is that wide.

| Model | Activation / gradient bits | Loss |
| --- | --- | --- |
| `wide`, against fixed 8/8 | **5/4** | +0.04% |
| 4 stages of width 512, against f32 | **5/4** | -0.05% |
| 16 stages of width 256 | **6/5** | +0.13% |
| 32 stages of width 128 | **7/6**; 5/4 | +0.22%; +0.9% |
