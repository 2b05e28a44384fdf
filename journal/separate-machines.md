# Runs on separate machines

The machines were VMs with two AMD EPYC vCPUs, on links shaped outside the product to 100 Mbit/s and 80 ms. Their
processors can differ by a factor of two, and their traffic passes through a user-space tunnel that shares those vCPUs.
The links' MTU was 60,000 bytes, so nodes could send larger datagrams than the internet carries. Each machine ran one
node with default settings, not pinned, at commit 77188f9. [scripts/machines](../scripts/machines/README.md) has the
method.

## Throughput

Each row is one run. The first five ran in this order on the same 128 machines, and their timed steps never overlapped.

| Run | Saved tokens/s | Goal | Save interval, p50 and p99 | Validation loss, and the reference's |
| --- | --- | --- | --- | --- |
| `peer`, 100 steps | 10,445 | 10,900 | 3.12 s, 3.37 s | 1.1693, 1.1681 |
| PyTorch, 4 timed steps | 3,591 | | | |
| `peer`, 20 steps | 9,834 | | 3.28 s, 3.45 s | |
| PyTorch, 4 timed steps | 3,396 | | | |
| `peer`, 20 steps | 9,971 | | 3.25 s, 3.42 s | |
| `dorado`, 100 steps, 10 nodes replaced | 39,098 | 42,000 | 3.32 s, 3.98 s | 1.0612, 1.0597 |
| 1,048,576-token batch, 30 steps | 210,094 (after step 1: 212,172) | 250,000 | 4.93 s, 5.33 s | 1.8831, 1.8870 |

All three goals are missed. `peer` reaches 2.7 to 3.1 times PyTorch, and the means differ by a factor of 2.9. PyTorch used
one compute thread, 16 microbatches and no slow start after idle. Its third run was cut off by the test's timeout before
its first step. Churn was on at 15% an hour in both runs on 640 machines, but replaced no node in the shorter one.

| Median ms of a step | Propagation | Queueing and serialization | Compute | Reduction | Step | Uplink bytes per token |
| --- | --- | --- | --- | --- | --- | --- |
| `peer`, 100 steps | 2,480 | 435 | 75 | 118 | 3,120 | 9,957 |
| `peer`, first run of 20 steps | 2,480 | 577 | 109 | 123 | 3,294 | 10,251 |
| `dorado` | 2,480 | 443 | 117 | 138 | 3,311 | 11,264 |
| 1,048,576-token batch | 2,480 | 1,981 | 315 | 133 | 4,905 | 8,709 |

The bytes are those of all nodes together. They include the formation and the validation, but not the killed nodes.

Compute on the critical path is a quarter to a third of what it was in the previous attempt, and queueing has not moved.
The short `peer` runs were slower in every step, not only in the first, and both compute and queueing rose. No
experiment isolated the cause. With the large batch a node sends 14.3 MB a step, which alone takes 1.14 s of its link.

`check-history` found no violation in any run. A rotation was saved 0.09 s after its step in `peer` and 0.10 s in
`dorado`, and the median save interval after a rotation was 0.2% and 0.7% longer than the others. With 640 nodes, 16 to
23 s passed between the first start and the save of the initial weights, against 7.5 s in the previous attempt.

## Faults at peak load

640 machines trained with the large batch, rotated after every step and served 36 clients. A quiet step took 5.0 s.

| Event | Seconds to the next saved step | That save interval |
| --- | --- | --- |
| 50 vetted identities join at once | 5.0 | 5.0 s |
| The coordinator's machine loses power | 3.5 | 6.8 s |
| 128 machines are partitioned away during a rotation | 8.4 | 10.9 s |
| All machines lose power | 31, of which 12 to 15 passed before the nodes were restarted | 31.1 s |

The partition and the power loss each took about 8 s to reach all machines, and the times count from their beginning.
`check-history` found no violation in 452,833 events. Nodes rejected 20,866 messages of an earlier epoch or attempt.
All 614 answers were complete, and each came from one step and epoch. The joiners received at most 8 stages an epoch.

The open identities of this run never started, because the test gave them node numbers without invitations.
`start-node.sh` now refuses such a number, and the next section repeats the sequence with them.

## Faults with coalitions of 50 and 200

640 nodes ran on 20 machines with eight vCPUs, with `--threads 1` and emulated links of 100 Mbit/s and 80 ms, at commit
1c703ac. They trained with the `dorado` batch, rotated after every step and served 36 clients. Before the first fault a
step took 3.1 to 5.4 s. This is one run, and the events are in their order.

| Event | Seconds to the next saved step | That save interval |
| --- | --- | --- |
| The coordinator's machine, with 32 nodes, loses power | 5.9 | 6.9 s |
| 128 nodes are partitioned away for 25 s during a rotation | 8.0, without a step that was saved after 0.2 | 7.8 s |
| 47 open and 47 vetted identities join at once | 2.3 | 5.7 s |
| All machines lose power, restart after 1.4 s, and add the other 3 open and 3 vetted identities | 15.0 | 16.6 s |
| A fifth of the machines are partitioned away for 40 s | 5.8 | 6.9 s |
| 150 more open identities join during that partition, 32 of them on its far side | 6.0 | 6.5 s |
| 67 of the 200 open identities are killed, and restart after 2 s | under 4 | 4.7 s, then 5.4 s |

`exposure` and the nodes' own histories agree that all 200 open identities held stage 1 and no other. Training continued
with 220 replicas in that stage, at 3.2 to 6.0 s a step. The coalitions were unmodified nodes that stayed resident.
The vetted joiners received at most 8 stages an epoch, and those of the surge held their stage within 13 s.

`check-history` found no violation in 1,468,917 events of 890 histories. Each of the 1,697 recorded answers was complete
and came from one step and epoch. Requests that were in progress when their own machine lost power have no record.

## The previous attempt

The machines and links were of the same kind. The tunnel cost as much CPU as a node, because QUIC datagrams then had at
most 1,472 bytes.
Unless stated, each machine ran one node, pinned to one core with `--threads 1`. Every figure is from a single run, at
commit 2bf55ae (128 machines) or 17c61c2, the power-loss fix before its rebase (the rest), with nine guarded stages.

### Throughput

| Run | Saved tokens/s | Goal | Validation loss, and the reference's |
| --- | --- | --- | --- |
| `peer`, one-core machines, an earlier commit | 8,000 | | |
| `peer`, 100 steps | 9,546 (steps 21 to 100: 9,752) | 10,900 | 1.2014, 1.1850 |
| `peer`, 15 steps; the same unpinned | 8,965; 9,358 | | |
| PyTorch, three runs of four steps | 3,181; 3,335; 3,507 | | |
| `dorado`, 100 steps, 8 nodes replaced | 36,419 | 42,000 | 1.0818, 1.0765 |
| 1,048,576-token batch, 12 steps, unpinned | 130,400 | 250,000 | 2.4587, 2.4722 |

A scheduling mistake made each PyTorch run overlap the start of a Shapeshift run on the same cores, which can only have
slowed both. The undisturbed PyTorch figure is 3,643, so the ratio is 2.6.

| Median ms of a step | Propagation | Queueing and serialization | Compute | Reduction | Step |
| --- | --- | --- | --- | --- | --- |
| `peer` | 2,480 | 430 | 316 | 118 | 3,362 |
| `dorado` | 2,480 | 432 | 381 | 165 | 3,501 |

In `dorado` the first microbatch returns to stage 0 after 2.75 s and the last after 3.0 to 3.6 s, so a step waits for
the slowest of 640 VMs. On one sampled machine the hypervisor took 26% of the CPU time that the guest asked for, and a
step cost 144 ms on the network thread and 81 ms on the compute thread. Page faults were a wrong guess: there were about
700 a step. With the large batch, pinning makes no difference (7.9 s a step either way), and in the sampled step the
last gradient reached most replicas of stage 0 about 1 s before the slowest. No experiment isolated these causes.

### A power loss left the voters unable to elect

Each node was suspended when it reported the last step as saved. Then all machines lost power, and each stage's lead
lost its disk. No coordinator was elected. Ledger entries were appended without a sync, except on leads, so two first
voters restarted from the genesis. They dropped the consensus messages of the fourth voter, whom their Raft logs named
but their ledgers did not. Killed processes never show this, because the page cache survives, and the simulator replaces
consensus with a model.

Every node now syncs the entries that change voters or their addresses, and a voter accepts any peer that its Raft log
names. In the repeat, with 128 nodes on 32 machines and 31 holders wiped in 26 stages, the step was served 9.9 s after the
restart. The probe outputs were bit-identical to those of copies taken before the cut.

### Faults at peak load

640 machines trained with the large batch, rotated after every step and served 36 clients.

| Event | Seconds to the next saved step (a quiet step takes 7.9) |
| --- | --- |
| The coordinator is killed | 5.4 |
| 128 machines are partitioned away during a rotation | about 20 |
| 100 open identities join at once, and 50 leave after 35 s | 6.1 |
| All machines lose power, and 32 leads their disks | 35, of which 15 to 22 passed before the nodes were restarted |

`check-history` found no violation. The joiners received no guarded stage and at most 8 stages an epoch. Each of the
777 complete answers came from one step and epoch.

### 2,048 nodes

Started in the same second on 640 machines, they never formed a run in 125 s. Each of the three first voters held about
2,700 connections and 700 MB, and none was elected. [headroom.md](headroom.md) has the causes and the changes.

With the voters first and 40 starts a second, on 160 machines with 13 nodes each, the run formed 11 s after the last
start. A step took 11.4 s, more than half of it waiting for shared cores. A rotation was saved 0.62 s after its step,
against 0.09 s with 128 nodes and 0.11 s with 640. The coordinator sent 10.8 Mbit/s of control traffic during the first
steps, against 0.24 and 0.50.
