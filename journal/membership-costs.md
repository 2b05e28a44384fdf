# What membership costs at 2,048 nodes

## Problem

On 160 two-core machines, 2,048 nodes formed in 50 s and survived the loss of 40%, but a step took 4.4 s against 2.2 s at 640. Thirteen nodes shared a machine,
and all of them apply an entry at the same moment, on their network threads. `measure_membership` runs such sizes in lockstep with a tiny model. It counts
messages and peers, and `perf` shows the protocol's time. It has no transport, shares the verification of votes, and limits no CPU.

## Work for each entry

| Function | Share of the time before | Change |
| --- | --- | --- |
| `update_paid_holders` | 34% to 39% while 2,048 nodes form | It skips unchanged stages |
| `release_waiting_members` | 37% in a surge from 640 to 1,280 | One count of a stage's quorum, instead of one for each waiting member |
| The address book | 14% to 21% while 2,048 nodes form | Sorted vectors instead of rebuilt maps |
| `has_vote`, `is_active` and `get_operator` | Within those | An array of each member's status instead of a search of its record |

Forming 16 x 32 and doubling it took 291, 291 and 288 s of CPU time before, and 205, 211 and 210 s after, in alternating runs of the development profile on a loaded
machine. That includes the changes below and a revision of the example's own accounting. **The changes were not timed one by one.** No function dominates afterwards.

## Messages

| Cause | Before | After |
| --- | --- | --- |
| A joiner sent heartbeats to its whole stage, and each replica answered with a proof of the term. It now starts with six | 20.9 peers a node, from 640 to 1,280 | 7.0 |
| Members that waited for access requested every rotation's seeds | 34.8 peers a node | 5.8 |
| Each contributor of a draw sent its secret to every validator. It now does so only after 1 s | 5.1 messages a node | 0 |
| A lead sent each entry to every follower. Above 32, it uses relays | 39 copies in a stage of 40 | At most 7 |

Three changes follow from reading, and were not measured. Only about eight validators propose a late secret, where all did. An applicant waits about four times as long for a connected
source of the ledger before it asks a voter. A learner first asks connected peers for a seed.

## The histories of the separate machines

- The 2,514 state transfers in 65 s looked like a fault. They probably come from about 40 replicas without a share, which fetch each update from four sources.
- 178 of 180 quarantines were of stragglers, and most were on a few machines. A straggler returned after 5 s, and both its quarantine and its return cost a plan. That time now grows with the stage,
  to 40 s at 64 replicas. Its gain is not measured.
- Both stalls of the first surge included an abort, apparently for a stage that had more than doubled.
- A promotion that raises a stage's quorum seems to invalidate the save in the same entry, which cost about 2 s for each wave of joiners. That is unchanged.
- After the loss of 40%, admission stops until the founders recover the run. A lower threshold would let two sides of a partition give one identity two stages, so it stays.
