# Why symmetric links idle

## Problem

A rehearsal of the 8B model used 69% of its uplinks on four stages. On 32 stages (`rehearsal-deep`, `benchmarks/rehearse.py`) it
saved 56% of the link limit. I suspected that later activations delay a reduction at the receiver, and planned credits from the receiver.

## Where the time went

A temporary packet-level model ran the real uplink estimator and path controllers under a pipeline's traffic, in virtual time. It
reproduced 59% to 69%. Its figures are shares of the link limit, for 8 to 32 stages of 2 to 10 replicas, one run each; differences below 3 points are noise.

| Cause | Evidence | Change |
| --- | --- | --- |
| Both neighbors send to one downlink at once | 59%, and 89% with downlinks four times as fast | See below |
| Windows of three round trips overflow that downlink | 2% to 3% loss. Paths then shrink, and recover over seconds | For 30 s after congestion, a window of one round trip: 66% to 75% |
| A stage's last gradients share the uplink with its reduction, one share for each peer. That delay adds up over all stages | With 10 replicas, 46% | Activations, then gradients, then the reduction: 71% |
| The replicas of a stage finish at different times | Most of the time from `contributed` to `gathered` was the wait for the last contributor | [Partial staleness](partial-staleness.md) bounds the work in flight |
| A constant queue looks like a longer route, which inflates the uplink's estimate | Estimates of up to three times the uplink | No route change on a congested path while the node's downlink is busy. Some estimates still reach 1.8 times |

## What lost

| Design, in the model | Without | With |
| --- | --- | --- |
| The receiver limits the rate of later ranks to what earlier ones leave of its downlink, on top of the small windows | 77%; unaligned shares 70% | 77%; 73% |
| The same with exact knowledge of all capacities and queues | 79%; 70% | 80%; 75% |
| The receiver divides its downlink by recent use | 71% | 70% to 71% |
| Stage 0 paces its microbatches | 74% | 74% |
| No order among steps | 74% | 53% |
| Gradients before activations of the same step | 79% | 75% |
| Windows of two thirds of a round trip | 76% | 73%; with all microbatches stale 85% instead of 80% |

Credits gain little because a message lasts about one round trip, so a collision is over when its sender hears of it. They were not built.
Even with ideal pacing, symmetric links stay near 80%: a sender whose receiver is busy has nothing else to send, and deeper queues would need more staleness.
With downlinks four times as fast, the model reaches 89% to 90% with 40% of the passes stale.

## Measured

Real processes with emulated passes on an otherwise idle 32-core AMD EPYC, seven clusters side by side, three rounds. The cluster is
`rehearsal-deep` cut to 11 stages, with a third of its batch and parameters. The figure is the share of the link limit.

| Build | Runs |
| --- | --- |
| None of the changes | 51%, 58%, 54% |
| **All** | **71%, 69%, 69%** |
| Without the small windows | 57%, 65%, 65% |
| With all microbatches stale | 71%, 62%, 67% |
| Without the order within a step | 68%, 71%, 70% |
| All, on 32 stages | 71%, 70%, 71% |

The rows with the changes also had a [change](fresh-cycle.md) that lets a window-limited path yield after 20 ms of backlog instead of 400.
Without it the second row was 70%, 69% and 68%, so it was left out. The order within a step needs wider stages to matter. Six stages of eight replicas:

| Build | Runs |
| --- | --- |
| Without the order within a step | 49%, 51%, 52% |
| **With it** | **68%, 67%, 66%** |
| With it and that patch | 66%, 68%, 67% |

The rest are single runs, with a third of the passes stale unless stated.

| Cluster | Share of the link limit |
| --- | --- |
| 32 stages before the changes, 97% stale | 57% |
| 32 stages | 70%; uplinks 72% busy; a median of 1.6 s from `contributed` to `gathered`, instead of 4.2 |
| The same, and one of a stage's four replicas crashes | One save is 7 s late, and the crash costs 0.37 steps |
| The same with 30% churn an hour | 52%. A departure takes a third of a stage here, and a twentieth at the real size |
| Downlinks four times as fast | 73%. The cycle of the fresh microbatches binds, so more staleness or a shorter bubble would gain there |
| 40% stale, with twice the bytes and rates, and the patch | 76% |
| 8 stages of 4 replicas with the rates, jitter and loss of `commons`; before the changes | 53%; 46%. The limit here is that of the mean uplink |

Short steps of a small model did not get slower. These are alternating runs of 0.4.0 and of a build that also has unrelated changes: six stages of
three replicas at 20 Mbit/s and 80 ms, with emulated passes, on four cores of a loaded machine. `peer` and `uneven` were not repeated.

| Tokens/s | Before | After |
| --- | --- | --- |
| Synchronous | 14,423, 14,044, 14,282 | 14,272, 14,057, 14,049 |
| Overlapped, all microbatches stale | 15,208, 15,104, 14,252 | 17,089, 17,340, 16,483 |

The goal was 90%. It needs downlinks that are faster than the uplinks, and about half of the passes stale or a shorter bubble: slices of a
sequence, shorter sequences, or the row codec on the GPU. None of those was built.

## The estimate

`estimate` takes the larger of two periods: that with 73% of each downlink and all microbatches stale, and 1.25 times the cycle of the
fresh microbatches at full rates. Both factors are fitted to the runs above, whose six configurations without faults it then matches within 9%, so that is no test.
Applying both factors to one period underestimated the symmetric runs by up to 13%.
