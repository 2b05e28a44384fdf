# Certificates that survive a lying coordinator

## Problem

Every node copies the ledger from the coordinator, so a lying coordinator could move an accomplice through all 32
stages by editing it. Senders need a proof that does not depend on the ledger, and 2,048 nodes must obtain one at once
without loading the coordinator's 100 Mbit/s uplink.

## Options

| Question | Option | Result |
| --- | --- | --- |
| What voters sign | Each assignment | Not built. Estimate at 64 replicas: 192 peers x 33 signatures x 50 µs = 0.3 s of checks per node. |
| | The Merkle root of a batch (chosen) | One signature per voter and batch; a sender caches verified roots. A certificate measures 495 to 559 bytes. |
| Where certificates live | In the ledger | Not built. They would add 1.1 MB to a 2,048-member ledger that measures 195 KB. |
| | With their holder, fetched once per peer (chosen) | One round trip per new peer, prefetched when a plan arrives. The send path then costs a few map lookups. |
| Where the voter chain lives | In the ledger, verified again by each node (chosen) | It needs no distribution protocol. It grows by one link per change of stage 0. |

## A majority is not enough

The design asks for a majority of voters, each signing one stage per identity. With three voters, the coordinator and
voter A are a majority, and so are the coordinator and voter B. A lying Raft leader can show A and B different ledgers,
and neither breaks its rule. The same holds for every odd voter count.

- A quorum with an overlap of two would need all three of three voters, so one crash would stop admission.
- Chosen: a voter first pledges the assignment to the other voters directly and signs only if none contradicts it. It
  waits 1 s for all of them, then settles for a majority. A dead voter therefore costs a joiner 1 s, and the liar must
  also cut the honest voters off from each other. `equivocating_coordinator_gets_signatures_for_one_stage_only` tests it.

Two lying voters can still evict the honest ones step by step. Refusing to sign the removal of a voter that still
answers would close that, but could freeze the chain after an ordinary eviction. It was not built.

## Formation

All nodes started at once in the lockstep test cluster (32 stages, 100 ms round trip, no bandwidth limit, payload bytes
only). The table gives what the coordinator sent until the initial weights were saved.

| | 640 nodes | 2,048 nodes |
| --- | --- | --- |
| First version | 46.6 MB | 456 MB |
| A new learner looks for its lead before it acts as one | 6.0 MB | 31.7 MB |
| The same at 100 Mbit/s | 0.5 s | 2.5 s |
| Simulated time until all are certified, and until the first save | 1.5 s, 2.3 s | 1.8 s, 2.6 s |

Wrong guess: that copies of the ledger would dominate, so joiners got them from a tree within their stage from the
start. The cost was elsewhere: in a stage without replicas every joiner led, reported to the coordinator and was pushed
every entry. Of the remaining 31.7 MB, 20.6 MB are entries and 9.9 MB are ledger copies. The voter set stays at the
genesis voters until the first save, so that pledges pass among 3 nodes and not 64.

## Bugs that the tests found

- A learner was never promoted when a step (0.4 s) was shorter than its fetch of the update plus two reports. It is now
  promoted once it keeps up, while the holders of the saved version remain a majority.
- After a recovery with one survivor, the sole voter gave up the lead after 3 s, because no follower acknowledged it. A
  script that invited new voters at once hid this; the process test on a loaded machine showed it.
- A new voter chose its dataset source among all members that stage 0 ever had, and lost 10 s on each dead one.
