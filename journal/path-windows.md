# Why single transfers took seconds

## Problem

In `uneven`, single transfers took 5 to 16 s while processors and uplinks were mostly idle. A temporary patch logged every
tensor's send and receive time, and each path's window four times a second. The run had 96 nodes with emulated passes on six
cores of a loaded machine.

The slowest transfers were all reductions between replicas of one stage. One between two 200 Mbit/s nodes took 27 s. Its path
had a window of 6 KB and an estimated capacity of 0.2 Mbit/s, and had never seen congestion.

## Cause

A path's capacity is the highest lower bound, once three faster trains have failed to raise it. A train counts as faster if it
was sent 30 ms sooner than the bound allows. Any burst whose acknowledgement is 30 ms late meets that test, however short it is,
and a new path's delay includes 25 ms for a delayed acknowledgement. A few kilobytes of control traffic therefore fixed the
capacity at 0.2 Mbit/s. The window then allowed only short trains, so it took 5 s of continuous sending to reach 30 KB. A path that
carries one reduction a step recovered only over several steps, and a step waits for the worst of its hundreds of paths.

The node's own estimate had the same fault at startup. A 200 Mbit/s uplink counted as 4 Mbit/s, and recovered within 4 s.

## Options

| Option | Verdict |
| --- | --- |
| No capacity for a path | Removes the waits: the worst path's 90th percentile fell from 27 to 4 s, on 12 stages. A slow downlink would overflow about once a second |
| Use the capacity only after heavy loss or a standing queue, for 20 s | A standing queue takes two rounds to detect. Behind a deep buffer, a simulated 10 Mbit/s peer held 3 MB for seconds |
| Also after any delay above 250 ms, until the bound grows by a quarter, and never below 64 KB (**kept**) | A false limit ends with the first full window, so it needs no timeout |

A declared `--uplink` is now also the first estimate, which removes the slow start of each process.

## A second cause: weight tapes

In another trace, a replica had all gradients of step 1 after 6 s and finished their passes after 19 s. It had worked on steps 2
and 3 meanwhile. Each step could hold only its own share of weight tapes, which is two on a GPU and few on a shared machine. The
oldest step's queue therefore kept running empty until the event loop had seen a result, and the worker took a later step's job.

The steps now pool their limits, and the oldest is served first. That needs no more memory. Blocking later steps instead would
idle the processor during each of those gaps. In a scripted test, 30 later passes overtook the first step before the change.

## The first plans

No link between stages is measured when a run starts, so the first two plans ignored regions. Claimed regions now stand in. In three runs of 12 x 4
nodes on the links of `commons`, the first plan's own prediction fell from 1.8 to 2.2 s to 1.6 to 1.8 s; the measured times were within the noise.

On an overloaded machine, 8 x 20 equal nodes got nine plans in 40 s, each predicting about 0.25 s for steps that took 2 s. A predicted
gain is now compared with the measured step. Before the second save there is no measurement, so plans still change often then.

## Measured at full size

Runs alternated with 68c3f74 on an idle 32-vCPU AMD EPYC VM without bf16. They are the first 25 to 70 s of a run. The later builds also
have unrelated changes, among them the sampled recomputation of results.

| Real passes, seed 1, against 87a43ff: tokens/s | Before | After | Idle CPU after |
| --- | --- | --- | --- |
| `uneven`, six steps in flight | 9,851, 13,915, 13,225 | 14,153, 13,829, 13,678 | 16% to 21% |
| `uneven`, three synchronous steps | 10,808, 10,847, 11,084 | 11,888, 11,804, 11,414 | 49% to 57% |
| `peer` on real links, six steps in flight | 14,242, 13,533, 14,614 | 16,789, 15,396, 14,825 | 2% to 3% |

Processors limit the first and the last row, so the next runs emulated the passes at 0.2 TFLOP/s divided by each node's slowdown.

| Seeds 1 to 3, against 4c08159, which has [two parity stripes](double-parity.md) | Before | After |
| --- | --- | --- |
| `uneven`, tokens/s over the second half of 17 to 19 steps | 34,132, 43,803, 35,441 | 33,870, 44,891, 33,742 |
| Its first save, s | 7.7, 6.3, 8.6 | 5.4, 5.2, 5.8 |
| `peer` on real links, tokens/s over the second half of about 90 steps | 45,743, 43,930, 47,578 | 49,889, 51,901, 52,475 |
| Its longest interval around three failures, s | 1.95, 2.41, 1.72 | 1.99, 1.92, 2.08 |

**`uneven` gained nothing there, against my expectation.** The collapse needs late acknowledgements, which an idle machine rarely
has. Both builds reach at least 78% of the rooflines of 35,900, 53,800 and 43,400. Their first six steps take 19 to 23 s, probably because the first
plan rests on claimed speeds, so a run of 20 steps understates the rate. On six cores of a loaded machine, at a quarter of the batch,
link rates and stage size, the old build saved 6 steps in 60 s and the new one 19 in 55 s. That is one run each, and the second also had more accurate claims.
Whether the collapse explains all of the 13,000 tokens/s on 32 VMs was not tested.

## Short runs

The first 11 to 16 synchronous steps with default settings and real passes, at 1841467 against 68c3f74, alternating on the same kind of machine.
The corpus was this repository's text, and the draws of seeds 1 to 3 were pinned. Most of each gain is in the first step.

| Tokens/s | Before | After |
| --- | --- | --- |
| `peer` | 9,522, 9,924, 10,082 | 10,176, 10,316, 10,147 |
| `held-out-long` | 15,650, 15,656, 15,575 | 15,669, 16,374, 16,320 |
| `held-out-odd` | 5,577, 5,550, 5,079 | 5,911, 5,551, 5,098 |

Later steps of `held-out-odd` with seed 2 took 1.76 instead of 1.67 s, and those of `held-out-long` with seed 1 took 1.55 instead of 1.49 s.
Neither was examined.
