# bf16 products in training

## Problem

With hundreds of processes on one machine, and at width 2,048, compute bounds the step. The f32 products already run
at 95% or more of the FMA peak on small packed shapes, so only a wider instruction can help: `vdpbf16ps` does twice the
multiply-adds per cycle.

## Design

Both operands of every weight product are rounded to bf16 as they are packed. Sums, the residual stream between
products, attention, the weights and the gradient sums stay f32, so nothing outside the passes changes. Replicas need
not agree on gradient bits, because all of them apply the same reduced bytes. `Update`, `Fold`, probes and inference
never use bf16. Small stages later got a fused path with bf16 attention; `small-stage-passes.md` has its speed and loss.

## Speed

Variants ran at the same time on one core of a loaded machine (see `matrix-products.md`); each figure is one core.

| Comparison | Ratio |
| --- | --- |
| bf16 against f32, width 128, 16 microbatches in flight | 1.49, 1.52, 1.52 |
| The same at width 200, FFN 550, sequence 100 | 1.57, 1.54, 1.58 |
| Width 2,048, separate cores, each relative to an FMA loop on its core | about 1.8 |
| bf16 tape against an f32 tape, both with bf16 products: 16 in flight; 1 in flight | 0.97, 0.99, 0.99; 0.93, 0.93, 0.92 |
| Non-temporal tape stores against plain ones: 16 in flight; 1 in flight | 1.00, 1.00, 1.00; 0.99, 0.98, 0.96 |

We expected the bf16 tape to gain about 8% by saving memory traffic. It gains nothing on one core: the conversions cost
what the traffic saves. We kept it for memory. In `dorado` a node can hold 51 tapes, which is 19 MB instead of 38 MB,
12 GB less over 640 processes, and fits the 32 MiB buffer pool. The last stage, whose tape is used at once, keeps f32.
Non-temporal stores are meant to spare other processes' cache lines; we did not measure that effect.

## Loss

Validation loss from the `convergence` example on GCIDE, 100 steps, Muon rate 0.04, no codecs and no rotation.

| Shape | Seed | f32 | bf16 | Change |
| --- | --- | --- | --- | --- |
| `peer`: 32 stages, 32,768 tokens a step | 0 | 1.2704 | 1.2711 | +0.06% |
| | 1 | 1.2731 | 1.2788 | +0.45% |
| 8 stages, 8,192 tokens a step | 0 | 1.4276 | 1.4249 | -0.19% |
| | 1 | 1.4368 | 1.4353 | -0.10% |
| | 2 | 1.4374 | 1.4367 | -0.05% |
| | 3 | 1.4308 | 1.4312 | +0.03% |
| | 4 | 1.4372 | 1.4387 | +0.10% |
| | 5 | 1.4323 | 1.4332 | +0.06% |

We changed the default after seed 0 of `peer`, believing the cost to be below the spread between seeds. Seed 1 then
exceeded that spread, so we ran the six smaller pairs; their mean change is -0.02%. As a control, f32 with
`norm_epsilon` raised by 0.1% reproduced all six losses to four decimals, so the differences do come from rounding.

Two seeds cannot tell whether 32 stages have a real cost of about 0.25%. A candidate cause is the exit product, which
rounds the whole residual stream at each boundary; running only that product in f32 was not tried.

## Decision

bf16 is the default: 1.5 to 1.8 times the speed and half the tape, for at most 0.45% in loss in any run. `reference`
follows the same setting, so a comparison with it does not include this cost unless it is given
`training_precision = "f32"`.
