# Dividing a step among replicas

## Problem

A step ends with its slowest microbatch, so one slow replica or one long link sets the pace unless work avoids it. The
coordinator plans from what replicas report: compute time per microbatch, uplink rate, and round trips to the next stage.

## Candidates

The planner predicts the step time of three plans, and takes a later one only if it is 5% faster. These are the cost
model's predictions, not measurements, for ten random clusters of 16 x 6 with the links and speeds of `uneven`
(`cargo test -p shapeshift-protocol halve_the_step_time -- --nocapture`):

| Plan | Predicted step | Decision |
| --- | --- | --- |
| Equal ranges | | First choice: each replica has one or two neighbors. Uniform clusters keep it. |
| Ranges in proportion to speed | 3.04-3.34 s | Second choice |
| Fastest routes: greedy shortest paths under a queue limit | 1.97-2.49 s | Third choice. Routes stay in a region while it has capacity. |
| An equal split over random routes | 4.36-4.69 s | The baseline, behind `routing = "random"` |

## Noise

The first version used the mean wall time of jobs and the median uplink sample, and believed every difference. On a busy
machine, and in the first step, equal replicas differed by up to ten times. One replica of six received a whole stage,
and the idle ones were never measured again. These changes were made together, so none has a gain of its own:

| Input | Now |
| --- | --- |
| Compute time | The lower quartile of the last 64 jobs of each kind. Within 1.6 times of the stage's median, it counts as the median. |
| Uplink | The upper quartile of the rate samples. Within 2 times of the run's median, it counts as the median. |
| Round trip | The minimum of recent samples, at least 15 ms. Within 1.3 times of the median, it counts as the median. |
| An unmeasured link | The 85th percentile of the measured ones. The maximum was an outlier under load. |
| A replica without a job for 10 minutes | Its measurements expire, so it counts as typical and gets work again. |
| The emulator's slow cores | Sleep in proportion to CPU time. Stretching wall time also multiplied the wait for a core. |

A limit on one replica's share was considered and not built. With six replicas in three regions, the best plans give one
replica more than half of its stage, and the dead bands already remove the weak evidence.

A wrong guess: the 6 s of forward compute in a `dorado` step were first blamed on this noise alone. Most of it remained
afterwards, and came from the dataset; see [step-latency.md](step-latency.md).

## Measured

Single runs of `uneven`, 6 to 8 steps, on a quiet 32-vCPU Zen 3 virtual machine. `benchmarks/roofline.py` gives 2.58 s a
step (25,400 tokens/s) at 4 ms a microbatch.

| Plan | Steps 4 and later |
| --- | --- |
| Random routes | 6.5-7.4 s |
| Measured, two runs | 5.4-6.2 s; 4.4-5.4 s |
| Measured, with a `QUEUE_WEIGHT` of 0.3 instead of 0.01 | 4.6-4.9 s: within the spread, so not adopted |

The gain is about 1.3 times, not the predicted 2. Two causes are likely, and neither was isolated. The model charges a
route only its longest queue, while the search fills replicas of every stage to that limit, so real queues add up. A
step also takes 85 to 90 CPU seconds, which is 2.8 s of the whole machine.
