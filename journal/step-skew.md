# The slowest replica, and the limit of whole sequences

## Problem

Four stages of the 8B model on 72 three-core machines took 50 s a step, against 35 s of bytes. The scaled rehearsal of 32 stages reached
70% of its link limit, and 90% is required. I expected the order of sending to matter most. It did not.

## Where the time went

From the events of those machines, and a [trace](patches/step-trace.patch) of every tensor and pass. The passes were emulated.

| Finding | Evidence | Change |
| --- | --- | --- |
| A stage waits for its slowest replica | It was 6 to 16 s behind the median in every step | All of the following |
| That replica uploads its sums too, while the other uplinks are idle | 8 to 13 s from its contribution to the last sum | It signs its sums, and replicas that have sent their contributions broadcast them |
| Sums wait behind all contributions, and behind the update's jobs | Read in the code: the update overlapped only half of the reduction | Messages go in the order of their stripes, and sums have a job lane |
| Proofs take a busy replica's GPU | A proof repeats all passes of a step, and each producer owes one in 22 steps. Its jobs started whenever one worker was free | They start only after a gap as long as the last job, run at nice 19, and skip the other matrices' weight gradients |
| Two weight tapes and three workers limit a slow CPU | A quarter of one stage was 3 to 6 s behind its gradients, with under 1.2 cores busy | Four workers, and four tapes on a card of 16 GB |
| The last stage holds its gradients until the last activation | A rule for synchronous steps. Stale activations that arrive at the link's rate trigger it | Not in a partly stale run |
| Estimates of a 100 Mbit/s uplink reach 235 | A token bucket of 20 ms gives 1.98 times the rate in a unit test | After a long delivery has been queued, only long ones raise the estimate |
| **The host's CPU** | Encoding the gradient took 3.5 s, and 10 s on machines with stolen cores. Their updates ended 7 to 14 s after the last sum, step after step. The row codec added 65 to 200 ms to a pass of 68 | None but packing the directions once a stripe |

The profile of the host's work is flat: 27% products, and no other function above 6%. Only moving the codecs and the rounding to the GPU would cut it much.

## Measured

**Only releasing the gradients has a gain beyond the spread of three runs,** and not with the shipped stale shares. No run had an idle machine: two benchmarks
ran too many clusters side by side, and one of 32 stages needs about five cores and 17 GB. Figures are shares of the link limit.

`rehearsal-deep` cut to 16 stages and half of its batch, on four cores of a loaded machine, with development builds. Stale shares alternated.

| Build | Stale from 66% to none at stage 15 | From 76% to none at stage 13 |
| --- | --- | --- |
| With the changes to the reduction and the proofs | 67%, 66%, 71% | 59%, 59%, 60% |
| Also without held gradients, and with four tapes | 70%, 69%, 69% | 72%, 68%, 71% |

The same cluster with the shipped stale shares, in two alternating pairs for each row. The last row has development builds.

| First build; second build | First | Second |
| --- | --- | --- |
| 0ff5425a; 04cca9b5, which interleaves shares in three rounds | 70%, 65% | **59%, 57%** |
| One round; two rounds | 69%, 68% | 57%, 59% |

So interleaving cost about a sixth of the rate without faults, even in two rounds. I suspected each path's window and 400 ms of backlog, and tensors that
alternate by slices. [The cause](interleaved-shares.md#rounds-that-follow-each-other-in-time) was neither.

Two rounds side by side on a saturated 32-core machine. They only compare variants, and each differs from "All changes" as stated.

| Cluster | All changes | Variants |
| --- | --- | --- |
| 32 stages of 3 | 51%, 54% | Stale from 78% to none at stage 26: 53%, 53%. [Interleaved shares](interleaved-shares.md): 47%, 48% |
| 16 stages of 3 | 54%, 53% | Proofs in any gap: 52%, 43%. No verification: 55%, 58%. Two tapes and three workers: 52%, 47%. One worker: 45%, 53%. Half the sequence length: 52%, 59% |
| 6 stages of 8 | 64%, 71% | No delegation: 65%, 65%. Nor the order of stripes, the gap or the tapes: 63%, 66%. Interleaved shares: 54%, 54% |
| 8 stages of 6 on `rehearsal-commons` | 61%, 65% | Interleaved shares: 59%, 61% |

At the real size, the first three changes left four stages at 50 s a step, on machines with more stolen CPU time than before. The last
contributor delegated up to 90% of its sums. But it was late because of its CPU, so its encoding took as long as the upload that it saved.

**Uneven links.** The limit is now that of the drawn stages, where it used to be that of the mean uplink. A card of 30 TFLOP/s fills only
about 100 Mbit/s, so it cannot use an uplink of 200. In the draw above, the links allow a step of 10.3 s, and links and GPUs together about
13.1 s, which is 78%. The runs reached 77% and 82% of that joint limit, and the required 75% of the link limit would need 96%.

## Where a hop goes

The trace of the last microbatch to return to stage 0, in `rehearsal-deep` with three rounds in time. Figures are means of three runs, whose steps took 22.8 s.
All times are half of the real ones. The row codec is a `host_delay` of 30 ms in each pass.

| Part | A hop | Without queues | A step |
| --- | --- | --- | --- |
| From stage 0's update to its last activation | | | 1.1 s |
| **The activation, from its queue to its arrival** | **0.40 s** | 0.09 s | 12.3 s |
| The forward pass | 0.08 s | 0.06 s | 2.4 s |
| The gradient, from its queue to its arrival | 0.10 s | 0.08 s | 3.1 s; 5.3 s with rounds by index |
| The backward pass | 0.09 s | 0.06 to 0.10 s | 2.6 s |
| Stage 0's reduction and update | | | 1.2 s |

So the queue is on the links, not at the GPU. The last activation follows all fresh ones, and those share each downlink with the returning gradients.
In one trace, a microbatch passed a middle stage every 0.19 s during that phase, where its bytes take 0.13 s.

Each row below changes one thing, on 16 stages of 3 in the same runs. None gained.

| Change | Share of the link limit | Kept |
| --- | --- | --- |
| None | 67%, 67%, 64% | |
| A backlog of 20 ms instead of 400 | 64%, 64%, 64% | [Later](fresh-cycle.md) |
| Forward passes before the backward passes of their step | 65%, 66%, 65% | No |
| Stale from 75% at stage 0 to none at stage 13, with the same mean | 64%, 67%, 68% | No |
| Jobs in the order of positions; windows of 48 ms instead of 80. One run each on a loaded machine, against 63% | 63%; 61% | No |
| Whole tensors instead of alternating slices, both with rounds by index | 58%, 62%, 59% against 60%, 62%, 60% | Yes |

Whole tensors were kept without a measured gain. Three tensors that alternate all arrive when the last one would, which at the real size is up to 0.26 s later.

**The row codec** takes 25 ms to encode and 12.5 ms to decode 4,096 rows of 512 values on one core, and about half of that is matrix products. Panels of 128 vectors
around those of 16 would let the encoder's products use all threads. They took 27 ms on one thread. The machine was too loaded to time three, and at most
about 15 ms of a hop's 750 are at stake, so the codec is unchanged.

**`estimate`** now adds the codec's time to each hop, and no longer adds 20% for interleaving. Nothing was fitted to these runs. With one round, which it assumes,
16 stages reached 97%, 99% and 98% of its rate, 32 stages 91%, 92% and 94%, and one run of 8 stages of 8 reached 89%. With three rounds, the three clusters reached 86% to 97%.

## The limit of whole sequences

A microbatch takes 0.6 s a stage there and back: 0.26 s on links, 0.2 s on the GPU, 0.12 s in the codec, less what tapes save, and 0.08 s of
propagation. That makes 19 s. With the reduction and the update, stage 0 waits 29 s for its next version, and its fresh third must follow that.
A step of 38 s, which is 90%, therefore allows no queueing on links and GPUs that are both fully used while microbatches flow.

A temporary model had the real size's times, priorities at the uplink, a window of one round trip, first-in first-out downlinks and
15% of jitter in the passes. It had no faults, proofs or slow machines. Seeds differ by up to 2 points.

| Design, in the model | One replica a stage | Four |
| --- | --- | --- |
| As shipped, with an update of 2 s (four replicas: 1 s) | 76% | 70% |
| Stale share from 78% at stage 0 to none at stage 26, or a convex curve, with the same mean | 79% | 76% |
| That, and the best of 320 orders of messages and jobs by step, position, direction and stage | 80% | 77% |
| The convex curve, and unlimited windows and buffers; downlinks four times as fast | 79% | 78%; 80% |
| The convex curve, and half the window for stale activations | | 71% |
| No row codec; an update of 0.3 s; recomputation off the critical path; all three | 81%; 80%; 79%; 84% | |
| **Two slices a sequence; four** | **87%; 86%** | |

- Gradients first, the order of positions, no preemption and pacing at stage 0 each lost up to 7 points or tied. Pairing senders with receivers
  can gain at most what faster downlinks do, which is 4.
- Routes that mix two or four replicas lost 4 and 7 points against aligned ones.
- Slices need attention over a prefix of keys in both passes and on every device, and checks of a slice with its predecessors. The row codec's
  factor would also have to be shared, or it costs 0.3 bits a value for each further slice. They were not built.

## Rejected without a run

- **Proofs spread over more steps.** A dispute needs the step's record on a majority, and a large stage keeps one closed step.
- **Sketches during the step.** A producer that knows the seed can hide an error from it.
- **Dropping the last microbatches of a late replica** would make the batch depend on timing.
