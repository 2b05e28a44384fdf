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

## Withheld proposals

The review of the periodic broadcast exposed an older hole. A validator that gets no proposals follows the chain through its peers' tips
and never votes, so after 10 s nobody objected to its eviction. A validator that reaches a new height without a broadcast for 5 s now
broadcasts an empty vote. A timer alone was rejected: it would protect a validator that can send but not receive.

## Results

Three alternating runs of each pair of release builds on a 32-vCPU EPYC without other processes. 68afbbf3 is the last build with Raft.

```sh
benchmarks/measure_cpu.py --data-dir DIR --first-step 2 --last-step 9 --config benchmarks/configs/dorado.toml \
    --scenario scenarios/dorado.toml --corpus corpus/gcide.txt --keep-blank-lines --seed 1
```

| Build | Steps | Tokens/s | 68afbbf3 | Ratio of medians |
| --- | --- | --- | --- | --- |
| Aggregation alone | 3 to 7 | 11,530, 7,064, 13,221 | 16,582, 18,027, 18,772 | 0.64 |
| 2088741f, with the changes to joins and starts | 3 to 9 | 16,742, 16,593, 13,704 | 15,675, 17,812, 17,873 | **0.93** |

**The limit of 5% is missed.** The ranges overlap, but the slowest run of each side in the second row waited longest for its host's
processors, and the other runs differ by 6 to 7%. The second row's build also has unrelated changes. The first row shows that the
fixes for joins were needed, but aggregation was not timed against broadcast votes: its own gain is known only in messages.

| In the second row | 68afbbf3 | 2088741f |
| --- | --- | --- |
| Longest step, s | 9.7, 8.4, 8.4 | 9.0, 9.2, 10.5 |
| A save's commit on the coordinator, typical, s | 0.13 to 0.20 | 0.38 to 0.60 |
| CPU ms a step outside the passes and updates, stages 1 to 3 | 153, 126, 126 | 271, 269, 343 |
| The same beyond stage 3 | 152, 127, 129 | 136, 137, 182 |
| First seeds, s after the first event | 6, 6, 6 | 8, 8, 8 |
| The coordinator's connections | 138, 132, 146 | 181, 180, 180 |
| Anonymous MB a node | 101, 102, 102 | 101, 101, 101 |

A synchronous step waits for its save, and a rotation for another. So the 0.3 s that each commit has gained explains about 5 of the 7
points. The proposer sends some 25 KB of evidence to 79 validators, which should take 0.16 s at 100 Mbit/s, and the votes take two
round trips. The validators' CPU time is about 5% of the total.

The 77 s for the first seeds did not recur on this machine. With release 0.6.0, 2 x 80 saved its first step after 14 s on 32 busy cores, and none in 130 s on four of them (one run each). The goals of 1.6 times a330217 and of 28 MB
remain [missed](cpu-cost.md#amx), and nothing here addresses them.

## Remaining work

- Send proposals through the stage leads, which would remove most of the proposer's upload from a commit.
- A block with a save waits for an idle block that is in progress. A longer idle interval would avoid that, but delay failovers.
- Each validator's secret in a draw still goes to all others twice a second, and validators keep a connection to each other.
