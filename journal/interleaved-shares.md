# Shares of long steps

## Problem

At 640 nodes, 15% churn an hour is 1.3 departures in each step of 50 s, and every step waits for the slowest of all replicas.
[Four full stages](whole-collective.md) on separate machines showed three costs that the scaled rehearsals, with three equal replicas a stage, lack.

| Cost | Evidence | Cause |
| --- | --- | --- |
| A crash | 70 and 75 s for the step of a crash, and 66 s for the next, against 50 | Equal ranges form lanes, so one neighbor on each side resends a whole share: 13 s and 11 s of uplinks that are already full |
| The plan | Shares of 96, 112 and 128 microbatches where 102 and 114 are exact; once 48 and 176 among equal machines | The route search moves groups of 16. It also believed single estimates of the uplink, which ranged from 13 to 240 Mbit/s on links of 100, and were highest on the machine that lost most CPU time to its hypervisor |
| Slow machines | The last replica contributed 6 to 31 s after its stage's median | The planner uses the lower quartile of a job's duration, which hides a processor that other programs use |

## Design

It applies to overlapped steps in which a share takes at least 5 s to upload. Shorter steps keep the route search, because round trips bind there.

| Question | Choice | Rejected |
| --- | --- | --- |
| Who resends | Each share is spread over three rounds, and neighboring stages rotate the rounds differently. No neighbor has more than a third of a share | Eight rounds, below. Listing the rounds as shares would multiply a plan's size; a permutation takes two bytes |
| Who takes over | A failed replica's microbatches are divided exactly by weight. Rendezvous hashing remains for those whose substitute has failed too | Hashing alone gave the busiest substitute 11 microbatches, where the mean is 5.4. Plans without rounds keep it, because stored entries must give the same credit |
| Shares | Each microbatch goes to the replica that is least busy with it, and shard weights have 16 times the resolution | The search, which leaves a stage uneven wherever its model sees slack |
| Uplinks | The median of a minute of samples. Among similar machines, none counts as faster than the median | One sample a step |
| Slow machines | A replica reports the time from its last tensor to the end of its last pass. Beyond the stage's median and 8% of a share's duration, its share shrinks by that part, and then grows by 5% a step | Lateness against the stage's median, which also blames the slow replica's neighbors |

A plan takes effect two steps after the lag, so the next report is of the old share. The factor is therefore derived from the share
that the report names, not accumulated. That also lets a new coordinator recover it.

Interleaved routes ignore regions. With the round trips of `commons` that adds an estimated 3 s to the pipeline's round trip; it was not measured.
A slow downlink is still not detected, but [a slow update](bugs/slow-update-sets-the-pace.md) is.

## How many rounds

The four-stage runs used eight. The first took 62 to 90 s a step, against 50 s for lanes beside it. Its traces showed one machine that was 12 to 50 s late in every
step, and the plans above, so I concluded that interleaving itself cost nothing. **That was wrong.** In [side-by-side pairs](step-skew.md#measured) without faults, three rounds
cost 9% and eight 20%, because senders collide on downlinks. The traces were still useful: in lanes, a late replica was usually waiting for another, whereas
with interleaving it was the one that lagged behind its own inputs.

| Rounds | Cost without faults | Estimated cost of 1.3 crashes a step | Product |
| --- | --- | --- | --- |
| 1 | | 45% | 1.45 |
| 2 | 6%, estimated | 26% | 1.34 |
| **3** | 9% | 19% | 1.30 |
| 8 | 20% | 12% | 1.34 |

Only the first and last crash costs rest on runs, and no run had that churn, so three is a judgment.
The gain of the smaller shares for late replicas has not been measured by itself.

## Rounds that follow each other in time

Later pairs put the cost of three rounds at a sixth. The rounds were ranges of indices, so that a replica would change its neighbor twice a step.
But a [partly stale](partial-staleness.md) run starts its microbatches in the order of a hash. Every replica therefore sent to three neighbors and
received from six at all times. Neither of the two suspects in the network was the cause: the rehearsal's tensors are too small to alternate by
slices, and a shorter backlog [gained nothing](step-skew.md#where-a-hop-goes).

A round is now the next third in the order of starting, and it is rotated by whole shares, which keeps equal stages aligned. No neighbor resends more than before.
These are shares of the link limit in three runs each, side by side on an otherwise idle 32-core AMD EPYC, of which they used 18 to 25 cores.
The clusters are `rehearsal-deep`, and cuts of it with 51 microbatches a replica. The passes were emulated.

| Plan | 32 stages of 3 | 16 stages of 3 | 8 stages of 8 |
| --- | --- | --- | --- |
| Rounds by index, and tensors that alternate as at the real size | 58%, 57%, 58% | 60%, 62%, 60% | 64%, 66%, 67% |
| Rounds by index | | 58%, 62%, 59% | |
| **Rounds in time** | 63%, 63%, 64% | 67%, 67%, 64% | 69%, 68%, 71% |
| **One round** | 67%, 67%, 68% | 71%, 72%, 72% | 65% |

The last row's first and last figures are of the final build, in four simultaneous runs whose virtual CPUs waited for the host for a fifth of the time.
They did not alternate with the other rows, and the run of 8 stages had a quarantine. **So one round has no measured gain in wide stages.**

I expected rounds in time to cost nothing, and they still cost 7%, probably because replicas reach the end of a round at different times.
The planner therefore uses one round until a moving average of about ten steps exceeds 0.35 departures a step, and again below half of that. At 0.35,
the 7% equal a saving of a fifth of a step for each crash, which is the estimate of the table above. The switch has unit tests, and its gain under churn is unmeasured. Three stages of seven replicas that lost four in two steps,
and one more later, saved all 12 steps and passed `check-history`; no event shows the number of rounds.
