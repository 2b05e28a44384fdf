# The main job and the limits of consensus on separate machines

## Questions that one machine cannot answer

On one machine, 640 nodes are bound by its 32 cores, and 2,048 do not fit its memory. 160 machines with two cores are the fewest on which
[the baseline](time-profile-640-nodes.md) was bound by latency instead.

1. Where does a step of `dorado` go, now that false estimates of uplinks no longer decide the shares? What does each further change gain?
2. What is the coordinator's control traffic with relayed blocks, and how many paying clients does the run carry?
3. Does the run keep its coordinator when stage 0 has 10 Mbit/s, and after surges to 1,280 and 2,048 nodes? Does it save again when 40% of those are killed?
4. Do 2,048 nodes that start at once form a run?
6. Do routes from the planner's search beat equal ranges on such machines, and does `commons` still give slow links less work without `--uplink`?
5. Where do the hops of [the real size](whole-collective.md) queue? A real stage takes 6 GB, so its 32 stages of three need 99 machines.

## Method

160 two-core VMs, each with 4 to 13 nodes, 400 Mbit/s and round trips of 80 ms, shaped outside the product, and packets of 1,500 bytes. Each node had `--max-upload 100mbit`
and no `--uplink`. Churn was 15% an hour among the first 640. Nodes of one machine reach each other without delay, which the planner uses from 1,280 nodes on.
Three sets of machines were rented, and **they differed more than the builds.** Only figures from one set can be compared.

| Set | Build | CPU time that the hypervisor took: median; at 90% of the machines |
| --- | --- | --- |
| A | 877040ed | 3%; 14% to 22% |
| B | 47240f72 with the pacing of plans | 4%; 20%. Its jobs took 0.7 ms where C's took 1.4 |
| C | 2d988c11 with the send order of [the fresh cycle](fresh-cycle.md), and then the final planner | 7%; 25% to 31%, and 51% on one machine |

## Where the time goes

Synchronous `dorado` on set C, with a30c0dad: one run of 100 steps. `check-history` passed. [The release candidate of 0.6.0](#the-release-candidate-of-060) has the present figures.

| Figure | a30c0dad | [0.5.0](time-profile-640-nodes.md), on other machines | Required |
| --- | --- | --- | --- |
| Mean step; saved tokens/s | **3.74 s; 35,089** | 3.85 s; 34,028 | 3.1 s: **missed** |
| Against the limit of 62 hops of 40 ms | 1.51 times | 1.55 times | |
| Validation loss; `reference` of this build | 1.0604; 1.0651 | 1.0658; 1.0651 | Within 2% |
| Forward passes done: 50%, 90% and all nodes, in s from the step's start | 1.00, 1.62, 2.00 | 0.97, 1.71, 2.15 | |
| Backward passes done | 2.56, 3.23, 3.68 | 2.42, 3.27, 3.67 | |
| Reduction done | 3.00, 3.66, 3.88 | 3.22, 3.68, 3.83 | |
| Save known | 4.34, 4.38, 4.48 | 4.47, 4.49, 4.60 | |
| Backward passes within one stage, after its first replica | 0.31, 0.58, **0.67** | 0.49, 0.91, 0.99 | 0.3 s: **missed** |
| The median node beyond stage 3: computing; network threads; uplink busy | 2.3%; 3.5%; 4.3% | 1.5%; 3.1%; 3.2% | |
| A machine's disk busy, median | 1.1% | 1.4% | |
| The coordinator's control traffic | 2.8 Mbit/s | 17 Mbit/s | |

Shares are of the whole time. Nodes wait for about 90% of it, for their neighbors' tensors. Alternating runs of about a minute, on set C, in seconds a step:

| Steps | 0.5.0 | With [pass delays](pass-delays.md) |
| --- | --- | --- |
| Synchronous, 8 to 11 steps each | 4.39, 3.74, 3.84 | 3.90, 3.63, 3.75. The ranges overlap |
| Two in flight, without a loss | 2.32, 2.37, 2.48 | 2.15, 2.16, 2.20. The required 1.55 is **missed** |

**The last ones were on slow machines, and no longer had more work.** A machine's mean delay correlates with its stolen share by 0.84.

### What stands in the way

| Part of a synchronous step beyond 2.48 s, in ms | Set B | Set C |
| --- | --- | --- |
| The first microbatch of the median route: serialization, passes and wake-ups at 62 hops | 150 to 210 | 350 |
| From that route's first microbatch to its last. Its 51 need 78 ms of a link | 215 to 230 | 470 |
| From the median route to the slowest | 300 to 320 | 370 |
| Stage 0's reduction | 120 to 130 | 200 |
| Whole step, three runs on B | 3,280 to 3,400 | 3,740 |

- A node is idle on average, but not while its microbatches pass. One arrives every 1.5 ms, and its pass, its packets and the machine's tunnel take about as long.
  The last pass of a step takes a mean of 5 ms from its input's arrival, against 2 for the first, and 60 at the 99th percentile. Every pause of a machine is added to its route, and the slowest of 20 routes counts.
- The planner's own model, which has no pauses, predicts 2.87 s and 1.49 s on set B. So 3.1 s leaves 4 ms a hop for all noise, and 1.55 s almost none.
  Machines with a core for each node were not measured.
- With two steps in flight, the first stage without a lag binds. Its cycle has 28 hops, but the whole burst and a whole reduction. Set B reached 1.80 s, or 72,800 tokens/s.
  More stale stages would shorten it and cost loss.

## The planner

| Question | Result |
| --- | --- |
| Its search on the coordinator's event loop | 21% of that process's CPU time at 2,048 nodes on set A, because every change of availability started one. One takes 0.1 s at 640 nodes and 0.25 s at 2,048. Such plans are now 2.5 ms a replica apart. That change has no gain of its own, and no test |
| Searched routes against forced equal ranges, set B, one period each | 1.94 against 2.10 s at 1,280 nodes, and 2.06 against 3.29 s at 2,048. I had expected the reverse. The search leaves three fifths of the replicas idle there, and uses the links within machines |
| `commons`, emulated links, no `--uplink`, set B, one run of 80 s each | 1.70 s a step from step 12, against 1.95 for 0.5.0. Uplinks of 20, 50, 100 and 200 Mbit/s last had a mean of 38, 44, 76 and 97 microbatches, against 21, 45, 69 and 99 |

## Limits

Two steps in flight, with 100 clients of one account that ask three gateways for four tokens, unless stated. One run on set C, before the planner knew pass delays.

| Phase | Mean step | Answers/s | Median; slowest 1%, s | Changes of the coordinator |
| --- | --- | --- | --- | --- |
| 640 nodes. The coordinator's control traffic is **3.2 Mbit/s** | 2.30 s | 25 | 2.6; 6.0 | 0 |
| 500 clients | 2.43 s | 125 | 3.0; 4.8 | 0 |
| 1,500 clients, while a machine with four nodes is killed | 3.04 s | 234 | 5.0; 10.5 | 0 |
| 4,000 clients. 7% get a 429 for the account's share | 3.66 s | 244 | 11.9; 31.7 | 1 |
| Stage 0 at 10 Mbit/s for 310 s | 3.2 s | 23 | 3.0; 7.3 | **0** |
| The same, with 2,000 more clients for 20 s. No save interval exceeds 5.2 s | 3.5 s | | 34; 49 | 0 |
| 1,280 nodes, after a surge with save intervals of up to 8 s | 2.83 s | 22 | 3.3; 6.6 | 0 |
| 2,048 nodes for 280 s, after a surge with intervals of up to 13 s | 3.8 s | 13 | 6.3; 17 | **2** |
| 40% of them killed | A save after **41 s** | | | 0 |

Answers stop rising at about 240 a second with three gateways; what binds there was not traced. Of 48,233 answers, 46,362 shared their prompt, step and epoch with another, and none differed.
The ledger's revenue equalled their cost exactly. Five requests got a 503, and `check-history` passed. After the kill, admissions stopped, because over a third of the validators were gone.

2,048 nodes that started at once formed their run in 24 s, and saved their first step after 54 s.

The surges were repeated on the same machines with a30c0dad, which also [defers early gradient parts](bugs/gradient-parts-precede-the-ledger.md). **The coordinator never changed,** `check-history` passed, and no answer differed.

| Phase | Mean step | Against 640 nodes; at most 1.25 is required | Answers: median; slowest 1%, s |
| --- | --- | --- | --- |
| 640 nodes | 2.16 s | | 2.6; 4.9 |
| 1,280 | 2.79 s | 1.29: **missed** | 2.8; 4.8 |
| 2,048 for 300 s, after a surge with intervals of up to 19 s | 3.48 s | 1.61: **missed** | 4.7; 16. 14 of 4,969 got a 503 |
| 40% of them killed | A save after **35 s** | | 7.3; 20 |

Set B had ratios of 1.08 and 1.14 in periods of about a minute. On set C, 13 nodes share two slower cores: the run had 126 quarantines and 48,000 state transfers, whose cause was not traced.

On set A, before the fixes that these runs led to, the coordinator sent 7.4 Mbit/s and changed once at 10 Mbit/s. Surges [aborted the steps](bugs/surge-aborts-running-steps.md), and 2,048 nodes took 4.4 s a step.

## After the checks of the coordinator

Validators now [watch for omitted commands](bugs/coordinator-omits-commands.md) and [probe members before their eviction](bugs/coordinator-evicts-later-stages.md). Both were argued to be harmless at 2,048 nodes, and one machine cannot run that many.
The question: does the run still keep its coordinator through two surges, and save within 90 s after losing 40% of its nodes?

One run of c927baa4, on a fourth set of 160 machines, with two steps in flight, churn and 100 paying clients:

| Phase | Mean step | Longest save interval | Changes of the coordinator |
| --- | --- | --- | --- |
| 640 nodes, 120 s | 2.25 s | 3.9 s | 0 |
| Surge to 1,280 nodes, 120 s | 3.0 s | 9.7 s | 0 |
| Surge to 2,048 nodes, 180 s | 5.1 s | 26.8 s | 1, whose cause was not traced |
| 2,048 nodes, 180 s | 3.6 s | 8.0 s | 0 |
| 40% of them killed | 4.6 s in the following minute | 29.7 s | 0 |

Of 12,597 requests, three got a 503. 11,614 answers shared their prompt, step and epoch with another, and none differed. The second surge was worse than before, with an interval of 27 s against 19 s, but
the machines differ. `check-history` was not run. The later fixes of evictions, memory and serving were not in this build.

## The release candidate of 0.6.0

Many fixes of consensus, evictions and serving followed these runs, and none of them had run on 640 nodes. One machine cannot show their cost, because its cores bind there.
The question: does synchronous `dorado` still train at its rate under a light paid load, to a valid loss, with a clean history and right answers?

**It does.** One run of 801b08cf followed [the method](#method), on a fifth set of 160 machines with four nodes each. Thirty clients of one account asked three gateways for four tokens, with pauses of about a second.
The run of a30c0dad was on machines that lost about twice as much CPU time, so **the difference is no evidence of a gain.**

| Figure | 801b08cf | a30c0dad, on set C |
| --- | --- | --- |
| Mean step; saved tokens/s | **3.62 s; 36,204.** The required 3.1 s is still **missed** | 3.74 s; 35,089 |
| Against the limit of 62 hops of 40 ms | 1.46 times | 1.51 times |
| Median and longest save interval | 3.52 s; 5.3 s | |
| Validation loss; `reference` of the same build and seed | 1.06375; 1.06378 | 1.0604; 1.0651 |
| Forward passes done: 50%, 90% and all nodes, in s from the step's start | 0.87, 1.44, 1.75 | 1.00, 1.62, 2.00 |
| Backward passes done | 2.37, 2.99, 3.42 | 2.56, 3.23, 3.68 |
| Reduction done | 2.72, 3.38, 3.58 | 3.00, 3.66, 3.88 |
| Save known | 4.42, 4.45, 4.52 | 4.34, 4.38, 4.48 |
| Backward passes within one stage, after its first replica | 0.15, 0.33, 0.41. The required 0.3 s is still **missed** | 0.31, 0.58, 0.67 |
| The median node beyond stage 3: computing; network threads; uplink busy | 2.5%; 3.6%; 5.2% | 2.3%; 3.5%; 4.3% |
| A machine's disk busy, median | 1.7% | 1.1% |
| CPU time that the hypervisor took: median; at 90% of the machines; most | 3.8%; 14%; 37% | 7%; 25% to 31%; 51% |
| The coordinator's control traffic | 3.3 Mbit/s | 2.8 Mbit/s |
| Changes of the coordinator | 0 | |

Phases are medians over the steps, and shares are of the whole time. The shares leave about 89% for waiting. A machine's mean delay correlates with its stolen share by 0.82, so the last ones were again on slow machines.
In 25 of the 100 steps, stage 0's last replica was on the machine of the coordinator, which was also a gateway. Its network and protocol threads took 32% of a core.

- **Loss.** The two losses agree so closely by chance: the earlier runs ended 0.4% below and 0.1% above their reference. Why `reference` moved from 1.0651 was not traced.
- **History.** `check-history` passed on all 652 histories, with 100 saved steps, 13 rotations, 83 state transfers and no rejected message. The holders confirm all 3,648 saved stage versions.
  Churn killed 12 nodes, and the logs show the eviction of exactly those. None was in stage 0.
- **Answers.** Of 2,891 answers, 2,392 shared their prompt, step and epoch with another, and none differed in a token or a log-probability. They were compared with each other, not with a model outside the run.
  The ledger counted 2,891 requests, and its revenue equalled their cost exactly.
- **Latency.** The clients started while the stages still formed, and got 118 responses with 503 in the first 5 s. No later request failed. From the first saved step on, an answer took 2.6 s at the median,
  5.8 s at the 99th percentile and at most 7.8 s. The 30 requests that began just before the initial weights were saved took 8 to 10 s.

The run had no fault but churn. Surges, mass failures, recoveries and two steps in flight were not repeated on this build.
