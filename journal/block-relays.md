# Relays for blocks

## Problem

The proposer uploaded each block and two quorums to every validator: 2.9 MB for a save of 640 nodes, which is 2.3 s of 10 Mbit/s. So
[entries timed out](bugs/slow-entry-never-commits.md), and [heartbeats waited](bugs/coordinator-resigns-over-own-traffic.md).

## Decision

The proposer sends each of those messages to `⌊√n⌋` validators, each with its own recipients. It chooses them anew for each message, among those
whose votes it has just received. A relay forwards only what it has verified, only for the round's proposer, and only once. The committee has no cap,
and the evidence is unchanged, because the relays suffice.

Relays reorder messages, which needed three further rules.

- A proposal that overtakes its parent's precommits supplies them from its own certificate.
- A validator that knows votes for a missing block asks one of the voters. In a large committee, one polled peer sends proposals instead of four.
- A validator that has a proposal waits 200 ms before it requests that entry from a lead that has committed it. Without that, a restart sent
  second copies of entries to validators.

## Measurements

`cargo run -p shapeshift-bft --example measure_entries`: real engines, virtual time, round trips of 80 ms, the same uplink on every node, and no other
traffic or CPU time. The proposer always has an entry. Each figure is of one deterministic run, in its second period of 30 entries or 60 s. The
figures after the change include the [adaptive timeouts](adaptive-timeouts.md), and are of a build shortly before the final one.

| Validators, entry, uplink | KB of the busiest node an entry | Time an entry | Changes of the proposer | Failover |
| --- | --- | --- | --- | --- |
| 16, 7 KB, 100 Mbit/s | 134 to 134 | 0.15 to 0.15 s | 0 to 0 | 2.37 to 2.37 s |
| 80, 25 KB, 100 Mbit/s | 2,925 to 304 | 0.31 to 0.29 s | 0 to 0 | 2.59 to 2.66 s |
| 80, 25 KB, 10 Mbit/s | 1,954 to 310 | 2.5 to 0.56 s | 1 to 0 | 6.42 to 2.97 s |
| 80, 100 KB, 10 Mbit/s | 4,418 to 1,271 | 8.6 to 1.40 s | 17 to 0 | 4.66 to 3.62 s |
| 256, 75 KB, 100 Mbit/s | 28,786 to 1,808 | 2.3 to 0.41 s | 0 to 0 | 4.55 to 2.79 s |
| 256, 300 KB, 100 Mbit/s | 15,381 to 5,753 | 4.6 to 0.74 s | 13 to 0 | 3.49 to 3.14 s |

Where the proposer changed, the busiest node's figure is only its share of the entries. A failover is the time from a crash directly after a
commit to the successor's first entry, of which 2 s are the idle interval and the timeout.

## Rejected and remaining

| Option | Why not |
| --- | --- |
| A tree that every validator derives | It needs no new message, but a later round could not avoid the relays that have just failed |
| Three levels with four children | By calculation it gains nothing at 10 Mbit/s, and loses a hop at 100 |
| Forwarding before the relay's own sync | It would save two syncs a block, but a relayed quorum can contain the relay's unsynced vote |

With large entries, validators still request blocks that are on their way: all nodes together sent 17 MB for 100 KB to 79 validators. The coordinator
also still sends each committed entry, without its evidence, to every lead. None of this has run on separate machines.
