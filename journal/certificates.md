# Certificates that survive a Byzantine coordinator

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
- First choice: a voter pledges the assignment to the other voters directly and signs only if none contradicts it. It
  waits 1 s for all of them, then settles for a majority. A liar that also cut the honest voters off from each other
  still got two certificates.
- A stage that is a function of the invitation would need no quorum. It cannot fill depleted stages or form a run.
- A quorum with an overlap of two, except that a bare majority may certify stage 0, lets three voters replace a dead
  one. But a replica that lost its disk would wait for a certificate although a majority of every stage is up.
- Chosen: the pledge needs a quorum with an overlap of two, or else a bare majority of voters and a majority of the other
  stages' replicas. One liar cannot be the overlap of both. Certificates keep their size, because every majority has
  an honest signer that ran the pledge. The witnesses cost a message to every replica, but only while exactly a bare
  majority of an odd set answers.

Writing the tests showed three more ways for one liar:

| Attack | Fix |
| --- | --- |
| Name only itself and one honest voter as the ledger's voter set. The signature still counted under the true set. | A voter verifies the chain before it signs, and never returns to an earlier set. |
| List an accomplice as a present voter, so that the check for new voters' certificates skips it. | The same. |
| Evict everyone on the other side of the partition, so that each side is a whole quorum. | Quorums use the largest sizes of the last 10 minutes, and no set shrinks below three. |

The last fix is a delay, not a proof. The chain can fork, because a voter signs any proposed successor. One successor
per set would end that, but a proposal whose new voter dies would then block all changes, and abandoning it safely is a
view change of a Byzantine consensus protocol. Refusing to remove a voter that still answers does not help either: the
coordinator writes the addresses. Neither was built, so [security.md](../docs/design/security.md#limits) lists forks and two
lying voters as limits.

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
