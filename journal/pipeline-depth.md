# How many steps in flight

## Problem

With [two steps in flight](staleness.md), `peer` used a tenth of each uplink. Throughput grows almost in proportion to the
depth, so the question is how much depth fits within 2% of the synchronous loss.

## Protocol

At depth `n`, stage `i` lags by `n - 1 - floor(n i / 2k)` versions, where `k` is the number of stages that are stale at
depth 2. Depth 2 is therefore exactly the earlier behavior, and stored runs need no second rule.

| Question | Choice | Rejected |
| --- | --- | --- |
| Where the depth is recorded | Its own command, which applies after the window of unsaved steps | In the plan: a plan can be replaced while its steps run, which would change their weights |
| An increase | One a step, so sources never move backward | At once: a step would need a version that a recent joiner never had |
| Folds between a source and its step | Applied to the source, from seeds that are kept as long as the source | Draining the pipeline |
| Order of jobs and messages | Oldest step first | First in, first out: after a start, a slow node sent eight steps of activations before the first gradient, and `uneven` saved first after 33 s |
| Stages without a lag | `k` is 60% of the stages above depth 2 | 53%: on uneven links their round trips set the period. The planner's model gave 0.72 s at depth 5 with `k` = 17, and 0.65 s at depth 4 with 20 |

## Method

The `convergence` example, seed 1, batches of 32,768 bytes from 300 MB of Linux sources, which no run repeats, and 65,536
validation tokens. **One run each.** *Half* is 16 stages of width 64. The base settings are momentum 0.92, embedding rate 0.05,
head rate 0.5, warm-up 5%, decay 80%, weight decay 0.05, `stale_gradient_weight` 4 and `k` of 53%. Variants that are not
settings were a temporary patch.

## The first guess was wrong

Runs with 8,192 tokens a step had put depth 8 at 1.7% over 8,000 steps, so the first default was `sqrt(steps / 125)`. With four times
the batch it costs over three times as much. Less gradient noise leaves curvature as the limit, and a delay lowers the stable step.

| Half, 8,000 steps | Loss | Against 0.9738 |
| --- | --- | --- |
| Synchronous, Muon rate 0.03; 0.018; 0.011 | 0.9786; 0.9794; 0.9858 | |
| Synchronous, with the tuned settings below | **0.9738** | |
| Depth 8, rate 0.014, 8-bit codecs, no extrapolation | 1.0473 | +7.5% |
| The same with a gain of 0.6 | 1.0320 | +6.0% |
| A gain of 0.9, and weight 1 | 1.0333 | +6.1% |
| Depth 6, rate 0.02, gain 0.7 | 1.0151 | +4.2% |
| Depth 4, gain 0.7 | 1.0059 | +3.3% |
| Depth rising from 3 to 11 | 1.0224 | +5.0% |
| **Depth 6, tuned**: momentum 0.96, Adam's first decay rate 0.5, embedding rate 0.02, decay 95% | **0.9908** | **+1.7%** |
| Depth 3, tuned, weight 6 | 0.9839 | +1.0% |

Extrapolation by itself gains 1.5% at depth 8. Depth 12 was 22% behind at step 2,400, where depth 8 was 11% behind, and was stopped.

## What does not buy depth

Half, 2,000 steps, depth 6, rate 0.02, gain 0.7. Synchronous training ends at 1.0523, and this base at 1.1236 (+6.8%).

| Change | Loss |
| --- | --- |
| **Momentum 0.97 and weight 10** (synchronous: 1.0579) | **1.1164** |
| Weight 10 alone; momentum 0.8 and weight 2 | 1.1372; 1.1584 |
| Gain 1 | 1.1285 |
| Depth rising from 2 to 12, whose harmonic mean is 5.2; from 1 to 7 over 360 steps | 1.1224; 1.1239 |
| Rate 0.01; warm-up 25%; clipping at 0.01 | 1.1629; 1.1262; 1.1249 |
| The first row with weight decay 0; 0.15; 0.3 | 1.1493; 1.1238; 1.1643 |
| Without weight decay: momentum 0.99 and weight 20 | 1.2819 |
| Without weight decay: momentum 0.98 and a weight that grows with the lag, five variants | 1.1426 to 1.1875 |
| Dominant singular values taken to 0.02 instead of 0.45 | 1.3051 |

These were stopped early. The figure is the mean training loss of steps 1,101 to 1,200, where the base has 1.2487.

| Change | Loss |
| --- | --- |
| Adam's first decay rate 0.5 and embedding rate 0.02 | 1.2418 |
| Gain 0.45; rate 0.04 | 1.2517; 1.3002 |
| Dominant singular values taken to 0.07; to 1.05 | 1.2807; 1.2811 |
| No amplification of the smallest singular values | 1.2624 |

I expected the ramp to win, because the gap opens in the first few hundred steps. It only moves the cost: the gap follows the
present depth. I also expected that damping the dominant directions would stop the oscillation. It slowed synchronous
training too, by 3.6%.

## Decision

The cost of a depth falls with the length of the run, so the default limit is `1 + steps / 1600`, between 2 and 8. Runs with
whitened codecs or very large stages stay at 2, where their loss was measured. Above depth 2, the defaults are the tuned
settings and a gain of 0.7. Below the limit, the planner picks the smallest depth that the links need.

These runs used real processes with churn, unshaped links and a depth pinned by `min_steps_in_flight`:

| Run | Loss | Synchronous | Difference |
| --- | --- | --- | --- |
| `peer`'s shape, 4,000 steps, depth 3, weight 6, 96 machines | 0.8606 | 0.8476 (rates 0.03 and 0.013: 0.8484, 0.8563) | +1.5% |
| Half, 8,000 steps, depth 6, weight 6, 48 machines | 1.0003 | 0.9738 | +2.7% |
| **Half, 8,000 steps, depth 6, the defaults**, 48 machines | **0.9917** | 0.9738 | **+1.8%** |

The weight of 6 was interpolated between two sweeps and had never run at depth 6. After the second row it became 4. The defaults were chosen on
the same model, corpus and seed as the third row, so its margin of 0.2% is optimistic.

Not measured: `peer`'s shape at depth 6 over 8,000 steps, any depth above 6 with the tuned settings, batches of 131,072 tokens, a second
seed, and loss at equal time. With the base settings, `peer`'s shape lost 2.6% at depth 4 over 4,000 steps. A first attempt at the
real runs put about 20 nodes on a machine; the machines' tunnels limited it, and it was stopped.

## Early in a run

An independent tester found the loss 17% above the reference's after 160 steps with eight steps in flight. A second measurement, with 32 stages of width 32, 512 tokens a step and 11,200 steps on GCIDE,
compared `reference --emulate-cluster`, which includes the default codecs, with `reference`:

| Excess loss | Steps 121 to 200 | 701 to 900 | 2,601 to 3,000 | 5,401 to 6,000 | Final validation |
| --- | --- | --- | --- | --- | --- |
| Seed 1 | 5.5% | 2.8% | 1.3% | 1.8% | 0.9% |
| Seed 2 | 5.9% | 3.9% | 1.3% | 2.5% | 1.4% |

The bound of 2% holds at the end, which is where a run is scored, so the default stays. The manual states the early cost.
