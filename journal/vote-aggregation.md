# The cost of 80 validators

## Problem

After [the switch](tendermint-switch.md), one run of `dorado` was 22% slower than under Raft, and 2 x 80 nodes saved no step in
100 s. Nobody had profiled a committee of the real size. Three costs grew faster than the committee.

## Votes

`perf` on 4 x 20 nodes with emulated GPUs, on five loaded cores, divided the network threads' time as follows.

| QUIC | Kernel | Tokio | Copies and allocator | Ed25519 | Sessions | Protocol | Encoding | Ledger | Engine | Other |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 30% | 15% | 10% | 11% | 10% | 5% | 3% | 3% | 1% | 1% | 11% |

[The engine's measurements](bft-engine.md#measurements) had no sockets, and so missed nearly all of this. The cost is the number of
messages, 12,640 votes a block. The suspects were wrong: the ledger's copies and digests are 1%, a validator already stopped
verifying at the quorum, and it skipped the known votes of a certificate.

Above 24 validators, votes now go to the proposer, which relays each quorum. The engine had that path for over 128 validators, with
two defects.

| Defect | Chosen | Rejected |
| --- | --- | --- |
| Only the coordinator knew who votes, so nobody objected to an eviction | A validator broadcasts one vote every 4 s, and after each change of the committee. A vote protects for 10 s | Reading the voters from certificates: they hold only a quorum, and the coordinator can send different ones. Probing on each proposed eviction: it delays the eviction of every crashed validator |
| After a crash of the proposer, votes spread only through polls | A validator broadcasts its votes if no quorum returns within the vote timeout | Aggregation through the stage leads: two more hops, and the engine does not know the stages |

Without the periodic broadcast, a block takes `5(n - 1)` messages: 395 instead of 12,719. The broadcasts add about 1,400 a second at
any block rate. The price is one or two further one-way delays, and 3 KB twice to each validator on the coordinator's uplink.
24 is an estimate, which leaves `peer`'s 16 validators with the shorter path.

## Joins

With aggregation alone, `dorado`'s ordinary steps were close to Raft's, but every run collapsed at its first join: one step took 15 to
53 s, and 411 to 1,483 nodes became leads. Each of 80 validators repeated its vote in the draw twice a second, the coordinator proposed
every copy, and all 640 nodes verified it and computed the draw's inputs from all members. After 1 s each validator also proposed all
41 secrets, and after 3 s it signed a report for each missing one. So a slow commit made the next entry larger. This was read from
the code; a profile of 4 x 20 with churn showed the verifications and the draw's inputs.

- The coordinator queues one copy of each vote, and drops those that the ledger has or no longer needs.
- The ledger computes the inputs only for the vote that seals the draw, and verifies no later commitment.
- A validator reports only the first absent contributor, since one exclusion ends the round. Its timeouts include the overload margin.

## Simultaneous starts

A started validator asks all others for their heights. Every receiver relayed that query for up to `n` hops, and verified the reports that
it collected for it, although the direct answers had long sufficed. When a run forms or restarts, that is up to `n³` verifications.
A large committee now relays only after `n / 4` retries, so a validator without links to a quorum starts voting 10 s later at 80.
In the engine's simulation, the first 10 s of 80 validators take these messages, in one deterministic run each:

| Failed rounds | Before | After |
| --- | --- | --- |
| 0 | 50,808; 15 MB | 29,524; 10 MB |
| 1 | 135,759; 47 MB | 48,277; 13 MB |
| 3 | 394,061; 424 MB | 65,913; 13 MB |

A stalled validator relays to four peers instead of one, so this cost rose when the machine was already overloaded.
