# A reduction at about 2 bits a value

## Problem

In `wide`, a node uploaded 86 MB a step for the 8-bit reduction: 7.5 s of a 16 s step. An earlier emulation had found that
whitening with the Cholesky factor of the gradients' Gram matrix, error feedback and entropy coding cost 0.2% of loss at
1.76 bits, over 600 steps at width 256.

## Roofline

A `wide` stage has 59M values, and one bit a value costs a node 11 MB, or 0.95 s. Its passes take 1,500 GFLOP in bf16 and
its update 480 in f32, so at 2 bits the step is bound by its two cores. This is arithmetic:

| For one node and step | Cholesky factor | 128 dominant directions |
| --- | --- | --- |
| Encoding, in bf16 | 121 GFLOP | 30 |
| Decoding, in f32 | 121 | 15 |
| Statistics, in f32 | 121, or 30 from a quarter of the units; 10 for the factors | 15 |
| Replicated state | 7 matrices of 16 MB, and their factors | 7 MB |
| Extra bits a value | None | 0.29 for the coefficients |

I built only the second. Muon's Gram matrix would give the statistics for free, but not the two triangular products, and
it is on the wrong side for square output matrices. With directions there is nothing worth sharing between matrices.

## Design

- A unit `g` is sent as coefficients `p = g Vᵀ` and a remainder `g - p V`. Owners add both parts, and need no state.
- `V` makes one subspace iteration a step on the decoded sum, whose coefficients are half of that product.
- The remainder's rounding error is the residual, without a further product. It is stored in 8 bits.
- A reduction collects the errors of its own revision, and the update attaches them to the new state. Nothing is changed
  in place, so revisions, aborts, rollbacks and stale passes needed no rule.
- Zstandard was already a dependency. Its Huffman coder needs at least a bit a symbol, so codes are packed in pairs.
  Rounding and entropy coding took under 2% of a node's CPU time in a profile of `wide`, so no kernel was written by hand.

## Loss

The `convergence` example, one run each. Differences under 0.4% are noise in the first two columns.

- Wide: the `wide` shape, 20 steps, 4 replicas; base 1.8821.
- Medium: 4 stages of width 512, 16,384 tokens x 100 steps, 4 replicas; base 1.1240, and +0.1% at 8 bits.
- Long: 8 stages of width 256, 32,768 tokens x 600 steps, momentum 0.92, 16 replicas, exact boundaries; base 0.8497.

| Step | Feedback | Other change | Bits | Wide | Medium | Long |
| --- | --- | --- | --- | --- | --- | --- |
| 1.5 | 1 | | 1.88 | +2.6% | +5.4% | **+0.8%** |
| 1.5 | 1/2 | | 1.88 | | +2.6% | +1.1% |
| 1.5 | 1/3 (Medium: 0.3) | | 1.88 | **+0.2%** | +2.1% | +1.7% |
| 1.5 | 0 | | 1.88 | +0.2% | +2.6% | +2.6% |
| 1.0 | 1/3 | | 2.40 | | **+1.5%** | |
| 1.0 | 1 | | 2.42 | | +3.1% | |
| 2.0 | 0 | | 1.64 | -0.7% | | |
| 1.5 | 1 | One direction | 1.69 | | +9.9% | +1.2% |
| 1.5 | 0 | One direction | 1.62 to 1.69 | +1.5% | | +3.5% |
| 1.5 | 0 | Half the directions | 1.77 | -0.2% | | |
| 1.5 | 1 | Twice the directions | 2.1 | +2.4% | +4.0% | +0.7% |
| 1.5 | 0 | Twice the directions | 2.1 | | +2.0% | |

The bold entries were the first defaults of `CodecConfig::fit_to_length`. Its thresholds are the measured lengths;
nothing between them was tried. The shortest class rests on `wide` itself, and on 2 stages of width 256, which lost 1.6%.

**Full error feedback is wrong for short runs.** I first suspected a bug, then the clipping of large gradients, then
rotation; turning the last two off changed nothing. A replica's own error and its error as an owner both return in its
next contribution, which raises the noise variance from 0.42 to 0.71 of the remainder's. The Nesterov direction weights the
newest noise by 1.8 at momentum 0.8, and feedback cancels little else. That accounts for Medium, but not for Wide.

**In long runs this codec is worse than the Cholesky factor:** +0.8% at 1.87 bits against +0.2% at 1.76, which excluded
the scales. The remainder is not white. On a GPU, where the products are free, the full factor should be better.

| Also tried | Result |
| --- | --- |
| A finer first step (0.45 or 0.05), before any direction is known | Wide +2.7% and +2.8% against +2.6%. Removed; most runs above had 0.45 |
| Decay 0.3 or 0.9 for the directions, instead of 0.7 | Within noise |
| A Muon rate 1.25 times as high, because noise dilutes the update | Medium +2.3% against +2.6%. Not adopted |

## With overlapped steps

8 stages of width 64, 4,096 tokens x 1,000 steps, that length's optimizer defaults, 4 replicas, 8-bit boundaries and no
rotation. Overlap makes 5 stages stale. The synchronous, uncompressed base is 1.1183 with seed 1 and 1.1175 with seed 2.

| Step | Feedback | Other change | Synchronous, seed 1 | Overlapped, seed 1 | Overlapped, seed 2 |
| --- | --- | --- | --- | --- | --- |
| | | 8-bit reduction | | +1.0% | +0.7% |
| 1.5 | 1 | | +1.5% | +6.6% | +4.1% |
| 1.5 | 1 | `stale_gradient_weight` 1 | | +2.8% | |
| 1.5 | 1 | 8 replicas | | +5.7% | |
| 1.5 | 1/3 | | +2.6% | +4.6% | |
| 1.0 | 1 | | +0.9% | +2.4% | +2.6% |
| 1.0 | 1/3 | | | +2.3% | |
| 0.6 | 1 | | | **+1.8%** | **+1.9%** |
| 0.4 | 1 | | | +1.5% | |

With a `stale_gradient_weight` of 1 the two costs roughly add up. The default of 4 amplifies the newest rounding error, so
`CodecConfig::fit_to_overlap` selects 0.6, the coarsest measured step within 2%. Its 3.1 bits a value are extrapolated.
This model has only four directions, and the codec alone costs it twice as much as in Long, so wider models may tolerate a
coarser step. That was not measured, nor was the combination with whitened rows.

## Embedding and head

Their units are tokens, and Adam scales each row by itself, as the quantization step does. A unit whose gradient is zero
ignores its residual, so absent tokens become runs of zeros. In Medium with a vocabulary of 8,192 (base 2.7639), steps of
1.0 and 1.5 cost 1.4% at 2.28 bits and 2.4% at 1.77. Sending these two matrices almost exactly gave 2.1% at 2.42 bits, so
they get no finer step. A vocabulary of 128,000 and imported models were not measured.

## Speed

`wide` on 16 VMs with two vCPUs and bf16, 100 Mbit/s and 80 ms, 60,000-byte packets and whitened rows. The build used the
dev profile with the model crate at level 3. One run each, in this order:

| Reduction | Memory changes | Steps | Tokens/s | Uplink bytes a token | Median reduction, s | Median passes, s | Peak MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Whitened | No | 10 | 857 | | 6.6 | 9.7 | |
| Whitened | Yes | 20 | 898 | 30,290 | 6.7 | 8.7 | 3,200 |
| 8 bits | Yes | 4 | 713 | 97,120 | 10.8 | 8.3 | 2,980 |
| Whitened | Yes | 4 | 884 | 29,330 | 6.3 | 9.0 | 2,570 |

The last five training losses of the 20 steps averaged 2.022, as did the reference's. Its validation loss is missing,
because I stopped the nodes before the probe had finished.

These VMs ran a forward pass at about 210 GFLOP/s on both vCPUs together, so the step is now bound by computation: what is
left of the reduction's time is mostly the weight gradients and the update. On a 32-vCPU Zen 3 without bf16, a release build
spent 55% of all CPU time in the passes' microkernel and 15% in the update's, and was idle for 15%. So I found no large
overhead in the passes. What remains is fewer operations; every replica repeats the same 480 GFLOP update.

Zeroing fresh pages took 7% to 14% in two profiles. The "memory changes" address that: weight tapes are accumulated before
queued passes, and freed memory is returned only at a new peak. They gained 5% here and 16% on the Zen 3, where the
baseline was also the machine's first run. Single runs cannot tell that from noise, and the peak passed 3,000 MB, so they
were not adopted. Microbatches of two sequences gained 11% in one pair of runs on the Zen 3, and were not adopted either.

## The cluster test's step

The test on real processes first missed its 2% bound, at +5.4%, and then used `whitening_step = 0.5` and a seed that
passed. Its model is too small to be whitened by default, so it could not bound the default's loss. There are now two
tests. The cluster uses the default step, and its mean training loss must be within 2% of one process with the
same codec; six seeds gave -1.0% to +0.3%. The other trains a stage that is whitened by default, on three seeds.

The validation loss of the defaults over that without compression, with width 256, FFN 1,024, three emulated replicas and
1,024 tokens a step:

| Corpus | Stages | Steps | By seed |
| --- | --- | --- | --- |
| GCIDE | 2 | 40 | +0.3%, +1.0%, +1.0% |
| GCIDE | 2 | 100 | +0.5% |
| Built-in sample | 2 | 100 | +0.9% |
| Built-in sample; the test, in f32 | 1 | 100 | +1.8%, +1.3%, +1.4% |
| Built-in sample | 2 | 40 | **+5.1%, +5.5%, +6.9%** |

The last row misses the bound, and was the first that I tried for the test. Its loss is still falling steeply. On seed 1,
a step of 0.6 gives +2.9%, 0.3 gives +0.5%, and no feedback +4.7%.

So a run below 300 steps now defaults to a step of 0.2, which costs an estimated 4.7 instead of 1.9 or 2.4 bits a value. The
cluster test keeps 1.0, the coarser default of longer runs. On the built-in sample with two stages, by seed:

| Steps | Earlier default | Range with it | With a step of 0.2 |
| --- | --- | --- | --- |
| 20 | 1.5 | +1.7% to +3.5% | +0.5%, -0.2%, 0.0% |
| 40 | 1.0 | +6.9% to +8.6% | +0.5%, +0.3%, +1.4% |
| 70 | 1.0 | +3.6% to +7.2% | +0.2%, +0.2%, **+2.8%** |
| 100 | 1.0 | +3.4% to +4.9% | +1.6%, -0.8%, +0.8% |
| 200 | 1.0 | Not measured | +1.2%, +0.7%, -0.3% |
| 300 | 1.0, unchanged | +1.0% to +2.0% | |
| 600 | 1.5 | +1.4% to **+2.7%** | |

Any perturbation moves a single run of this small sample by about 1.5%, as the negative values show.
The miss at 600 steps was no such noise, and [that default is now 1.0](bugs/long-run-whitening-misses-loss-bound.md).

## Feedback after clipping

An update clips each matrix, but the residual kept the rounding errors of the unclipped gradient, so a spike of 1,000
times the limit would return as noise of about 430 times the next gradient. Each replica now scales a matrix's residual by
the factor that clipped it. The norm comes from the codes, which the decoder sums anyway.

## The limit of `wide` on Zen 5

On two cores of an idle VM, `state_benchmark` gives 2.5 s for the update and 0.6 s for the reduction's codec; the row codec
adds 0.2 s a step. The passes took 3.8 s on a loaded machine. That is 7.1 s of a synchronous step, or 2,300 tokens/s before any wait
for a link or a neighbor, so the goal of 2,000 needs less arithmetic, most likely an update that replicas divide among themselves.
No whole run was made on Zen 5. One on 32 vCPUs of Zen 3, without bf16, reached 644 tokens/s over 16 steps and was stopped.
