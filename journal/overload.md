# 64 processes a core

## Problem

2,048 processes on 32 vCPUs saved no step ([stragglers.md](stragglers.md)). The nodes' main threads alone used most of
the machine. Once a lead's heartbeat was late, dozens of replicas took over. Each dialed its stage, retried its
requests and asked for state, which made more heartbeats late.

## Options

| Option | Verdict |
| --- | --- |
| Longer fixed timeouts | Not built. They would slow every failover on idle machines |
| Each node extends its failure timeouts by the lateness of its own timers | The previous design. A node that happens to get a core accuses one that does not, and retries keep their rate |
| A stage shares one margin, which also slows heartbeats, ticks and retries (**kept**) | Overload reduces the control plane's load |

The constant costs were cut too. Ticks no longer visit every member to check peers, sample links or build the status. A
repair asks only the replicas that share a shard. Keep-alives are sent every 12 s.

## Profile

Shares of the main threads' time with 8 x 64 nodes, including callees, before the scans of all members were removed:

| QUIC connections | Parking | Protocol | QUIC endpoint | Peer checks | Status | Link samples |
| --- | --- | --- | --- | --- | --- | --- |
| 28% | 15% | 12% | 10% | 5% | 3.9% | 2.8% |

Packets and wake-ups dominate, so sending less mattered more than faster handlers. The main threads went from 6.7 to
about 4.7 of 8 vCPUs (one run each).

## Measurements

8 x 64 nodes on 8 vCPUs for 150 s, in three alternating runs:

| | 0.2.0, release profile | This version, development profile |
| --- | --- | --- |
| Saved steps | 0, 0, 1 | 14, 17, 13 |
| Median save interval | | 6.9, 6.3, 7.9 s |
| Nodes that became a lead | 2,498, 3,682, 2,747 | 101, 108, 41 |
| Elections, including the first | 4, 3, 3 | 1, 1, 1 |
| Quarantines | 48, 42, 52 | 0, 0, 0 |

The first step took 23 to 39 s. The quarantine and failover changes alone saved no step (one run, 2,086 takeovers).

32 x 64 nodes on 32 vCPUs, with the release profile, 100 Mbit/s, 80 ms and 131,072 tokens a step, in one run of 220 s:
the run formed in 56 s, and saved 11 steps of 9 to 16 s and 6 rotations. It also had 7 elections, 1,062 takeovers and
3 quarantines, and used about 115 GB with the page cache. It trains, but false failures remain at that size.
