# Dividing a step among replicas

## Problem

A step ends with its slowest microbatch, so one slow replica or one long link sets the pace unless work avoids it. The
coordinator plans from what replicas report: compute time per microbatch, uplink rate, and round trips to the next stage.

## Candidates

The planner simulates three plans, and takes a later one only if it is 5% faster.

| Plan | Use |
| --- | --- |
| Equal ranges | Each replica has one or two neighbors. A uniform cluster keeps it, and runs no search. |
| Ranges in proportion to speed, in up to four rounds | Unequal processors on equal links. Each replica has about three neighbors. |
| Balanced routes | Regions and unequal uplinks |
| An equal split over random routes | The baseline, behind `routing = "random"` |

## The cost model was wrong

The first model charged a route its latency and its longest queue, and predicted 2.0 to 2.5 s for steps that took 4.4 to
6.2 s. A discrete-event simulation of the same kind of plan separates the causes:

| Assumption | Step of `uneven`, s |
| --- | --- |
| The old formula | 2.0-2.5 |
| Queues that add up, one uplink for both directions, and the reduction; 2.2 ms a microbatch | 3.0 |
| Also 0.2% loss | 3.4 |
| 7 ms a microbatch, as measured with 96 nodes on a 32-vCPU Zen 3 machine | 4.7 (measured: 4.6-4.8) |

A lone core of that machine takes 4.3 ms. The emulator multiplies a pass's CPU time by the node's slowdown, so it also
multiplies the cost of shared cores and cold caches. The reported uplinks were accurate for 10 and 30 Mbit/s, with a few
outliers, and mostly 107 to 226 for 200 Mbit/s.

## Searches

Mean simulated step over 8 or 16 random clusters, without loss. The simulation is a prototype of `simulation.rs` at one
event a microbatch, so these are **predictions**. With the links of `uneven` and 2.2 ms a microbatch:

| Search | Step, s | Decision |
| --- | --- | --- |
| Greedy shortest paths under a queue limit | 3.01 | Replaced |
| Earliest arrival through the queues so far; the same in reverse time | 3.23; 3.16 | Worse; probably because a group ignores the delay that it causes |
| Rerouting to lower the sum of utilizations to the power 2; 4; 8; 16 | 3.42; 3.00; 2.92; 2.92 | Power 12 |
| Also separate windows for one direction, both, and weight gradients | 2.82 | Kept |
| Also ordering by remaining work instead of long routes first | 2.73 | Kept, with a small weight on latency |
| 2,000 steps of local search on the simulation, after the row before last | 2.63 | Rejected: about 1 s of CPU, and no gain under loss |

Sending long routes first was a wrong guess: with three times the weight on latency the step is 3.01 s, because each
replica's work then comes in a burst. Limiting weight gradients to a stage's slack changes nothing at 16 x 6, and takes
32 x 4 from 4.10 to 3.86 s. Three sweeps are as good as sixteen.

| Stages x replicas, microbatches | Links, Mbit/s; speeds; regions | Random | Greedy | Balanced |
| --- | --- | --- | --- | --- |
| 16 x 6, 512 of 3 ms | 200, 30, 10; 8 to 1; three | 4.88 | 3.34 | 2.95 |
| 16 x 6, 512 of 7 ms | The same | 6.48 | 4.51 | 4.01 |
| 8 x 12, 2,048 of 1 ms | The same | 6.84 | 2.77 | 2.39 |
| 32 x 4, 256 of 3 ms | The same | 6.00 | 4.24 | 3.86 |
| 4 x 3, 4,096 of 3 ms | The same | 41.9 | 27.8 | 27.5 |
| 12 x 8, 1,024 of 3 ms | 50, 20, 5; 3 to 1; two | 10.56 | 4.63 | 4.24 |
| 24 x 10, 512 of 2 ms | 100; equal; five | 3.08 | 1.40 | 1.29 |

The search takes 4 ms at 16 x 6, 11 ms at 32 x 20 and 36 ms at 32 x 64; one simulation takes up to 14 and 28 ms at the
last two. A review runs every 2 s, or every 10 ms a replica if that is longer.

## Processors that differ by two times

Simulated on uniform links. Proportional ranges alone gain little, because a replica that follows the end of another's
range gets all its work late. Repeating the ranges in rounds fixes that. Balanced routes are too coarse here: 128 groups
are six a replica. None of this was measured on separate machines.

| 32 x 20, microbatches | Equal | 1 round | 2 | 4 (**kept**) | 8 | Balanced |
| --- | --- | --- | --- | --- | --- | --- |
| 8,192 of 10 to 20 ms | 9.58 | 9.04 | 8.48 | 8.12 | 7.91 | 9.40 |
| 8,192 of 3 to 6 ms | 4.53 | 4.87 | 4.50 | 4.50 | 4.46 | 5.21 |
| 1,024 of 1.5 to 3 ms | 2.83 | 2.85 | 2.85 | 2.83 | 2.83 | 2.91 |

In the last two rows links bind, so the planner keeps equal ranges.

## Noise

The first version used the mean wall time of jobs and the median uplink sample, and believed every difference. On a busy
machine, and in the first step, equal replicas differed by up to ten times. One replica of six received a whole stage,
and the idle ones were never measured again. These changes were made together, so none has a gain of its own:

| Input | Now |
| --- | --- |
| Compute time | The lower quartile of the last 64 jobs of each kind. Within 1.6 times of the stage's median, it counts as the median. |
| Uplink | The upper quartile of the rate samples. Within 2 times of the run's median, it counts as the median. |
| Round trip | The minimum of recent samples, at least 15 ms. Within 1.3 times of the median, it counts as the median. |
| A smaller difference of compute time or uplink | Counts if it exceeds 1.15 times in six consecutive steps. |
| An unmeasured replica | The 85th percentile of the others' times. If that leaves it idle, it gets four early microbatches. |
| An unmeasured link | The 85th percentile of the measured ones. The maximum was an outlier under load. |
| A replica without a job for 10 minutes | Its measurements expire, so it is probed again. |
| The emulator's slow cores | Sleep in proportion to CPU time. Stretching wall time also multiplied the wait for a core. |

A limit on one replica's share was considered and not built. With six replicas in three regions, the best plans give one
replica more than half of its stage, and the dead bands already remove the weak evidence.

A wrong guess: the 6 s of forward compute in a `dorado` step were first blamed on this noise alone. Most of it remained
afterwards, and came from the dataset; see [step-latency.md](step-latency.md).

## Measured

`uneven` on an otherwise idle 32-vCPU Zen 3 virtual machine, three alternating runs of each. Every run draws other
stages for its nodes. The planner and [parity](congestion-control.md#random-loss) were measured together, and with the
other changes to the passes and the transport between the two commits.

| Comparison | Before, or random | After, or measured |
| --- | --- | --- |
| aeca0a8 against 5ed79f2: tokens/s over 14 steps | 10,434, 11,986, 11,955 | 12,898, 11,877, 12,984 |
| The same: median of steps 4 and later, s | 4.62, 4.75, 4.67 | 4.44, 4.44, 4.13 |
| Random against measured routes at 7d8efb2: tokens/s from step 4 (4 and 10 steps) | 9,692, 10,248, 9,659 | 14,095, 13,366, 13,480 |

The ranges of the first row overlap, so that gain is not established; those of the second do not. Measured routes are 1.39
times as fast as random ones, against a goal of 2.

The old roofline, the shortest route plus the weakest stage's work, was not a bound, because the two overlap.
`benchmarks/roofline.py` now gives each replica the time between the earliest arrival and the latest departure of a
microbatch. For the three runs with measured routes, whose steps averaged 4.65, 4.90 and 4.86 s:

| Compute time of a microbatch | Roofline, s | Reached |
| --- | --- | --- |
| 4.3 ms, a lone core | 2.90, 2.46, 2.75 | 62%, 50%, 57% |
| 7.5 ms; the runs' own mean was 7.2 | 3.62, 3.19, 3.42 | 78%, 65%, 70% |

The goal of 80% is missed. A step takes 78 CPU seconds, 59 of them in passes, which is 2.4 s of the whole machine. Stage
0's reduction (0.2 to 0.3 s), the longer routes that a full load needs, and churn are not in the roofline. In simulation,
local search improves the planner's result by only 1 to 4%, so better routes alone cannot reach either goal.

## Overlapped steps

This section describes two steps in flight. [planning-overlap.md](planning-overlap.md) supersedes it.

The period is the largest of half a stale stage's cycle, its busiest replica's work, and the step of the later stages as
a synchronous pipeline of their own. The first of those has no slack, so it now gets as many shard owners as stage 0.
A further candidate balances the two parts separately.

Predicted means over 16 clusters like `uneven`, with 2 to 16 ms a microbatch. The synchronous step is 2.20 s.

| Stale stages of 16 | The synchronous plan, s | Planned for the period, s |
| --- | --- | --- |
| 9 (the default) | 1.79 | 1.65 |
| 13 | 1.67 | 1.56 |
| 16 | 1.64 | 1.60 |

**No gain was measured.** Every run draws other stages, and the spread between runs is far larger than the predicted
8%. The later build also has the timeout margin, and in the second row a few unrelated commits.

| `uneven`, the start of 1,000 steps | Before | After |
| --- | --- | --- |
| 32 Zen 3 vCPUs, alternating: tokens/s over only 1 to 5 steps after the fourth | 11,350, 18,391, 17,503 | 11,739, 14,413, 14,177 |
| A quarter of the batch and link rates, both builds on each of six 8-vCPU VMs: mean step, s | 3.11, 4.72, 2.61, 8.18, 6.34, 2.35 | 2.79, 2.31, 6.29, 3.55, 7.16, 4.21 |

The goal of 30,000 tokens/s is missed. At the 78 CPU seconds a step measured above, that Zen 3 machine is limited to
27,000. A useful comparison needs the same draw for both builds.

## Not built

- **Hedging.** A microbatch that two replicas compute would enter both gradient sums, and a sum cannot be split. Only a
  replica that is a whole step behind has its work redone.
- **A faster start.** The first three steps take 18 to 21 s, which costs a run of 100 steps about 1%.
