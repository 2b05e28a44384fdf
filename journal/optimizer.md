# Optimizer defaults and the cost of orthogonalization

## Problem

A cluster's score counts only if its loss is within 2% of the reference, so the reference must be strong. The starting
rates (Muon 0.02 to 0.04) were known to be low. Separately, Newton-Schulz runs on every replica in every step, and at
width 2,048 it has as many FLOPs as a replica's share of the step.

## Method and its limits

I planned a sweep of the full `peer` shape on a GPU and wrote a PyTorch emulator for it. Four attempts got no GPU, so the
emulator was deleted and everything ran on the `convergence` example, on a few cores of an oversubscribed machine. That
forced smaller models and **one run for each setting**. A second seed moved the loss by 0.8%, and 8-bit codecs with
rotation moved it by -0.6%, so differences under 1% are noise. All runs use gcide and bf16 products.

- **Small**: 8 stages, width 128, 16,384 tokens x 100 steps.
- **Medium**: 4 stages, width 512, FFN 1,728, 16,384 tokens x 20 steps.

## Rates, schedule and initialization

Three rounds on the small model, each changing one setting from that round's base. Round 1 starts from Muon 0.06,
embedding 0.15, head 1, momentum 0.8, weight decay 0.05, warm-up 5%, decay 60%.

| Round and base loss | Change | Loss |
| --- | --- | --- |
| 1: 1.309 | Muon 0.03; 0.11 | 1.393; 1.334 |
| | Embedding 0.5 | 1.326 |
| | Head 3 | **1.294** |
| | Momentum 0.6 | 1.345 |
| | Clipping at 0.01 | 1.308 |
| | No warm-up | 1.303 |
| | Output matrices initialized at 0.1 times the deviation | **1.301** |
| | No weight decay | 1.317 |
| | Decay over 90% | 1.346 |
| | Adam beta1 0.7 | 1.324 |
| 2: 1.290 (head 3, output 0.1, warm-up 2%) | Muon 0.045 | 1.311 |
| | Head 8 | 1.339 |
| | Embedding 0.05 | 1.303 |
| | Momentum 0.9 | 1.301 |
| | Weight decay 0.15 | 1.292 |
| | Adam betas 0.95, 0.99 | 1.288 |
| | Decay over 35% | **1.262** |
| 3: 1.259 (decay 30%) | Decay over 15% | 1.254 |
| | Muon 0.08 | 1.292 |
| | Momentum stored in f32 | 1.256 |

The defaults are round 3's base with decay over 20%. The surprise was the schedule: a shorter decay gained more than any
rate. The gains of the smaller initialization and the shorter warm-up are each within noise.

Transfer of these settings:

| Shape | Muon 0.06 | Other |
| --- | --- | --- |
| `peer` | 1.177 | 0.04: 1.182 |
| Medium | 1.922 | 0.025: 2.104; head 1: 1.923 |
| Small, 2,048 tokens x 400 steps | 1.290 | 0.025: 1.301 |
| 2 stages of width 2,048, 4,096 tokens x 10 steps | 2.378 | Only a check that it does not diverge |

## Momentum in bf16

A joiner downloads weights and momentum, and a rotation writes both. bf16 momentum makes that 6 bytes a parameter
instead of 8. It costs exactness of the commutation with folds: on the test model, loss curves with and without rotation
differ by up to 1e-3 over 30 steps, against 1e-5 with f32 momentum.

With a narrow boundary, the curves differed by up to 8%. That is amplified rounding, not a defect. Its block inputs have
low rank, the momentum's rounding fills the null space, and orthogonalization amplifies that about 500 times. The largest
difference over 30 steps, on four seeds of the test model:

| Narrow boundary | Newton-Schulz | Rational |
| --- | --- | --- |
| bf16 passes and momentum | -8.0%, -0.9%, +0.4%, +0.5% | -1.1%, -1.1%, -1.6%, -0.7% |
| f32 passes | -3.6%, +0.2%, -0.2%, +0.2% | +0.3%, -0.2%, +0.7%, +2.1% |
| f32 passes, and a momentum factor of 0 | At most 0.03% | At most 0.05% |
| The same without rotation, but with a rate higher by 1e-5 | At most 0.08% | At most 0.03% |

The rational column used the first coefficients below. A test bounds the third row at 0.1%.

## A rational function instead of Newton-Schulz

Five iterations apply a polynomial to the Gram matrix `R` in 17 symmetric products. A symmetric inverse costs as much as
one such product, and `x / (x² + s)` is a bump over three nats of the singular value `x`. So two inverses cover the
iterations' range: `P = c I + a (R + 1.4e-5 I)⁻¹ + b (R + 0.006 I)⁻¹`. One `wide` stage then takes 0.48 TFLOP instead
of 1.39. Its update took 3.5 s on two threads of a loaded Zen 5, half of it in the microkernel; Newton-Schulz had taken
6.3 to 10 s. At width 128 both take 3 to 4 ms. The inverse is a blocked Gauss-Jordan elimination on the deterministic
products, so its bits are the same everywhere.

Validation loss of the `peer` shape, with the data order of `reference` and each matrix clipped by itself:

| Orthogonalization | A dominant singular value becomes | Seed 1: reference, emulated cluster | Seed 2 |
| --- | --- | --- | --- |
| Newton-Schulz | 0.70 | 1.194, 1.198 | 1.200 |
| Rational, `c = 1`: near a least-squares fit to Newton-Schulz | 1.14 | 1.265, 1.263 | |
| `c = 0.55` | 0.70 | 1.204 | |
| **`c = 0.3`** | 0.45 | **1.168, 1.172** | **1.181, 1.176** |

I expected the flattest function to be best, and it cost 6%. The loss differed from step 3 on (3.22 against 3.07), when
gradients have nearly rank one. Muon's usual coefficients happen to damp that direction, which may also be why the
minimax coefficients below lost. On the medium model, the rational function gave 1.923 against 1.904, one run each.
No full run at width 2,048 compares them. Newton-Schulz stays behind `newton_schulz_iteration_count`.

## The early loss spike

Two real `peer` clusters ended 1.4% and 1.7% above their reference of 1.185. Every `peer` run has a spike between steps 4
and 10, and runs that agree to 0.2% before it differ by several percent just after it. Clipping each matrix instead of
each stage moved the reference itself to 1.194, and the emulated cluster on the same data ended at 1.198, near the real
ones. That points to a favorable draw of the reference; I found no defect. The spike remains:

| Change, one run each | Loss | Against |
| --- | --- | --- |
| Warm-up of 10%, `c = 1`; the spike moves to step 10 | 1.233 | 1.265 |
| `max_gradient_norm = 0.01`, `c = 1` | 1.212 | 1.265 |
| Both, `c = 1` | 1.241 | 1.265 |
| `max_gradient_norm = 0.01`, `c = 0.3` | 1.153 | 1.168 |

Tight clipping is worth more seeds; one run within the spread did not justify a new default.

## Newton-Schulz

FLOPs for one `wide` stage, counted from the shapes:

| Form | TFLOP | Loss |
| --- | --- | --- |
| Plain, five iterations | 3.0 | |
| **On the Gram matrix, with symmetric products** | 1.4 | The same mathematics |
| The same, four iterations | 1.1 | +2.8% (small) |
| Groups of a quarter of the width (`muon_group_size`) | 0.2 | +8.0% (small), +3.8% (medium) |

The Gram form takes 4 ms at width 128 on one thread. At width 2,048 it took 6.3 to 10 s on two threads of the loaded
machine, most of it in the GEMM microkernel; two idle cores at their f32 peak would need 3.4 s. It squares the condition
number, which is why the iteration count is limited to five.

I expected minimax coefficients, fitted for each iteration, to save one iteration. They did worse than Muon's constant
ones (1.309): five iterations gave 1.323, four 1.333 and three 1.360. They were not retuned, and were dropped.

Grouping stays as a switch. The reference would use the same optimizer, so it would pass the 2% check, but only by
weakening the reference.

Dividing the orthogonalization among replicas is in `pipelined-update.md`.
