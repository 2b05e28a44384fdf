# Where a step's time goes

Unless stated, figures are single runs of `local` on a quiet 32-vCPU AMD EPYC virtual machine (Zen 3, AVX2), with the
`dict-gcide` corpus. One core takes 2.15 ms for one block and one microbatch of 128 tokens. No gain here was confirmed by
three alternating runs.

## peer: latency binds

A median step of 3.09 s is 2.48 s of propagation, 0.24 s of queueing and serialization, 0.26 s of compute, 0.12 s of
reduction and 0.01 s of update. The goal needs 3.01 s. Each forward hop adds 3.5 ms to the first microbatch and 6 ms to
the last. Keeping 256 MiB of buffers a thread cut page faults by a third and did not shorten the step (3.06 s, 3.11 s).

A reduction in one round for stage 0 was rejected by arithmetic: three copies of its gradient take 60 ms to upload, and
save 40 ms of propagation. Overlapped steps were not built.

On separate machines the link is exactly saturated for the length of a burst, so a delay of the first microbatch is never
made up, and adds to the step at each of 62 hops. The first backward pass of a step took 3.1 ms on average and 10 ms at
the 90th percentile, against 0.6 ms for later ones, because it packed weights and faulted pages in. That work now
happens while the replica is idle.

Hiding stage 0's reduction needs its update to be one step stale. That exposes stage 1's reduction, so it saves at most
one round trip, 2.7% of a step. It was not built: staleness costs more loss than the 2% bound leaves
([staleness.md](staleness.md)).

## Large batches: the turnaround

With 410 microbatches a replica, gradients from the last stage meet activations on the downlinks of the stages before it.
The queue there made both senders slow down, and each node had to run both directions at once. The bound is the same
either way, because the second-to-last stage must upload both. So the last stage now holds its gradients while
activations arrive near the link's rate, until one round trip before the last is due.

| Slice of [plain-quic.md](plain-quic.md), one run each | Gradients at once | Held |
| --- | --- | --- |
| 6,500-byte datagrams, bound by CPU time | 2.56 s | 2.59 s |
| 18,000-byte datagrams | 2.95 s | 2.29 s |

A burst of up to two round trips is never held, nor is a stream below 40% of the link's rate, where a slow stage
upstream makes the overlap useful. The first threshold of 60% released too early on noisy machines. If backward passes
take a third longer than the link, holding can cost up to a sixth of the burst; that case is computed, not measured.

## dorado: the shared cores bind

A step's passes need 70 core-seconds at the speed of a lone core, and took about 130 with 640 processes on the machine.
The goal of 33,000 tokens/s leaves 127 core-seconds for everything. The network threads' profile is flat.

| Variant, 4 to 6 steps each | Later steps, s | CPU s a step | Context switches a step |
| --- | --- | --- | --- |
| Robust planner only | 10.9 | 323 | 1,590,000 |
| Also 5 ms of `coalescing_delay` and a 256 MiB buffer pool | 9.1 | 268 | 1,290,000 |
| Shared dataset, socket read on the timer, 64 MiB pool; no coalescing | 10.0 | 307 | 1,180,000 |
| The same with 5 ms of coalescing (**kept**) | 7.9 | 231 | 860,000 |
| The same with 2 sequences a microbatch | 7.9 | 229 | 820,000 |
| 2 sequences, and compute threads at nice 0 instead of 5 | 7.2 | 212 | 680,000 |
| 4 sequences and 10 ms of coalescing | 7.1 | 200 | 700,000 |

A later run of the kept variant took 9.8 s and 297 CPU seconds a step, so these differences may all be noise. That run
followed an interrupted one, whose processes may have disturbed it.

The last two rows are not defaults: larger microbatches lengthen every hop when each node has its own core, and equal nice
values let passes delay heartbeats.

A slice of 4 stages x 20 replicas on an overloaded Zen 5 machine, two runs each, took 115 and 125 CPU seconds before the
changes of the third row, and 90 and 93 after. Voluntary context switches fell from 480,000-529,000 to 323,000-333,000.
Coalescing and larger microbatches made no clear difference there (85 to 91).

## Causes that looked like slow compute

- **The dataset.** `local` gave it only to the first three voters. They ran all of stage 0 while they uploaded 40 MB to
  the other 17 replicas. The initial nodes now share one copy. A run on separate machines still starts this way, unless
  the replicas of stage 0 are given `--dataset`.
- **The first plan.** It knew round trips but no compute times, so concentrating work looked free. The first step of
  `uneven` took 23 to 28 s, against 8.4 s on random routes. The split is now equal until compute times are measured,
  and the first step takes 9 to 10 s.
- **Measurement noise.** See [planning.md](planning.md).

## Not measured

The cost of rotation and of periodic validation, and the cost of churn apart from the rest of `uneven`.
