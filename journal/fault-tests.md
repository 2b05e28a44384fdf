# What fault tests on real processes found

The simulator had passed thousands of seeds before these tests ran. Every defect below but the last two lies in something
that it replaces with a model: the transport, file locks or openraft.

| Test | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| Cloned identity | The older process never exited | The transport sends only to the newest process of a key, so the older one never received the entry that fences it. Its votes did not count, but it lingered and redialed | Peers close its connections with a code of their own. It exits after two such peers and 5 s without a coordinator |
| Address change | A node failed to start: "in use by another process" | `status` on a stopped node took the directory's lock | Stopped nodes are read without the lock |
| 600 ms round trips | 3 of 7 runs took 80 to 216 s instead of 28 s, with 35 proposals for 4 saves | See below | Proposals wait for the lease |
| Mutated snapshots | 4 panics in 760 seeds | Counters near `u64::MAX` overflowed | A snapshot's counters must be below 2^56 |
| Mutated snapshots, 3,500 seeds | 2 panics | A huge rotation interval overflowed an `Instant` | Saturating arithmetic |

## Proposals that vanished

The status line said "no coordinator is reachable", so the first guess was that the leader lost its quorum. It never
did. openraft discards a write unless a quorum has acknowledged a request that was *sent* within the lease (1.25 s),
and it keeps one heartbeat in flight. The age of that acknowledgement therefore cycles between one and two round trips,
and above 600 ms it exceeds the lease in every cycle. The coordinator retried after a fixed 3 s, five round trips, and
so probably kept hitting the same phase.

A longer lease would have slowed every failover. Holding the proposal until the next acknowledgement costs at most one
round trip, and only on such links. A test now commits every proposal at 600 and 900 ms.

## Tests that were wrong

The crash of a stage lead during rotation could select no node, because the previous fault had left the role vacant, and
the scenario still passed. A fault now stays armed until it has a target.

The first straggler test restarted a replica 3,000 times slower and waited for it to become available. It never did,
because it applied updates more slowly than the stage made them, and the stage carried on without it as designed. The
test now starts the slow replica with the run, so that it holds work that must be moved.

## Fuzzing a state machine

Random bytes rarely decode, and random valid messages rarely name the present step. The simulator instead takes each
real message, changes one field of its serde tree, and lets the copy overtake the original. The first version mutated
all kinds of messages at once, and reached almost nothing: one false coordinator term stopped the run before its first
save. Each seed now mutates one kind.

That stop is itself a finding. Coordinator hints, witnessed terms and relayed ledger entries are not authenticated, so
one lying member can stall a run or mislead its stage. Signed entries would cost one verification per entry and node,
but snapshots would need a chain of trust for a node whose known voters have all left. It is not built, and
`docs/design/guarantees.md` states the limit.

## The soak

Two runs of more than 12,000 steps and 10,000 rotations, both on a machine with a load average of 60 to 275. Disk and
descriptors were flat in both. The largest node's memory stayed between 143 and 155 MB in the first. In the second it
went from 113 to 156 MB and ended at 142 MB; [headroom.md](headroom.md) traces such a rise to restarted nodes.

The first run failed the script's own rule for restart time: 0.4, 0.1 and 0.3 s in the first third, and 2.2, 0.1 and
0.7 s in the last. The slow samples fell in minutes when the load average reached 200, and the files to read had not
grown. The second run, on later code and with the same rule, passed with 0.1, 0.1 and 0.2 s at the end. Neither ran on
an idle machine.

## Churn

| Run | Saved tokens/s | Longest save interval |
| --- | --- | --- |
| Churn, 55 steps, beside the run with kills | 8,647 | 4.6 s |
| 12 kills, 62 steps | 8,733 | 5.6 s |
| Churn, 45 steps, beside the quiet run | 8,408 | 7.3 s |
| Quiet, 45 steps | 8,360 | 7.5 s |

Each pair shared 32 cores. Seven departures a run are a small sample, and their cost is below the noise.

## What faults cost in 0.1.0

Each script in `benchmarks/` takes `--output-directory DIR`, and uses `$SHAPESHIFT_BINARY` or the release build. These are
single runs of 0.1.0 on a loaded 32-core AMD EPYC, at 100 Mbit/s and 80 ms except for the soak
([details](first-release-measurements.md#faults)).

| Script | Workload | Result |
| --- | --- | --- |
| `faults.py kills --steps 62` | 32 stages of 4 replicas, 3.7 s a step; each role is killed four times | A save is late by at most 0.6 s for a replica, 0.9 s for a stage lead and 1.9 s for the coordinator |
| `faults.py churn --steps 45` | The same with 7 crashes in 175 s | 8,408 saved tokens/s, against 8,360 for `quiet` |
| `join.py` | A node joins a training stage of 250 MB | 42 s, of which the link needs 29 s; 44 s if it loses a source and restarts |
| `soak.py` | 12 nodes, a tiny model, 10,000 rotations and churn | A node stays within 128 kB of state, 156 MB of memory and 19 descriptors |
