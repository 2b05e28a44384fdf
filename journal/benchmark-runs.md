# Benchmark runs, goals and misses

`docs/reference/performance.md` defines the benchmarks and has the current figures. This file keeps the goals, the comparisons
between commits, and the earlier runs. The sections "On separate machines" and "On one machine" describe 0.1.0 and the
builds before it, except for the slow replicas and the whitened runs of `wide`.

## With six steps in flight

These are the first steps of runs of 8,000, at bee365c, on VMs with two vCPUs. `peer` on real links ran a slightly earlier
build with the same depth and lags. The four benchmarks after `peer` used the first 4 MB of the corpus, and their nodes
declared their true regions and uplinks.

| Benchmark | Before | Goal | Result |
| --- | --- | --- | --- |
| `peer`, alternating with 0.2.0 | 19,711, 19,721, 19,650 over 33 steps | 60,000 | Missed: 53,552, 54,452 and 57,174 over 90, 92 and 385 steps |
| `peer` on real links | 11,287 in three regions | 35,000 | 38,133; 39,077 after step 20. At depth 4: 31,146 |
| Its longest interval after a failure | 6.7 s | 2.5 s | Missed: 3.14 s; four of twelve were above the goal |
| `commons`, 76 steps | | 100,000; 75% of its roofline | 119,630; missed: 23% |
| `dorado`, 47 steps on 128 VMs | 69,288 on 639 VMs | 200,000 | Missed: 85,193 |
| `uneven`, three pinned draws | | 30,000; 75% of each roofline | Missed: a median of 13,205; 37%, 24%, 34% |

The rooflines of `peer` and `dorado` are six batches in 62 hops of 40 ms. The others come from `benchmarks/roofline.py`,
with 1 ms a microbatch, or 1.9 ms in `uneven`. PyTorch was not run again.

- **`peer`.** A step's 3.36 s are 2.48 s of propagation, 0.62 s of queueing, 0.11 s of passes and 0.14 s of reduction.
- **Real links.** Each rate limit applied in both directions, which is stricter than the scenario. A killed node
  restarted after 10 s. No attempt was aborted. The rate was 45,801 in the 15 s before the first failure, 39,550 with
  failures, and 37,307 during 58 s of a longer round trip. The first step took 7.6 s. The median VM was 26% busy.
- **`commons`.** The median VM was 61% busy and the busiest 96%. In the steps examined, the longest waits were for passes.
- **`dorado`.** A step took about 8 s from start to end, with waits of up to 1 s for single transfers. The median VM was
  50% busy. Whether the product, the emulator or the tunnel causes those waits was not determined.

### Explanations of `uneven` that failed

| Seeds 1 to 3, `pinned_draw = true` | Tokens/s |
| --- | --- |
| 9c0113a, one idle 32-vCPU machine, 2 to 4 steps | 13,272, 12,291, 14,081 |
| 968ba9b at depth 8, alternating with it, about 15 steps after step 9 | 16,216, 15,131, 20,410 |
| bee365c at depth 6, 32 VMs, second half of 16 to 21 steps | 13,604, 11,753, 12,801 |

A draw placed by capacity, with a roofline of 59,600, was no faster on 32 VMs: 11,346. A step spends 20 to 35 s in flight,
of which 5 to 16 s pass between one stage's last pass and its neighbor's last receipt. These explanations failed:

- **Processors.** One machine needs 60 CPU seconds of passes a step, but the median of the 32 VMs was only 25% busy.
- **Saturated uplinks.** VMs with three 10 Mbit/s nodes sent 6 to 10 Mbit/s on average, and no VM sent more than 59.
- **Windows that shrink after late acknowledgements.** 11e00b0 limits that, and the last row includes it.
- **Packet loss alone.** A local cluster of 3 x 2 nodes with 200 Mbit/s and 0.2% loss saved about 94,000 tokens/s at round
  trips of 20 and of 120 ms, and 119,000 without loss at 20 ms.

A later trace of each path's congestion window found a cause ([path-windows.md](path-windows.md)).

## With two steps in flight and whitened codecs

| Benchmark | 0.1.0 | Goal | Result |
| --- | --- | --- | --- |
| `peer`, 1,000 steps, at 6acda16 | 10,445 over 100 steps | 20,000 | 20,058 at +1.14% loss; one run |
| `dorado`, first 150 steps, at about 33103cf | 39,098 | 70,000 | Missed: 69,288, and 70,050 over the first 100. The loss was not measured |
| `wide` | 1,016 tokens/s; 97,100 bytes a token | 2,000; 35,000 | Missed: 898 on slower VMs. Met: 30,290 |
| `uneven` | 17,940 | 30,000 | Not run for 1,000 steps. Short runs showed no gain ([planning.md](planning.md)) |
| Slow replicas | 48% to 51%; 3% and 8% | 90% | 98% to 101% |
| Time to equal loss | 1 | 5 times | Missed: 3.1 times, extrapolated |
| 8B projection | 21,000 | 340,000 | 366,000 at +23% loss in a scale model |
| `held-out-long`; `held-out-odd` | 14,639; 4,695 | | 15,515; 4,727, on the same VMs |

Leads from the `dorado` run:

- Its four longest save intervals each had 1.5 s of backward queueing, against a median of 0.2 s. None coincided with a
  departure. Two fell into steps 138 to 150, while every machine was being polled.
- There were 17,954 `state_sent` events, up to 1,843 in a slow step, but only 4 downloads and 6 catch-ups. Whether they
  cause the delay or follow it is unknown.
- One live node was quarantined as unreachable for 30 s.
- Churn began only with the initial weights. In a rehearsal, a node that died during formation blocked the start for at
  least 95 s, because both replacements drew another stage.

## The cost of tagged formats and the compute boundary

Runs of 11 synchronous steps alternated with 9c0113a on 32 vCPUs. `dorado` is limited by the processors there.

| Commit | Processor | `peer`: 9c0113a; the commit | `dorado`: 9c0113a; the commit |
| --- | --- | --- | --- |
| ae8cf29 | Without bf16 | 10,018, 10,514, 10,565; 10,517, 10,477, 10,503 | 17,701, 21,752, 22,164; 19,376, 18,718, 20,809 |
| 33103cf | Without bf16 | 10,041, 10,488, 10,451; 10,416, 10,419, 10,476 | 14,620, 17,232, 20,199; 16,603, 17,550, 17,151 |
| d7ac461 | Zen 5 | Not run | 33,404, 35,757, 36,173; 33,650, 36,591, 34,574 |

Between the first two, a profile of 100 nodes showed zstd at 1.8% of all samples, and MessagePack at 0.5% more than postcard.
Compression now uses level 2 instead of 5, once for a broadcast, which raises a heartbeat from 124 to 144 bytes. Two checks
also left the event loop. These changes were not timed separately. The hosts without bf16 were noisy: 9c0113a's fastest `dorado` runs
had the quietest host, and beat every later run. Starting 640 processes takes 8.0 s instead of 5.4 s.

## On separate machines

`scripts/machines/` founds a run and starts its nodes, and `benchmarks/summarize_machines.py` reads the results. Each VM
had two AMD EPYC vCPUs with bf16 and ran one node, at commit 77188f9. Links were shaped outside the product. Traffic
passed through a user-space tunnel that took about as much CPU time as the node. Its MTU was 60,000 bytes for both
systems; a home link's 1,500 bytes cost more CPU time. Processor speeds vary between VMs and over time.

| Run | Machines | Steps | Tokens/s | Loss against the reference | Uplink bytes a token | Goal |
| --- | --- | --- | --- | --- | --- | --- |
| `peer` | 128 | 100 | **10,445** | +0.1% | 9,960 | 10,900: missed |
| `peer`, alternating with PyTorch | 128 | 20 | 9,834, 9,971 | | | |
| `benchmarks/torch_pipeline.py` | 128 | 4 | 3,591, 3,396 | | | A third of `peer`: missed, at 2.9 times |
| `dorado` | 640 | 100 | **39,098** | +0.1% | 11,260 | 42,000: missed |
| `dorado` at 1,048,576 tokens, no churn | 640 | 30 | **210,094** | -0.2% | 8,710 | 250,000: missed |

| Median step, ms | Propagation | Queueing and serialization | Passes | Reduction | Step | p99 save interval | Peak MB of a node: median, maximum |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `peer` | 2,480 | 435 | 75 | 118 | 3,120 | 3,370 | 146, 197 |
| `dorado` | 2,480 | 443 | 117 | 138 | 3,311 | 3,980 | 146, 266 |
| 1,048,576 tokens | 2,480 | 1,981 | 315 | 133 | 4,905 | 5,330 | 365, 497 |

Serialization alone needs about 170 ms of the second column, and 1,170 ms at the large batch. The rest is mostly delay in
the VMs and the tunnel. A burst fills its link exactly, so such a delay is never made up, and a step waits for its
slowest route.

### Faults at peak load

640 nodes trained, rotated after every step and served 36 clients. The history checker found no violation, and every
recorded answer came from one version. The second column used the `dorado` batch and emulated links, at commit 1c703ac.

| Seconds to the next saved step, after | 640 machines, 1,048,576 tokens | 20 machines |
| --- | --- | --- |
| The coordinator's machine loses power | 3.5 | 5.9 |
| A fifth of the nodes are cut off during a rotation | 8.4 | 8.0 |
| A surge of 50 vetted joiners; of 47 vetted and 47 open ones | 5.0 | 2.3 |
| All machines lose power | 31, of which 12 to 15 passed before the restart | 15.0 |
| 150 more open identities join during a partition | | 6.0 |

On 640 machines, forming the run took 16 to 23 s.

### Headroom

Eight-vCPU VMs ran 64 nodes each, with an emulated link and two microbatches a step for every node, at commit 2729a8f.
All nodes started in the same second. Values are medians over about 20 steps ([method](headroom.md)).

| | 128 nodes | 640 | 2,048 |
| --- | --- | --- | --- |
| Start to the initial weights | 4.4 s | 5.1 s | 10.3 s |
| Step | 2.86 s | 2.94 s | 3.25 s |
| From a step's save to its rotation's | 98 ms | 98 ms | 127 ms; 136 and 149 ms in shorter runs |
| Connections of a node; of the coordinator | 9; 36 | 23; 59 | 33; 99 |
| Peak MB of a node; of the coordinator | 43; 54 | 47; 76 | 51; 154 |
| Control uplink of a node; of the coordinator, kbit/s | 6.6; 350 | 6.3; 600 | 6.7; 1,580 |

While 2,048 nodes form a run, the coordinator sends 40 MB in 12 s. With first voters on a fifth of a core, that many
have not been shown to form one.

## On one machine

```sh
benchmarks/run.sh peer [--steps N]    # also dorado, uneven, wide; runs `reference` too and compares the losses
python3 benchmarks/trace_steps.py CLUSTER_DIRECTORY --round-trip-ms 80
```

Links are emulated, with 1,500-byte packets. These are whole runs on an otherwise idle 32-vCPU AMD EPYC VM (Zen 5, bf16).

| Benchmark | Tokens/s | Loss against the reference | Save interval: p50, p99 | Uplink bytes a token | Peak MB | Goal |
| --- | --- | --- | --- | --- | --- | --- |
| `dorado` | **34,404** | +0.8% | 3.75 s, 4.40 s | 10,710 | 124 | 33,000: met |
| `uneven` | **17,940** | -0.4% | 3.47 s, 7.91 s | 5,480 | 548 | 80% of 42,600 to 47,200: missed |
| `wide` | **1,016** | 0.0% | 16.2 s, 19.3 s | 97,100 | 3,400; later 2,820 | 1,190: missed |

| Median step, ms | Propagation | Queueing and serialization | Passes | Reduction | Update and fold | Step |
| --- | --- | --- | --- | --- | --- | --- |
| `dorado` | 2,480 | 561 | 428 | 128 | 5 | 3,747 |
| `uneven` | In the next column | 1,494 | 1,484 | 335 | 52 | 3,487 |
| `wide` | 240 | 172 | 6,080 | 7,533 | 1,154 | 15,994 |

### Against `first-end-to-end`

Three alternating short runs on an idle 32-vCPU Zen 3 VM, which has no bf16 and is about half as fast. Much of each gain
is in the first two steps: the median step improved 1.28 times in `dorado` and 1.10 times in `uneven`.
Their losses were not compared with the reference. The old `dorado` scenario did not have the emulator's `coalescing_delay`.

| Benchmark | Steps | Before | After | Gain |
| --- | --- | --- | --- | --- |
| `peer` | 12 | 10,243, 10,463, 10,485 | 10,473, 10,469, 10,513 | None |
| `dorado` | 8 | 10,943, 12,687, 13,012 | 21,938, 18,999, 18,556 | 1.50 times |
| `uneven` | 12 | 8,369, 8,386, 10,135 | 12,816, 13,364, 11,118 | 1.53 times |
| `uneven` with `routing = "random"` as "before", from step 4 | 7; 13 | 9,692, 10,248, 9,659 | 14,095, 13,366, 13,480 | 1.39 times; the goal is 2 |
| `wide`, with the later commit aeca0a8 as "before" | 4 | 381, 396, 408 | 645, 646, 656 | 1.63 times |

### Slow replicas

One replica of every stage is slow, including the coordinator and every lead. The figures are the share of normal
throughput from 15 to 50 s into the fault, for 16 x 4 nodes and 8,192 tokens a step on 8 vCPUs
([method](stragglers.md)). Latency binds there; otherwise a run also loses the excluded replicas' capacity.

| Scenario | Three runs | Goal |
| --- | --- | --- |
| `intermittent-replicas.toml` | 98%, 101%, 101% | 90%: met |
| `delayed-replicas.toml` | 101%, 100%, 101% | 90%: met |

2,048 processes on one 32-vCPU machine do not train: they overload it until leads and the coordinator time out.

### Rotation

The cost is the extra time of the steps before and after each rotation, as a share of the run.

| Benchmark | Cost | Goal | Tokens/s without rotation; with it, alternating on Zen 3 |
| --- | --- | --- | --- |
| `peer` | 0.04%, 0.18%, 0.08% | 1%: met | 9,980, 10,522, 10,498; 10,526, 10,481, 10,498 |
| `dorado` | 1.3% over 12 rotations on Zen 5; 1.6% and -0.2% over two on Zen 3 | 1%: missed | 15,764, 18,800, 17,375; 16,279, 15,763, with a busier host |
| `wide` | A fold takes 0.3 to 0.5 s, under 2%, without its disk write | 5% | Not run |

On separate machines, the median save interval after a rotation was 0.2% longer than the others in `peer`, and 0.7% in
`dorado`.

### uneven

The roofline assumes that every replica works without a pause between the earliest arrival and the latest departure of a
microbatch. For this run's draw it is 1.39 s a step at 1.3 ms a microbatch, and 1.54 s at 2.2 ms. It leaves out the
reduction, loss, churn, and queues that add up along a route. A simulation with those queues gives about 2.8 s, and a
longer search for routes gains at most 4% ([journal](planning.md)).

### wide

The tables above predate the [whitened reduction](details/model.md#whitened-reduction). With it, a node uploads about 31 MB a step
(2.5 s), which overlaps 1.5 TFLOP of bf16 passes (1.9 s at the peak of two Zen 5 cores) and 0.5 TFLOP for the update
(1.2 s). With 0.3 s of propagation the limit is 3.4 s a step, or 4,800 tokens/s.

These runs used 16 VMs whose two vCPUs together reached about a quarter of that peak, a development build and 60,000-byte
packets ([details](whitened-reduction.md#speed)). Computation bounds them.

| Reduction | Steps | Tokens/s | Uplink bytes a token |
| --- | --- | --- | --- |
| Whitened | 20 | 898; the goal of 2,000 is missed | 30,290; the goal is 35,000 |
| Whitened | 4 | 884 | 29,330 |
| 8 bits | 4 | 713 | 97,120 |

### Workloads that nothing was tuned on

`CORPUS=FILE benchmarks/run.sh held-out-long` and `held-out-odd` use other shapes, batches and links. These runs of 60
steps used 12.6 MB of Python's standard library, on a machine with a load average above 130, so the rates are lower
bounds.

| Benchmark | Tokens/s | Loss against the reference | Largest similarity of a matrix to its initial value |
| --- | --- | --- | --- |
| `held-out-long` | 12,043 | +0.4% | 0.86 |
| `held-out-odd` | 4,410 | 0.0% | 0.87 |

The last column comes from `benchmarks/check_stage_learning.py`, which examines every trainable matrix of every stage.
A matrix that had only been rotated and decayed would have 1.
