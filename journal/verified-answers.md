# Verified answers

One replica with finite but wrong arithmetic changed every answer on its route, with status 200, and earned credit.
Overwriting four weights of a running node with 5.0 shows it (`tests/python/test_faulty_replica.py`). Inference is
[bit-identical](inference-bit-identity.md) on all devices, so two replicas can be compared by digest, without a tolerance.

## Where results are compared

These options were weighed on paper; only the last was built.

| Option | Problem |
| --- | --- |
| Two routes, and the gateway compares their tokens | Replicas of two different stages that output zeros, one in each route, give equal tokens. |
| Each stage compares its two predecessors | Every hop waits for the slower of four links, and needs to know the other route's next hop. |
| Each replica sends its digest to the gateway | Every gateway needs a connection to every replica. |
| Signed digests travel with the chunk | 64 Ed25519 verifications, about 3 ms, a traversal of 32 stages: 3 s of the event loop for 1,000 clients. |
| Digests with a MAC travel with the chunk | 32 bytes a hop. The key is the X25519 secret of replica and gateway, so a verdict convinces no third party. |

A digest covers the stream's earlier chunks too. Otherwise a predecessor could close a stream, rebuild a correct
replica's key-value cache from other inputs, and obtain its attestation of a wrong output.

## Keeping the lanes apart

Each node chooses its next hop, so the lanes cannot agree on who takes whom. A stage's operators are divided between the
lanes by rank. A division drawn for each stream would often leave a node's four open connections in the wrong lane. A lane
whose own replicas fail falls back to the others, and a replica refuses the second of two sibling streams.

## Settling a disagreement

Penalizing both replicas and retrying converges too, but never says who was wrong. A third lane does. It repeats the whole
sequence, since the third replica has no cache. The lanes diverge at the first wrong replica, so each costs up to two
traversals, once an hour and gateway. Identifying one extends the progress timeout.

In one run of 96 processes at 80 ms, with wrong weights in one replica of each of 32 stages, all eight answers were right.
The first took 47 s and identified 29 replicas. After the third, all 32 and no other were known, and an answer of four
tokens took 4.4 to 4.7 s.

My first division gave the third lane to the remaining operator of every stage, even one already known to be wrong. That
lane then diverged before it reached the disputed stage.

## Latency

The default model in 32 stages of 3 replicas, with `--link 100mbit,80ms`, and `benchmarks/serving_load.py --max-tokens 16
--phases 10x1`. The settings alternated. All 96 nodes shared three cores of a machine with a load average of 66 to 114, so
the figures are leads. They are p50 in seconds.

| Measure | `verify_answers = false` | `true` | Ratio of the medians |
| --- | --- | --- | --- |
| No speculation, 4 clients, later tokens | 1.413, 1.388, 1.353 | 1.417, 1.425, 1.455 | 1.03 |
| The same, first token | 1.850, 1.860, 1.649 | 1.878, 1.818, 1.817 | 0.98 |
| 10 clients, later tokens | 0.594, 0.581, 0.572 | 0.612, 0.596, 0.649 | 1.05 |
| The same, first token | 1.850, 1.844, 1.987 | 2.126, 2.196, 2.260 | 1.19 |

The extra hop explains 3%. I guessed that the first token of 10 clients waited for twice the arithmetic on the same three
cores. That explains little. `benchmarks/verified_answers.py --rounds 3 --shared-cores 1` on an idle 32-core machine, with
a release build, gave these medians in seconds, in the order of the runs:

| Verified | The gateway is the coordinator | First token, 1 client | 10 clients | 10 clients on one core | Later tokens, 10 clients | On one core |
| --- | --- | --- | --- | --- | --- | --- |
| no | yes | 1.477 | 1.603 | 1.952 | 1.299 | 1.424 |
| yes | no | 1.601 | 1.875 | 2.351 | 1.344 | 1.525 |
| no | yes | 1.480 | 1.597 | 1.923 | 1.299 | 1.413 |
| yes | no | 1.604 | 1.872 | 2.285 | 1.348 | 1.584 |
| no | no | 1.562 | 1.778 | 2.167 | 1.300 | 1.422 |
| yes | yes | 1.525 | 1.705 | 2.053 | 1.343 | 1.499 |

The ratio of the medians is again 1.17, without any shortage of cores. The cause is the election. A request waits for the
ledger entry with its pin and reservation: one round trip at the coordinator, and two elsewhere. A gateway has one such
update in flight, so nine of ten simultaneous clients wait for two entries. The role is therefore worth 0.17 s, with or
without verification. Among runs with the same role, verification costs 5% to 7% of the first token, and 5% to 8% on one
core. Each role has only one or two runs of a setting, but repeated ones agree within 6 ms on idle cores. The earlier runs
did not record the role.

Starting the traversal before the entry commits would save 0.08 to 0.32 s with either setting. It was not built: replicas
would compute for a request that has neither funds nor a pinned version.

## Removed members

A node refuses messages from a removed member, but later stages carried its attestations, and it stays in its replica set
until the stage can evict it. Two removed replicas could so confirm a wrong token. The gateway now checks each route's
members when it accepts a result, which also covers results that waited for the other lane or for a save's confirmation.
