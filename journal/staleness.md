# Two steps in flight

## Problem

A synchronous step cannot be shorter than 62 hops. Starting the next step before stage 0 has its update halves that, but
the early stages then compute gradients on old weights, and the loss must stay within 2% of a synchronous run's.

## Short runs cannot afford it

| Comparison, one run each | Synchronous | Overlapped |
| --- | --- | --- |
| The small model of `optimizer.md`, 100 steps, all stages but the last stale | 1.290 | 1.566 (+21%) |
| The same; stale run with Muon 0.035 and momentum 0.6 | 1.259 | 1.524 (+21%) |
| Equal tokens and time: 16,384 x 100 against 8,192 x 200 | 1.259 | 1.297 (+3.1%) |
| A real `peer` cluster, 100 steps | 1.168 | 1.455 (+25%) |
| About equal time: 65,536 x 100 against 32,768 x 170 | 1.109 | 1.117 |

From this I first concluded that steps should stay synchronous. But the cost is a delay of about 50 steps, which arises
in the first 200, so it shrinks with the run's length.

## Loss over 1,000 steps

The `convergence` example on the `peer` shape, seed 1, uncompressed, without rotation, **one run each**. Differences
under 0.2% are noise. The base has Muon rate 0.03, momentum 0.92, embedding 0.05, head 1 and 5% warm-up. Most variants
were a temporary patch of the example.

| Synchronous | Decay over 50% | Decay over 80% |
| --- | --- | --- |
| Base | 0.8111 | **0.8092** |
| Muon rate 0.02 | 0.8132 | 0.8154 |
| Dominant singular values taken to 0.1 instead of 0.45 | | 0.8145 |

Momentum 0.95, weight decay 0.15 and Muon rate 0.04 were behind after 390 to 640 steps, and were stopped; higher rates
recover late, so that is weak evidence. Over 300 steps, the interpolated defaults gave 0.9152, and those of 100 steps 0.9263.

| 17 of 32 stages stale | Decay over 50% | Decay over 80% |
| --- | --- | --- |
| Plain | +1.33% | +1.40% |
| **The newest gradient weighs 4 instead of 1 in stale stages** | +1.10% | **+1.22%** |
| It weighs 4 in all stages, with momentum 0.94; it has no synchronous control yet | | +1.05% |
| It weighs 10, with momentum 0.95 and clipping at 0.003 | | +1.50% |
| Passes on the weights plus the previous update | +1.11% | |
| Passes after an update with a zero gradient, which follows the momentum | +1.28% | +1.37% |
| The same with Muon rate 0.02; with 28 stale stages | +1.42%; +2.21% | |
| 30 synchronous steps first, and rates of 0.6 in stale stages | +1.32% | |
| Rates of 0.3 in stale stages | +2.12% | |
| Stale stages warm up over 300 steps | +2.43% | |
| The same with rates of 0.6; with 24 stale stages | | +2.46%; +5.57% |
| Those rates **without** staleness | | +2.51% |
| Stale stages take dominant singular values to 0.1 | | +1.48% |
| The same with weight 4 and clipping; with 12% warm-up; with 24 stale stages | | +1.36%; +1.80%; +1.82% |

- **The higher weight** gained 0.2% in both schedules, which is near the noise, and 1% at step 500.
- **Lower rates for stale stages were my worst guess.** At step 150 they had removed nine tenths of the gap, and I made
  them the default. They ended twice as far behind. The control shows that staleness then costs nothing, and that slow
  early stages cost 2.5% by themselves. Only finished runs count.
- **Following the momentum** needs no further state, and I built it into the protocol first (48f3021). At step 400, half a
  step was level with plain staleness and a whole one was behind; two were further behind at step 300.
- **Adding the previous update** is, apart from weight decay, the correction `W -= 2u - u_previous`. It gains as much as
  the higher weight, but every joiner would need a third version.
- **A synchronous warm-up** of 30 steps changed nothing by step 400, and the speed goal leaves room for at most 50. A
  synchronous finish was not run, because the rates are near zero by then.

## Protocol

The first design let a replica use the older version whenever the newer one had not arrived. Results depended on timing,
no checker could recompute an update, stage 0 needed a timer to stagger the steps, and each rotation drained the pipeline.

Now the first `k` stages are always stale and the others always wait, which staggers the steps without a timer. With
latency `L` and hop time `h`, the period is the larger of `L / 2` and `L - 2kh`. That needs 17 of 32 stages. Each further
one costs about 0.07% of loss; `stale_stage_fraction` allows that where a long burst makes `L` much more than its hops.

| Problem | Choice | Rejected |
| --- | --- | --- |
| The step after a fold needs older weights in the new epoch | Fold them too. The rotation begins a step earlier, so that its seeds are agreed in time | A drain: one step in 20 |
| After a restart only the saved version exists | The first step of an attempt is synchronous. A lone replica gives up its microbatches | Stale weights as part of each version: 2 to 4 more bytes a parameter on disk and for every joiner |

With f32 passes and no momentum, a real cluster's losses matched one process to 2e-6 over 60 steps, 12 rotations and a
crash. The simulator recomputes each update from the prescribed versions: 2,500 seeds with 4,944 overlapped rotations
had no violation.

## Speed

On 32 x 4 nodes with 80 ms round trips and a light model (FFN 32, 8,192 tokens), the latency was about 2.85 s and the mean
period 1.43 s over 64 steps with three rotations. Stage 0 never waited more than 20 ms to start a step.

Alternating runs of 26 steps, with the same links, width 32 and 4,096 tokens on four cores of a loaded machine, saved 1,413,
1,495 and 1,365 tokens/s synchronously, and 2,835, 2,682 and 2,699 with overlap: 1.9 times.

## Decision

Overlap is the default from 1,000 steps and 8 stages. The stage count stands in for latency, which is unknown when the
genesis is written. The defaults stay constant beyond 1,000 steps, where nothing was measured.
