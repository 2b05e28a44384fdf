# Runs on separate machines

The machines were VMs with two AMD EPYC vCPUs, on links shaped outside the product to 100 Mbit/s and 80 ms. Their traffic
passes through a user-space tunnel that costs as much CPU as a node, because QUIC datagrams have at most 1,472 bytes.
Unless stated, each machine ran one node, pinned to one core with `--threads 1`. Every figure is from a single run, at
commit 2bf55ae (128 machines) or 17c61c2, the power-loss fix before its rebase (the rest), with nine guarded stages.
[scripts/machines](../scripts/machines/README.md) has the method.

## Throughput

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

## A power loss left the voters unable to elect

Each node was suspended when it reported the last step as saved. Then all machines lost power, and each stage's lead
lost its disk. No coordinator was elected. Ledger entries were appended without a sync, except on leads, so two first
voters restarted from the genesis. They dropped the consensus messages of the fourth voter, whom their Raft logs named
but their ledgers did not. Killed processes never show this, because the page cache survives, and the simulator replaces
consensus with a model.

Every node now syncs the entries that change voters or their addresses, and a voter accepts any peer that its Raft log
names. In the repeat, with 128 nodes on 32 machines and 31 holders wiped in 26 stages, the step was served 9.9 s after the
restart. The probe outputs were bit-identical to those of copies taken before the cut.

## Faults at peak load

640 machines trained with the large batch, rotated after every step and served 36 clients.

| Event | Seconds to the next saved step (a quiet step takes 7.9) |
| --- | --- |
| The coordinator is killed | 5.4 |
| 128 machines are partitioned away during a rotation | about 20 |
| 100 open identities join at once, and 50 leave after 35 s | 6.1 |
| All machines lose power, and 32 leads their disks | 35, of which 15 to 22 passed before the nodes were restarted |

`check-history` found no violation. The joiners received no guarded stage and at most 8 stages an epoch. Each of the
777 complete answers came from one step and epoch.

## 2,048 nodes

Started in the same second on 640 machines, they never formed a run in 125 s. Each of the three first voters held about
2,700 connections and 700 MB, and none was elected. [headroom.md](headroom.md) has the causes and the changes.

With the voters first and 40 starts a second, on 160 machines with 13 nodes each, the run formed 11 s after the last
start. A step took 11.4 s, more than half of it waiting for shared cores. A rotation was saved 0.62 s after its step,
against 0.09 s with 128 nodes and 0.11 s with 640. The coordinator sent 10.8 Mbit/s of control traffic during the first
steps, against 0.24 and 0.50.
