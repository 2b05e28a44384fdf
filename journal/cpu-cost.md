# Where a cluster's CPU time goes

## Problem

On one machine, processors limit `dorado`, `wide` and 2,048 nodes. `benchmarks/measure_cpu.py` prints a cluster's CPU time by
thread. The profiles below come from `perf` on slices of those clusters, on six vCPUs of a Zen 5 at a load of 100 to 300,
so they show only proportions.

## dorado

6 x 20 nodes took about 165 ms a node and step, or 25 microseconds a token and stage. The passes' products alone need
20 ms at a core's peak, and 40 ms on one of two hardware threads.

| Work | Share |
| --- | --- |
| Passes and row codec; 26 points are microkernels | 36.5% |
| QUIC and its encryption | 11.2% |
| The kernel, on the network thread | 11.6% |
| Tokio, timers and clocks | 7.6% |
| Stage 0's event loop and consensus, which 32 stages would dilute | 6.1% |
| Allocator and copies, on the network thread | 5.0% |
| Protocol, ledger and message encoding | 5.3% |
| Update, reduction and digests | 4.7% |
| Emulator, congestion control and sessions | 3.6% |
| Disk | 2.3% |
| Generic code on the network thread | 6.0% |

The microkernels are near their limit. The network thread is half of the cost, in 300 context switches a step, and none of its
functions exceeds 2%. **Nothing below was adopted, so this cost is unchanged.** Each row is one run of 10 x 4 nodes, beside an
unchanged cluster on the same vCPUs.

| Variant | Network thread, ms a node and step | Unchanged | Verdict |
| --- | --- | --- | --- |
| No address space randomization | 84 | 92 | Within noise, and less safe |
| Huge pages for the heap | 80 | 92 | The other threads lost over half of that |
| At least 8 ms between wakeups | 92 | 82 | Each sleep is a further context switch |
| Four sequences a microbatch | 95 | 82 | No gain; the window held three steps instead of four |

A system call trace shows five wakeups for each heartbeat of a follower. The emulator takes two, for datagrams that arrive
before they are due. noq never adds a delayed acknowledgement to an outgoing packet, which costs two more.

## AMX

On a Xeon (Emerald Rapids), the same profile had 44% in the AVX-512 bf16 products. The
fused path's tiles already had AMX's layouts, so only a transposed left operand needs a copy. One microbatch of a middle stage took
841, 1,032 and 758 microseconds for its three passes before, and 201, 295 and 189 after (best of 15 rounds of 200, on a loaded machine).

| `dorado`, three alternating runs | a330217, tokens/s | With AMX | Ratio of medians |
| --- | --- | --- | --- |
| 6 x 12 nodes, steps 3 to 5, four loaded vCPUs of that Xeon, development build against a release | 16,483, 15,605, 16,498 | 33,190, 36,361, 38,534 | 2.2 |
| 32 x 20 nodes, steps 3 to 8, an idle 32-vCPU EPYC without AMX, before Tendermint | 16,901, 17,949, 18,138 | 16,490, 16,751, 19,399 | 0.93, within the spread |

**The goal of 1.6 is missed on the EPYC.** There a node takes 313 to 357 ms a step, of which its passes are 185 to 205 ms. That is about 50
GFLOP/s on one of two hardware threads, which is about the peak of AVX2, so even without any other cost the ceiling is 1.7. Only int8 passes would raise
it. The network thread's 111 to 132 ms remain flat: in 32 x 10 nodes, QUIC's connections take 26% of it, its endpoint 10%, the protocol
22%, the encoding of messages 7%, timers 4% and the periodic scans of connections 5%. Applying ledger entries, which I expected to grow, is 1.3%.

The general products and the int8 ones do not use AMX yet.

## 64 replicas a stage

I expected heartbeats to dominate, but overload had already slowed them to one in 0.7 s. Most of a traced node's wakeups were
keep-alives: it had over 60 idle connections, both sides of each sent one every 12 s, and each exchange took up to six wakeups.

Now only the dialer sends them, at multiples of 8 s in Unix time, which gives a period of 16 s. That is three eighths of the
packets, and a node handles each round in a few wakeups. The idle timeout rose by 8 s, so that a connection survives as long a pause as
before. In two idle clusters of 2 x 64 nodes side by side, a node's network thread had 57 context switches a second before and 42
after, in one run with a later development build. The effect on the rate of 2,048 nodes was not measured.

In 3 x 64 nodes, 159 of the 166 changes of leads in two runs fell in the first 10 s, before the run had formed. Each leaves
connections to the whole stage. Two further costs remain: periodic scans of all connections take about a tenth of the network thread, and
an early or stale stage makes every replica a shard owner, which is 126 messages of 3 KB a node and step.

## wide

A profile of two stages with five nodes:

| Work | Share | Change |
| --- | --- | --- |
| The kernel zeroes pages | 25% | Freed memory is kept for 5 min, within the budget, instead of 0.5 s. Large buffers are no longer zeroed twice |
| Microkernel of the passes | 24% | [int8](int8-passes.md) |
| Microkernel of the update | 16% | None |
| Microkernel of one periodic validation | 11% | Its default interval grows with the stage, to 4 min here |

That VM returns free pages to its host, which makes a page fault unusually slow. Keeping them costs memory: at width
1,024, the largest node peaked at 1,460 MB instead of 1,072, in one run each. That includes other changes, such as the records for verification.

Three alternating runs of five steps on an idle 32-vCPU Zen 3 that keeps its pages, before int8 had an AVX2 kernel,
gave 625, 652 and 644 tokens/s before the first and last rows' changes, and 701, 657 and 659 after.

With int8, on another such machine, `measure_cpu.py --last-step 3` gave these alternating runs. The later commit also has
verified work and a parallel whitened codec.

| | 68c3f74 | fa17cf9 |
| --- | --- | --- |
| Tokens/s | 546, 602, 576 | **798, 793, 809** |
| CPU ms a token | 49.2, 48.1, 49.1 | 36.5, 37.0, 35.6 |
| Of which the pipeline thread; the state thread | 34.0; 13.1 | 22.6; 12.6 |

All 20 steps ran at 828 tokens/s, so **the goal of 2,000 is missed** there; no idle Zen 5 was available. The update now takes a
third of the CPU time. The largest node peaked at 5.0 GB, against 2.8 to 3.4 GB in earlier versions. The run's time limit
stopped its final validation after about 140 s, so its validation loss is known only from an [emulation](int8-passes.md#loss). Its last
training loss was 1.8933, and the reference's 1.8895.
