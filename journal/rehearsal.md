# Rehearsal of the 8B model

The emulated GPU takes a card's time for each pass and returns noise. Codecs, reductions, digests, folds, Adam and
checkpoints run for real at full size. It measures time, traffic and host memory, and says nothing about loss or kernels.

## Result

One run of `benchmarks/configs/rehearsal.toml` with **emulated passes** (30 TFLOP/s, 24 GB): 71 machines with four vCPUs,
100 Mbit/s in each direction, 80 ms round trips, four stages instead of 32, no validation, 12 minutes. A node joined stage 1
after 380 s, and another of that stage lost power after about 590 s.

| | Estimate | Measured |
| --- | --- | --- |
| Step time from step 1 to step 8 | 36.7 s | 82 s (49 to 126) |
| Tokens/s | 228,000 | **102,000** |
| Largest peak memory in stages 0 to 3, GB | 13.4 to 14.0 | 9.2, 10.0, 9.5, 7.8 |
| Median upload in stages 0 to 3, Mbit/s | 82, 94, 94, 59 | 45, 50, 51, 35 |
| Median disk writes, GB a day | 173 | 260, wrongly extrapolated: it includes the first rotation's snapshot |

Steps took 75 s on average before the power loss, so it does not explain the difference. The median machine was 26% to 33%
busy. The joiner held a durable version 103 s after it registered. The run ended before the restarted node had caught up.

## Quarantines of healthy replicas: a product fault

The histories hold 22 straggler quarantines of 19 nodes. The node that lost power is not among them. None came from a
late job, which would have lasted 30 s.

| Count | Duration | Cause, inferred from the duration and the ledger entries |
| --- | --- | --- |
| 10 | 5 to 9 s | Heartbeats were late for 1 s. The quarantine ends 5 s after the last evidence, so they recovered within 4 s more |
| 12 | Under 1 s | The replica had already been marked unavailable, and its heartbeats were still late when it returned |

Around six of them the hypervisor took 7% to 27% of the machine's CPU time. Peers recompute an excluded replica's
microbatches, so a delay of seconds cost up to that replica's share of a step of 82 s. The prediction did not prevent it.
It asks only whether the peers' busy time fits into the present step, which holds in any stage with idle time.

Heartbeats must now be late for a quarter of a step, and still for at least 1 s, so nothing changes for steps up to 4 s.
The quarter is a judgment, not a measured optimum. A scripted test with 10 s of link outages in long steps excluded three
replicas before the change, and none after it. [Grace periods](quarantine.md#long-steps) address the second row and the run's one abort. The rehearsal was not repeated,
so the quarantines' share of the step time is unknown.

## Two reports of P5: a limit of the checker

`check-history` reported that epochs 0 and 1 outlasted their interval by more than 120 s, and nothing else. Each rotation
waited for two steps in flight (87 and 71 s; 92 and 59 s), and was saved 3 s and 1 s after the second.

| Option | Verdict |
| --- | --- |
| A longer default timeout | Weaker for every run with short steps |
| Restart the timeout at each saved step | Misses a run that trains and never rotates |
| Add the median step time for each saved step that precedes the scheduled rotation (**kept**) | Adds almost nothing with short steps. The median omits the delayed epoch, so a stall cannot extend its own timeout |

## Where the time went

The same histories, and `rehearsal-small.toml`, which scales the bytes, the links and the GPUs down for 18 nodes on one
machine. It reached 51% of its estimate, with the same false exclusions. That machine was heavily loaded, so all timings below are only estimates.

| Cause | Evidence | Change |
| --- | --- | --- |
| Exclusions of healthy replicas | A stage's slowest replica finished up to 145 s after its median | Grace periods |
| Downloads of whole updates | 1,106 offers. A replica that waited 1 s for a sum was offered the update, and fetched it over the uplink that was sending that sum. At 1.5 Mbit/s a reduction took 4 s instead of 1.2 | No offer while the sums may be in transit |
| Small products in the codec | With 20 replicas a shard has 24 units. Each product repacked 4 MB of directions, on one thread | Tiles span shards and use all threads |
| Page faults and packets | 43 s of kernel time a step, against 17 s in the compute threads | Large buffers are zeroed in parallel, and freed memory is reused |
| Congestion control | Uplinks with a backlog ran at 30% to 50% | See below |
| A restart replayed its log on the CPU | The emulated GPU's digests differed, so the node fetched a snapshot | The device replays it |

The first two changes together took the small rehearsal from 34 s a step to 27, in one run each. Its links need 17 s.

Between snapshots a replica wrote 50 MB a step. A snapshot every 64 steps adds 21 MB, which makes 124 GB a day at 49.5 s a step.

### CPU work

`time_host_work configs/dorado-8b.toml 1 20` on four Zen 5 cores with `MIMALLOC_PURGE_DELAY=-1`; seconds in the third step of three alternating runs:

| Job | Before | After |
| --- | --- | --- |
| Encode the contribution | 3.3, 2.7, 3.5 | 1.9, 1.4, 1.6 |
| Sum and verify the shards | 0.56, 0.46, 0.64 | 0.36, 0.30, 0.32 |
| Copy, decode and hash the update | 4.3, 4.5, 5.5 | 2.6, 2.1, 3.6 |

That work now fits into the reduction's 8.4 s on the link, so I moved nothing to the GPU. The row codec takes
60 ms a pass, or 12 s a step on three workers, and is unchanged.

### Symmetric links

Acknowledgements wait in a node's own downlink. That delays every path, so the node took it for a queue on its uplink, and
each episode lowered the estimate to the rate at which it was draining: once to 42 of 100 Mbit/s. A path that its window
limited also took the scheduler's grants until QUIC had buffered 8 MiB.

| Option | Small rehearsal, s a step |
| --- | --- |
| Unchanged | 29.9, 32.6, 38.0, alternating with the last row; 27 in an earlier run |
| Microbatches in bit-reversed order, so that a sender supplies all its recipients at once ([patch](patches/interleaved-microbatches.patch), for aff29d9) | 27. Rejected: no gain, and the planner orders indices by urgency |
| That, and 200 ms more tolerance while the node receives | 27.8 |
| That, and a backlogged path yields | 25.1 |
| Bit-reversed order, and the tolerance at all times | 23.7. Rejected: it would tolerate real queues on every uplink |
| **While the node receives, the tolerance and its highest estimate; a backlogged path yields** | 26.7, 29.4, 26.2 |

`link_benchmark mesh`, in three alternating runs:

| Arguments | Figure | Before | After |
| --- | --- | --- | --- |
| `--nodes 3 --rates 100 --load 1 --max-rate 500 --sizes 1400 1700` | Payload, Mbit/s | 219, 225, 245 | 255, 258, 262 |
| `--max-rate 40 --jitter 5 --loss 0.5` | Mean tensor delay, ms | 27, 27, 28 | 26, 27, 28 |
| `--rates 1,2 --buffer 4000 --load 1.5 --downlink-ratio 10` | Mean heartbeat delay, ms | 33, 35, 35 | **33, 61, 75** |

Links still carry only 58% to 65% of their rate in the small rehearsal. Senders prefer the oldest step, but a receiver cannot,
so later activations probably still delay a reduction. Credits from the receiver would order them, and were not built.

### The estimate

`estimate` now counts 70% of a downlink if steps overlap. That factor is fitted to the small rehearsal's better runs, so its row is no test.

| Run | Estimated tokens/s | Measured |
| --- | --- | --- |
| `rehearsal-small` | 10,700 | 8,900 to 10,000 |
| `peer` on 128 machines | 62,500 | 57,200 |
| `equal-loss-narrow` | 2,010 | 2,380 |
| `equal-loss-full`, which is synchronous | 453 | 336 |
| The full rehearsal, before these changes | 169,000 | 102,000 |

With a boundary of 384 it prints 209,000. The goal of 340,000 is out of reach for these cards: they compute for 26.8 s a step, which allows 313,000.

## Changes that it caused

Two runs with three replicas a stage took 50 to 56 s a step. Steps in flight shared a node's send credit and finished
together, so credit now goes to the oldest step. The gain of that change was not measured separately. An update had about 6 s of serial CPU
work, which `estimate` now counts as 25 ns a parameter. The run above includes both changes.
