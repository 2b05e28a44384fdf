# Retransmissions on lossy links

## Problem

With [path windows](path-windows.md) fixed, `peer` on real links still took longer than planned. A discrete-event simulation
with oldest-step-first queues, the real planner and a round trip of delay for each unrepaired message was used to find the
largest remaining cost. Its figures are **predictions**, at six steps in flight, as means over three to six draws.

| Change | `peer` on real links, each stage with all four uplinks | Other clusters |
| --- | --- | --- |
| None: 1% of tensors wait for a retransmission | 0.77 s | `peer` 0.51 s; `commons` 0.60 s; `uneven` 1.92 s, against a roofline of 1.79 s |
| **5%; 0.2%; none do** | **1.03; 0.63; 0.56** | |
| Stage 0 paces a step over the bottleneck's work | 0.75 | `peer` 0.54; `commons` 0.58 |
| Gradients before activations | | `peer` 0.52; `commons` 0.58 |
| A stale stage's reduction after the next step's tensors | 0.75 | |
| Broadcast to distant contributors first | 0.76 | `commons` 0.57 |
| The last stage lags by one step, at an unknown cost in loss | 0.75 | `commons` 0.49; `uneven` 1.92 |
| Five shard owners instead of up to 20 | | `dorado` 0.53 against 0.51; `commons` 0.60 |
| The planner counts a hop's transit 2 to 8 times; makes 20 sweeps | 0.75 to 0.77 | |

Pacing was a wrong guess. I expected each crossing of a forward and a backward burst to delay one of them, but such delays are
small, and a longer burst costs more. Only the second row was built.

## Cause

At 0.5% packet loss, a 17 KB tensor loses two packets with a probability of 0.2%. The loss detector caused about as many
again: it took two nearby losses for a burst, and switched parity off until the next loss. Parts of a reduction often had no
parity, because their siblings to other owners counted as a backlog.

## Decision

A second stripe, as in RAID 6, repairs any two packets of a block. Smaller blocks with one stripe each would cost the same bytes and
only halve the failures. The hello message says whether a peer can read it. The detector now estimates a loss fraction, and the
second stripe is added where the expected delay, times 8, exceeds its transmission time. That factor was not tuned.

Messages that arrived at least 0.8 round trips late, on paths of 110 ms or more. These are three alternating synchronous runs of 12 x 4
nodes with the links of `commons` and emulated passes, on a loaded machine:

| | Activations and gradients | Parts of reductions |
| --- | --- | --- |
| One stripe | 6 of 2,627; 7 of 2,403; 11 of 2,139 | 30 of 2,121; 39 of 2,069; 35 of 1,819 |
| With these changes | 0 of 2,310; 0 of 1,771; 0 of 2,117 | 1 of 2,106; 7 of 1,735; 8 of 1,825 |

The machine's load decided the step times of those runs, 1.4 to 1.9 s with either build, so this change has no measured gain in
throughput of its own.
