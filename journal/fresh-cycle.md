# The cycle of fresh microbatches at the real size

## Problem

32 stages of three replicas reached 50% of their link limit of 31.9 s a step, and 65% is required. A model with idle links and processors
gives 39 s. No run at that size had a trace of single hops, so the other 25 s were only called queueing.

## Where the time went

One run of 877040ed on 99 other three-core machines, with emulated passes and a [trace](patches/step-trace.patch). Steps 2 to 5 took 55.6, 59.2, 55.6 and
54.9 s, which is 57%. The table follows the last gradient to return to stage 0, as means of three steps.

| Part | Measured, s | Without queues, s | Why it is longer |
| --- | --- | --- | --- |
| From stage 0's update to its last fresh pass | 7.7 | 3.4 | [Stale passes of the next step took the send credit](bugs/stale-passes-take-send-credit.md) |
| 31 activations in transit | 17.5 | 5.5 | The tail of a burst, on downlinks that deliver 73 Mbit/s while two senders collide |
| 31 forward passes | 6.4 | 3.4 | The row codec took 60 ms to encode and 31 ms to decode |
| 31 gradients in transit | 10.0 | 4.8 | Collisions, and 1.5% of loss in buffers of about 50 ms |
| 31 backward passes | 7.0 | 5.5 | The codec, and the GPU's queue |
| Stage 0's reduction and update | 7.9 | 5.8 | The update ended 2.6 s after the last sum. The mean stage needed 10.1 s in all |

The late stages received the first half of a step at 0.5 s a microbatch, and the second at 0.36 s, so they lacked work early in each step.

## Changes

**The row codec and the update use all threads,** in blocks that stay cached, and give the same values as before. A match table of 64 entries
spares Zstandard the chance matches in noise. These are three alternating runs of `time_host_work configs/dorado-8b.toml STAGE 3` on three cores of an idle AMD EPYC.

| Job | Before | After |
| --- | --- | --- |
| The host's part of a forward pass, ms | 60, 63, 61 | 39, 46, 46 |
| Of a backward pass, ms | 57, 60, 58 | 37, 43, 45 |
| The update of stage 0, s | 3.0, 2.7, 2.4 | 1.7, 1.8, 1.7 |
| The update of stage 5, s | 3.5, 3.8, 3.5 | 2.4, 2.9, 2.5 |
| Encoding the contribution of stage 5, s | 1.8, 1.9, 1.9 | 1.8, 1.9, 1.8 |
| Its bytes, MB | 48.5 | 47.2 |

Part of the update's gain is the emulator's own. Its stand-in for Muon took about half a second on one thread, besides the GPU's time.

**A path that its window limits yields the uplink after 20 ms,** not 400. The change [gained nothing before](step-skew.md#where-a-hop-goes), with small tensors and
buffers of 100 ms. A buffer of 50 ms reproduces the machines' loss. The cluster below has 12 stages of two replicas, tensors of the real size with
fixed codes, 40 microbatches a replica, and the real links. Six ran side by side on that EPYC, in alternating groups.

| Variant | Step, s | Lost bytes |
| --- | --- | --- |
| Unchanged | 14.66, 14.38, 14.42 | 1.7% |
| **A backlog of 20 ms** | 14.17, 14.16, 13.96 | 1.4% |
| That, and 0.8 of the window | 14.37, 14.21, 14.17 | 0.5% |
| That backlog, with QUIC and the scheduler pacing at the uplink's rate | 14.29, 14.34, 14.13 | 1.3% |
| 0.8 of the window | 14.98, 14.78, 14.56 | 0.7% |
| 0.65 of the window | 15.72, 15.83, 15.95 | 0.3% |
| QUIC pacing at the uplink's rate | 14.51, 14.86, 14.46 | 1.6% |
| At 0.75 of it | 14.85, 14.56, 14.46 | 1.0% |
| No reaction to loss | 14.53, 14.24, 14.43 | 3.7% |
| Unchanged, with buffers of 200 ms | 14.28, 14.29, 14.21 | None |

I expected loss to explain most of the queueing. It costs under 2%.

**The stale share falls from 0.75 to none at stage 27,** instead of from 0.66 to none at stage 31. The mean is 32.8% instead of 33.0%. Two queueing
models gain 1 to 2 s, and both lose again beyond 0.8. Its own gain on machines was not measured. With 32 stages of width 64 and 600 steps of 4,096 bytes of
GCIDE, `reference --emulate-cluster` ends at these losses:

| Seed | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| 0.66, 31 stages | 1.393 | 1.398 | 1.395 | 1.403 | 1.400 |
| **0.75, 27 stages** | 1.392 | 1.391 | 1.389 | 1.397 | 1.391 |

## With all changes

One run on 99 further machines, none of which had AVX-512. **Steps 2 to 6 took 56.8, 57.9, 57.0, 56.2 and 57.6 s, which is 56%. The required 65% is not reached,**
and the two runs show no gain. Their machines differed, so they also do not measure one.

| Part, as means of four steps | Before, s | After, s |
| --- | --- | --- |
| From stage 0's update to its last fresh pass | 7.7 | 1.8 |
| 31 activations in transit | 17.5 | 17.5 |
| 31 forward passes | 6.4 | 12.7, of which 6.3 at stage 2 |
| 31 gradients in transit | 10.0 | 10.1 |
| 31 backward passes | 7.0 | 6.2 |
| Stage 0's reduction and update | 7.9 | 8.7 |
| The same in the mean stage | 10.1 | 9.5 |
| Encoding and decoding a tensor | 0.091 | 0.097 |

**One machine in stage 2 set the pace.** Its codec took 168 ms, where its peers' took 72, and it encoded its contribution in 12.5 s instead of 4. Stage 2 therefore had each version
14 to 17 s after its last pass, and the fresh microbatches waited there for 5 to 7.5 s in every step. Its lane also finished 4 to 8 s after the others. Without that wait a step would
take about 51 s, or 63%, which is arithmetic.

A smaller share would not help, because the reduction's work does not depend on it. What remains, by expected gain:

1. No share at all for a replica whose encoding delays its stage by more than its share saves. The planner does not measure that time.
2. The products of the reduction's codec, a third of the host's work, and the row codec on the GPU.
3. Slices of a sequence, which reached [87% in a model](step-skew.md#the-limit-of-whole-sequences).

## What did not gain in the models

Single runs of two temporary models of one lane, against steps of 44 to 53 s.

| Change | Gain, s |
| --- | --- |
| Gradients before activations; alternating between them | -1.6; -0.1 |
| Stale activations at half of stage 0's rate; at a quarter | 0; -1.3 |
| Priorities at the GPU's lock; forward passes first; backward passes first | 0.1; 0; 0.1 |
| Each direction limited to its share of the uplink, so that none collide | -1.1 to 0.7 |
| Tapes only for the last microbatches of a step | 0.5 to 0.9. It needs a new parameter of every device, and was not built |
| Downlinks four times as fast | 2.5 to 3.1 |

## The estimate

`estimate` multiplied the unloaded cycle by a fitted 1.25. For a partly stale run it now simulates one lane: the processors' and the uplinks' priorities,
the paths' windows, first-in first-out downlinks that delay acknowledgements, and the host's part of the reduction and the update.

With downlinks at their full rate, the simulation was 10% too fast for the 12 stages above. It has no loss, and its one lane never waits for a slower one.
It therefore takes one figure from the trace: a downlink delivered 76% of its rate while two senders' tensors overlapped. No constant is fitted to a step time.

| Run | Measured step, s | Estimate, s | With the processors' measured speed, s |
| --- | --- | --- | --- |
| The real size, before the changes | 56.3 | 50.8 | 54.2 |
| The real size, with all changes | 57.1 | 48.8 | 51.9 |
| The 12 stages above, with the backlog of 20 ms | 14.1 | 15.5 | |

The third column has three threads of the default 100 GFLOP/s. The last has `gigaflops = 42`, at which the row codec takes its traced time. **So the rate of the last real run is
overestimated by 17%, or by 10% with that speed, where 10% is required.** Neither scenario has its slow machine. The scaled rehearsals were not repeated.
