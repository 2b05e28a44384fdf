# Headroom at 2,048 nodes

On 640 machines, 2,048 nodes that started in the same second never formed a run ([separate-machines.md](separate-machines.md)).
The comparison of sizes there was also unfair, because the machines were crowded differently.

## Method

VMs with 8 vCPUs ran 64 nodes each: 2, 10 and 32 machines. Every node had its own emulated link of 100 Mbit/s and 80 ms,
one compute thread, and two microbatches a step. There were 32 stages, a rotation every 10 s, no churn and no clients.
All nodes started in the same second. Processor speeds differ between VMs, and the traffic between them passes through
a user-space tunnel. [scripts/machines](../scripts/machines/README.md) has the commands.

## Result

One run of about 20 steps each, at commit 2729a8f. Values are medians, with maxima in parentheses. Resources are sampled
every 10 s while training.

| Nodes | 128 | 640 | 2,048 |
| --- | --- | --- | --- |
| Start to the initial save, s | 4.4 | 5.1 | 10.3 |
| Step 1, s | 3.71 | 3.68 | 5.07 |
| Step, s | 2.86 | 2.94 | 3.25 |
| Rotation, from its step's save to its own, ms | 98 (104) | 98 (99) | 127 (158) |
| Rotation, from announcement to save, s | 2.52 (2.91) | 2.61 (2.96) | 2.49 (3.52) |
| A step after a rotation, minus another step, ms | 11 | -5 | 38 |
| Connections, node | 9 (15) | 23 (54) | 33 (146) |
| Connections, coordinator | 36 | 59 | 99 (164) |
| Peak memory, node, MB | 43 (54) | 47 (72) | 51 (129) |
| Peak memory, coordinator, MB | 54 | 76 | 154 |
| Control uplink, node, kbit/s | 6.6 (68) | 6.3 (441) | 6.7 (1,700) |
| Control uplink, coordinator, Mbit/s | 0.35 (0.38) | 0.60 (0.65) | 1.58 (1.62) |

A rotation is announced during a step and overlaps it, so the time from the announcement is mostly that step. The first
rotation row is one commit, and grows 1.30 times. Two shorter runs at 2,048 nodes gave 149 ms (three rotations, 1.52
times) and 136 ms (one). The coordinator serializes 94 copies of each save, which accounts for about 18 ms by
calculation. The differences in the third row are within the spread of the steps.

After a power loss on all 32 machines, the next step was saved 15 s after the restart, and 25 s after the cut.

While the run forms, the coordinator exceeds 10 Mbit/s: it sent 40 MB of control traffic in the first 12 s. A restart
cost 7 MB in 15 s.

## What changed

One run a row at 2,048 nodes. Each row includes the earlier ones, so no change was measured alone.

| Version | Initial save, s | Step 1, s | Coordinator, Mbit/s | Restart to next save, s |
| --- | --- | --- | --- | --- |
| Before (aeca0a8) | 11.0 | 14.2 | 13.8 (17.4) | |
| A (357e1ae) | 22.5 | 19.2 | 6.1 (16.3) | 27 |
| B (7aec14a) | 10.2 | 5.1 | 1.5 (1.6) | |
| Final (2729a8f) | 10.3 | 5.1 | 1.6 (1.6) | 15 |
| With handshakes paced by load | 11.6 | 4.0 | | |

**A.** Applicants back off with jitter, and a voter collects them before the election. At most 64 inbound handshakes run
at once, an address that the node is dialing bypasses that queue, and strangers cannot take the last connections. A
replica waits 0.5 s for each better one that it has not heard, beyond three, before it reports as lead. Registrations
enter the ledger without their signature, and the lead of stage 0 does not repeat what consensus delivers.

A also limited the copies of the ledger by dropping requests, which was a mistake. Members pass the ledger on in a tree
within each stage. The roots of three stages lost their requests, and their 189 descendants then competed with them.

**B.** Requests for the ledger wait in a queue, earliest member first. A replica connects only to its partners in the
reduction, two a tick, in cyclic order from its own ID. Before, all 64,512 pairs dialed each other from both ends at the
first plan, which starved heartbeats, so that healthy replicas lost their work and plans were reissued. After a restart
only the first few replicas broadcast. Holders and equal shares take a byte each. B also has plain QUIC in place of iroh
([network.md](../docs/design/network.md)) and a planner that leaves uniform clusters alone ([planning.md](planning.md));
both probably account for much of the gain.

Fewer voters than stage 0 has replicas would cut the copies of each entry from 94 to about 40. That was not built,
because a small minority of stage 0 could then stop the run.

## Slow voters

The first guess was that the missing backoff alone caused the failure. It did not: the old version formed a run here in
11 s. It fails when the three first voters are short of CPU time. With each on about a fifth of a core:

| Version | Election | After 57 s |
| --- | --- | --- |
| Before | None | Nobody admitted; 470 to 600 MB a voter |
| B | 15 s, and lost repeatedly | About 500 registered; 1,100 to 1,800 connections and 250 MB a voter; not formed |
| With handshakes paced by load | 1 s | 746 registered after 5 s, when a mistake in the test script killed the nodes |

A fixed window of handshakes does not protect a thread that is slow in everything. Each handshake is now followed by a
pause of three times the thread's scheduling delay, and an applicant stays with a voter that answers.

On one overloaded machine, with 288 nodes and each voter on about 2% of a core, three alternating runs of 50 s gave no
election without this change. With it, the election took 5 to 7 s and 93 to 165 nodes registered. None of the six runs
formed. **Whether 2,048 nodes form a run with slow voters is therefore still unproven**, and the start on 640 machines
was not repeated. All of these runs predate the change from P-384 to X25519, which makes each handshake cheaper.
Founders should give the first voters a full core each.

## The first step

Step 1 took 5.7 to 7 s with one node a machine. The dataset was a wrong guess, because every node already had it. The
histories show the first microbatch taking 80 ms a hop instead of 47: each stage started its threads and touched fresh
memory only when that microbatch arrived. A replica now runs a discarded pass as soon as it holds weights. Its gain was
not measured alone. In the first version with it, a hop of step 1 took 45 ms at 128 nodes, on other machines and without
huge pages. About 0.8 s remains: the first plan, the handshakes between the first stages, and the last commit, which
later steps overlap.

## Memory in the soak

The soak's largest node grew from 113 to 142 MB. A repeat of 5,188 steps sampled every process. Nodes that `local`
started went from 5 or 6 MB of anonymous memory to between 7 and 13 MB in the first 2,000 steps, and then stayed there.
Nodes that the script had restarted held 28 to 42 MB from their first sample, mostly in huge pages, which `local` turns
off. The reported maximum therefore jumped from 38 to 70 MB at the first restart, and stayed within 66 to 73 MB.
