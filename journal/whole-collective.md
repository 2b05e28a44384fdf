# The whole collective at the real size

## Questions that one machine cannot answer

A real stage takes 6 GB, so one machine holds at most 18 replicas, and the scaled rehearsals shrink the bytes and the rates.

1. Do four full stages, on 71 machines with three cores and links shaped outside the product, reach the share of the link limit
   and the memory of the scaled rehearsals? Two cores would have 8 GiB, which is less than stage 0 demands.
2. The first run showed a skew among replicas that the scaled rehearsals lack, and three replicas a stage cannot show what
   [interleaved shares](interleaved-shares.md) gain. What do the changes against both gain on four full stages, side by side?
3. Does the planner that followed from those traces hold on such machines, before the large run relies on it?
4. What do all 32 stages on 640 such machines save in a second, with joins, crashes and the loss of the coordinator?
   **This has not run:** 640 machines were not available.
5. In its place: what does the depth of 32 stages cost with the real bytes? Three replicas a stage, with shares of the real size, need 99 machines.
6. Does a hop of that run become shorter once large tensors are sent whole, and what does the shipped configuration then save? Scaled rehearsals
   cannot tell, because their tensors fit one slice.

## Method

[scripts/machines](../scripts/machines/README.md#the-8b-model), with emulated passes, so no run has a loss. Each VM had three vCPUs and 12 GB,
100 Mbit/s in each direction, round trips of 80 ms and packets of 1,500 bytes. A user-space tunnel took about 0.4 cores.
Processors differed, and the hypervisor took up to 1.2 cores of single machines. Its median share is listed, because it varied between runs.
Rotation was due every 30 s. A crash is a SIGKILL, after which a new identity joins from the same machine. The link limit is 243,500 tokens/s, or 34.5 s a step.

## Four stages

`benchmarks/configs/rehearsal.toml`, one run each. Rows 2 and 3 ran at the same time on different machines. `check-history` passed on all.

| Build | Stolen cores | Steps from 3 without a fault, s | Steps from the first planned crash, s | Tokens/s without step 1 |
| --- | --- | --- | --- | --- |
| 0ff5425a | 0.07 to 0.12 | 48, 54, 44, 61, 42, 50, 50, with one random crash in step 2 | 71, 55, 48: the coordinator | 159,500 |
| With the changes to the [reduction](step-skew.md) | 0.24 | 51, 50, 50, 50 | 71, 66, 75, 51, 75: two crashes | 142,500 |
| Also interleaved shares, in eight rounds | 0.25 | 62, 90, 66, 65 | 61, 52, 55: two crashes | 129,700 |
| Also exact shares, smaller shares for late replicas, and a steadier estimate of the uplink | 0.32 | 53, 51, 67, 55 | 59, 57, 50, 55: two crashes | 146,800 |

- **No run reached the required 90% of the link limit, and none beat 0.4.0's 169,100,** which had five cores, no faults and three times the stale passes.
- With lanes, each crash cost 0.4 to 0.7 steps. With interleaved shares, the steps with crashes were no slower than the others, whose spread is
  larger than a quarter of a step. So the cost of a crash is below what these runs resolve.
- The machines differed more than the builds, so these runs do not show what [interleaving costs](interleaved-shares.md#how-many-rounds) without faults.
- One or two machines in a stage of 20 set the pace. They encode their contribution in 10 s instead of 3.5, and finish the update 6 to 21 s after the last sum
  instead of 2. A smaller share does not shorten either. Leaving out the slowest tenth would gain an estimated 5 s and cost 3.5, so it was not built.
  The cure is to move the codecs and the rounding of the state to the GPU.
- Peak memory was 5.1 to 6.1 GB in the middle stages, and up to 6.4 GB in stage 0. A node used 0.6 to 0.8 cores.
- A joiner of the busy run was available 31 to 54 s after it registered. The two of the first run contributed after 116 and 166 s, which is 2.3 and 3.3 steps.

## 32 stages of three replicas

`configs/dorado-8b.toml` with three replicas a stage, four in stages 1 to 3, and a batch of 1,253,376 tokens, which gives each replica the real share.
One run of 04cca9b5, with Tendermint and three rounds. The hypervisor took about 0.1 cores. `check-history` passed.

| Figure | Value |
| --- | --- |
| Steps 1 to 7 | 113, 79, 74, 71, 72, 71 and 73 s |
| Link limit of this shape; `estimate` | 31.9 s; 44.5 s. Steps 3 to 7 reached **44%** of the limit, and `estimate` was 62% too fast. With the row codec it gives 47.8 s, for a build with [one round and whole tensors](step-skew.md#where-a-hop-goes) |
| Uplink of a middle stage | 44 of 100 Mbit/s |
| The coordinator's crash, in step 7 | A successor after 2 s. It took a third of stage 0, and the step was 2 s longer |
| Peak memory | 4.9 to 5.8 GB in the middle stages, 6.0 GB in stage 0 |

**The cycle of the fresh microbatches binds, not the links.** In step 5, stage 0 had its update at 337 s, and its last activation had reached stage 4 at 349 s.
It reached the last stage at 372 s, its gradient was back at 395 s, and the update followed at 409 s. A hop takes 0.75 s in each direction.
Of that, the transfer needs 0.12 s, propagation 0.04 s, the pass 0.09 or 0.17 s, and the row codec 0.07 to 0.2 s. The rest is probably queueing.
The scaled rehearsal reaches 70% because it charges the codec a fixed 60 ms and has idle cores, and four stages hide the cycle. Both misled me.

Not tried, in the order of their expected gain: more stale microbatches, whose cost in loss must then be weighed, since all of them would allow about 45 s;
slices of a sequence that travel separately; the row codec on the GPU; lanes instead of three rounds.
The run on 640 machines should follow those, because it would only repeat this limit.

## The same shape with the shipped recipe and planner

One run of a749f9a2 on 99 other machines, with whole tensors, one round, key shift and masks. It had the same reduced batch, no validation, and byte tokens
with `document_separator = 0`. `check-history` passed. It took about 80 core-hours.

| Figure | Value |
| --- | --- |
| Steps 1 to 7, without a fault | 97, 69, 64, 65, 67, 60 and 63 s. Steps 3 to 7 reached **50%** of the link limit, against 44% |
| `estimate` | 47.8 s, which is 33% too fast |
| Steps 8 to 12 | 75, 86, 89, 71 and 65 s. The coordinator crashed in step 8 and had a successor after 2 s. Another replica crashed in step 10. A new identity joined from each machine |
| Median uplink | 40 of 100 Mbit/s |
| Peak memory | A median of 5.4 GB, and at most 6.5 GB |

Each crash took a third or a quarter of a stage, so their cost of about half a step each says little about stages of 20. The two runs had different machines,
and the gain equals what one round gave the scaled rehearsal. So this run does not show that whole tensors shorten a hop.
