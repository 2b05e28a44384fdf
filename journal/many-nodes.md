# Costs that grew with the number of nodes

A stage of 156 replicas took 3.7 times as long for a step as one of 20, at equal work a node. Its nodes had 294 connections,
and the coordinator of 640 nodes had 515.

## The coordinator's connections

After 5 s without a save, every node polled the coordinator for the stages' metrics, and a real step always takes longer.
Every member also sent it requests for access and reports of checkpoint files, which many send at the same moment.

| Option | Result |
| --- | --- |
| Poll only after three save intervals | Not built. A real stall would still connect every node, when the coordinator can least afford it |
| Metrics in every report reply and heartbeat | Not built. That adds all stages' figures to every heartbeat, four times a second |
| Poll the lead, which polls the coordinator at most once a second | Chosen. The coordinator has one control peer in each other stage, whatever its size (`coordinator_peers.rs`) |

The lead relays only commands that their author signs, so it cannot forge one. It can drop one, so after 4 s the author
bypasses it. Verdicts always go directly. Applicants still dial voters for their admission.

## Simultaneous dials

A dialer completes its handshake half a round trip before the acceptor. When two nodes dialed each other, each had therefore
written to its own connection before it learned of the other, and the rule that prefers the lower key's never applied.

Moving a used connection's traffic was rejected: it either reorders messages or pauses heartbeats for a round trip.
Ignoring the higher key's handshake was rejected because a restarted peer would wait for the other side's backoff. Instead,
no dial starts during an inbound handshake from its address, and the higher key waits for one before it uses its own
connection. A connection on which neither side has sent is closed once the peer has used the other one 3 s later.

In 3 x 8 at 400 ms, where a node has 23 peers, its median number of connections fell from 40 to 27.5 (one run each, on
overloaded cores, the second with an unoptimized build). Why some duplicates remain is not known.

## Shard owners and samples

In overlapped steps every replica owned a shard, so a step took two messages between every pair. With 156 replicas of the
stand-in, each carried about 1 KB. Beyond 24 owners, the planner now adds only as many as bring the upload of the sums below
a quarter of the stage's round trip. A real-size gradient never reaches that, so it still uses every uplink.

`count_results_per_step` searched the owners for every checker of every producer, which is cubic for one node and step. It
now stops at the first checker, and chooses the same one.

The limit on owners alone was timed in 2 x 48 with emulated GPUs, in three alternating runs of 40 s, with a partly
unoptimized build on four shared cores:

| Owners | Median save interval, s | Saved tokens/s | Longest interval, s |
| --- | --- | --- | --- |
| All | 1.21, 1.48, 1.08 | 6,389, 5,581, 6,472 | 14.7, 15.0, 15.2 |
| Limited | 1.05, 0.94, 1.01 | 6,638, 5,157, 8,021 | 14.2, 22.1, 10.5 |

The gain does not exceed the spread. Connections were expected to halve, but the median node still had 85, with 95 possible
peers; what opens them is not known. The change to sampling was not timed, nor was 3 x 156. The 5,803 state transfers of that run are
probably fetches of updates by replicas whose broadcast was over 500 ms late on the overloaded machine; that is unconfirmed.

## Memory

Anonymous memory of a node in 3 x 8 with two steps in flight and 256 tokens a replica, from one run each. The resident size
adds 40 MB of code, which all processes share.

| Case | MB |
| --- | --- |
| Emulated GPU with a noise table of 16 MB | 59.9 to 61.3, three runs |
| With two tables of 128 KB, in an unoptimized build | 45.6; 52.0 in a longer run |
| Real passes | 40.9 |
| Real passes, `MIMALLOC_PURGE_DELAY=0` | 36.6 |

So the earlier 70 to 84 MB included the emulator's table. In 3 x 3 with real passes, live allocations by size were:

| Part | MB |
| --- | --- |
| Five to seven versions: weights, momentum and a further 0.2 MB each | 8 to 11 |
| Buffers of 67 or 78 KB, a third of an encoded gradient, probably in retained steps | 2 to 3 |
| All other live heap | 3 to 4 |
| The arena of tapes, on two huge pages | 4 |
| Relocated data of the binary, and the main stack | 3 |
| Resident but not live, by subtraction | 15 to 18 |

Threads and connections were the first suspects, and are small. In 3 x 4, which took 38.2 MB, mimalloc's options did little:
`page_full_retain=0` with `generic_collect=500` gave 38.7, `page_reclaim_on_free=1` 41.1, a purge delay of 1 s 34.4, and all of them
without a delay 33.9. None was adopted. Untested: mimalloc keeps objects of 84 to 512 KB in pages of 4 MB for each size class and
thread, which `MI_ENABLE_LARGE_PAGES=0` would prevent.

Those runs were too short to show a leak. Each thread pooled the buffers that it dropped, and the thread that only frees memory never
took one back, so an emulated node grew by about 1 MB a step, up to 64 MB. A pool now keeps only as many as its thread has allocated.

| Mean anonymous MB, one run each | Emulated passes | Real passes |
| --- | --- | --- |
| 3 x 20 after 70 steps, with the leak | 110 | |
| 3 x 6 after 50 steps, without it | 45 | 50 |
| The same with glibc's allocator | 32 | 36 |
| The same with `MIMALLOC_PURGE_DELAY=0` | | 38 |
| 3 x 20 with a purge delay of 1 s (**chosen** for `local`), three runs | 31.4, 32.3, 32.7 | |
| 32 x 20 with that delay | 38 | 44 |

In a slice of `dorado`, a delay of 1 s took 139 ms a node and step, against 144 with the default and 145 with none or with glibc.

**The target of 28 MB is missed.** With two steps in flight, heaptrack shows 21 MB of live heap: nine copies of the weights (7 MB) and six
of the momentum (2.4 MB), for the unsaved, stale and recently verified steps, 5 MB of their encoded tensors, and 2 MB of connections. The
tapes add 4 MB or more, and the binary's relocations 2.3 MB. Less needs fewer retained versions, which verification uses. At `dorado`'s own
batch, a node's 51 tapes alone take about 30 MB, and the node 100 MB.

## What connected every pair

Counting each node's recipients by kind of message in 3 x 64 gave three causes beyond the reduction:

| Cause | Peers of a node | Change |
| --- | --- | --- |
| Before it deleted an epoch's files, every replica asked its stage for a confirmation, and more stages if that was slow | 63 and more | Gone with Raft |
| The link survey took the noise of overloaded handshakes for regions | 24 | The spread must also exceed a quarter of the shortest round trip, and the timeout margin. Not timed by itself |
| A new plan chooses other shard owners from noisy measurements | Up to 24 a plan | None |

With confirmations, 3 x 156 had 335 to 444 connections a node and stalled for 5 to 15 s at its first rotation. Its median step was 1.06, 1.57
and 1.22 s, against 0.64 for 3 x 20. 2,048 nodes exhausted 128 GB after two steps.

## State of the targets

These are from a 32-vCPU EPYC before the switch to Tendermint, with `benchmarks/scale.sh`.

| Figure | Result |
| --- | --- |
| The coordinator's connections in 32 x 20 | 131 to 148 in three runs, against 641 to 648 in 0.4.0 |
| The longest save interval in `mass-failures`, 32 x 20, one run | 5.0 s after the kills and 5.1 s after the returns, three times the median of 1.69 s |
| 3 x 156 against 3 x 20 | 1.9 times the step: missed |
| 32 x 64 | Out of memory: missed |

None was repeated after the switch, which removes the confirmations but connects all validators. In one run of 3 x 20 on four overloaded
cores, the median node had 62 connections, and the network thread took 29.5 of its 41.3 ms a step.

Six runs of 2 x 80 on those cores were to time the limit on owners. None saved a step within 100 s, with or without the limit: all nodes had joined,
but the first rotation was still distributing its seeds. The host's load average was about 300, so whether the votes or the overload caused that
is not known. **The limit therefore still has no measured gain in time.** It lowers a replica's reduction peers in 3 x 64 from 63 to 24.

## 2,048 nodes on separate machines

**Question.** One machine runs out of memory before 2,048 nodes train. Do they form a run with 128 validators, train with real passes, rotate and answer
on the links of `commons` with its churn, and does the run save again within 90 s after the largest region is lost? 32 machines with four cores are the
fewest that give each node 250 MB and a sixteenth of a core.

**They did not train.** Every node had one compute thread and its own emulated link. The three attempts took about 57 core-hours.

| Start | Build | Result |
| --- | --- | --- |
| All in one second | 7240e618 | Stalled with 95 replicas for over two minutes. Without a coordinator, all members dialed stage 0, whose nodes had 1,200 to 2,000 connections on saturated machines. Release 0.2.0 had formed in 10 s on twice the cores, with uniform links |
| 21 nodes a second | 7240e618 | From 1,000 members an entry took seconds, and the coordinator was replaced again and again. 1,720 replicas after six minutes |
| The same | With the fix below | 2,041 replicas after two minutes. Churn kept some stage one short, so the run needed `propose start`. All cores were then saturated, and no step was saved in 140 s |

A profile of the second attempt showed that the coordinator counted all members once for each member, to learn whether spare volunteers were waiting.
It now skips that count while the run has fewer members than slots. No test counts those visits.

The last attempt was not profiled. It may only show that a sixteenth of a core is too little, but no run of this size has trained under Tendermint.
The regional outage was not reached. Between the first two attempts I reused the first voters' key directories, and they rightly refused to form the run again.
