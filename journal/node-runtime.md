# The node's runtime

## Problem

A step is 62 sequential hops of 17 KB messages, so each hop's wake-ups add to the step time. The `dorado` benchmark also
puts 640 processes on 32 cores, which leaves each node about 200 ms of CPU per step.

All figures here were taken on a 32-core virtual machine that other builds and tests kept at a load average of 50 to 110,
with the `dev` profile (opt-level 2). They show proportions; absolute times are inflated.

## Threads

| Work | Thread | Reason |
| --- | --- | --- |
| QUIC, the link emulator and the event loop | One single-threaded Tokio runtime | A message reaches the state machine, and a reply the socket, without a cross-thread wake-up. |
| The event loop at stage 0 | Its own thread, from admission on | Consensus messages are routed on the network thread, and must not wait for a coordinator's planning and signature checks. |
| Each job lane | One thread, started by its first job, at nice +5 | A fold must not delay a forward pass, and networking must not wait behind either. |
| Storage | One thread | The protocol relies on the order of its writes. |

A multi-threaded runtime and an event loop that always has its own thread were rejected by reasoning, not measured.
So was one rayon pool for all lanes: a forward pass that waits for a join can steal a whole fold.

The history is written unbuffered on the event loop. A background writer would lose the last events of a killed process,
which are the ones that a history check needs.

## Where the CPU goes

Four stages of 20 replicas, 131,072 tokens a step, 100 Mbit/s and 80 ms, which gives each node the load of `dorado`:

| Thread | CPU per node and step |
| --- | --- |
| Forward and backward | 129 ms |
| Network and event loop | 123 ms, in about 630 wake-ups |
| Update and reduction | 6 ms |
| Storage | 1 ms |

The guess was that compute would dominate. It is half. The other half has a flat profile: QUIC 7.6% of all samples, the
kernel 7.2%, Tokio 4.7%, the protocol's own functions 1.8%. The profile showed three avoidable costs, which were removed
without a separate measurement of each gain:

- BLAKE3 was 3.7%, and the `log` beside it points to rendezvous hashing, which every status request repeats for every
  inactive share. It now uses SplitMix64, and `local` polls half as often.
- Reading the uplink estimate visited every connection four times a second.
- Opening the dataset started rayon's global pool, with 32 threads on each member of stage 0.

An idle node of a 32 x 3 cluster used 11 ms of CPU a second, in 69 wake-ups, of which 20 are the protocol's ticks.

## Wakeups

With 640 processes on 32 cores, every wakeup starts with cold caches and costs about 170 microseconds. A system call
trace of one follower showed about 14 wakeups in each idle quarter second: five ticks, three that only moved a timer
within Tokio's wheel or met a postponed deadline, two for connection checks, and five for two heartbeats and their
acknowledgements.

The table is for 12 stages of 20 replicas on 12 cores, which is `dorado`'s load for each node. Other jobs kept the
machine's remaining cores, and so the sibling hyperthreads, busy. Each row includes the ones above it.

| Change | Network thread, ms a node and step | Its context switches | Passes, ms | Step, s |
| --- | --- | --- | --- | --- |
| Start | 104 | 502 | 96 | 4.55 |
| Plain QUIC on the emulator ([plain-quic.md](plain-quic.md)) | 68 | 456 | 79 | 3.30 |
| One timer queue with windows; 150 ms ticks for followers; heartbeats as replies; fused passes | 89 | 307 | 68 | 3.71 |
| `SCHED_BATCH` | 66 | 215 | 53 | 3.06 |
| The same with compute threads at nice 0 (not adopted) | 67 | 172 | 61 | 2.93 |

Each row is one run, and the load changed between them, so only the context switches are reliable. The third row's CPU
time rose although its wakeups fell. `local` selects `SCHED_BATCH` above ten nodes a core. A node with its own core would
only wait longer for its compute thread's time slice.

Three other runs, one of them of the starting version, had steps of 27 s. That is one node's traffic at the minimum
pacing rate of 32 KB/s. Receivers that waited for a core in turn had looked like a growing queue, and below 80 KB/s the
gaps between slices ended every packet train, so no later sample could raise the estimate. A deep drop now needs
evenly spaced acknowledgements, and the allowed gap follows the pacing rate.

## Allocator

mimalloc, with 16 nodes, 8 steps of 32,768 tokens, and 600 ms links so that memory lies idle between passes:

| Settings | User s | System s | Page faults | Peak MB |
| --- | --- | --- | --- | --- |
| Defaults (transparent huge pages) | 34.3 | 20.5 | 160,000 | 185 |
| No huge pages, two runs | 37.3, 35.7 | 11.8, 14.2 | 682,000, 724,000 | 144, 149 |
| No huge pages, purge delay of 10 s | 36.1 | 9.4 | 561,000 | 166 |

Three further runs stalled for unrelated reasons (consensus lost its quorum at that round-trip time) and are left out, so
the first and last rows rest on one run each. Fewer page faults were expected to be cheaper. They were not: a huge page
is zeroed whole, and a small node touches little of it. `local` therefore turns huge pages off for stages of up to a million
parameters. Every node has the purge delay of 10 s: on separate machines it shortened a large step from 3.0 s to 2.6 s.
It also raised the peak of `wide` to 3.4 GB, so a process above 1 GiB now purges twice a second. That gave 2.8 GB at the
same rate (1,016 and 1,012 tokens/s, in runs of 20 and 8 steps).
 The system allocator was not
measured.
