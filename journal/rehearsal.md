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
| Median disk writes, GB a day | 173 | 260, extrapolated from under ten minutes |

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

## Open problems

- A middle stage's reduction took 17 to 28 s where the model has 9 s. The probable cause, not confirmed, is that the next
  step's activations fill the receiver's downlink. Senders give priority to the oldest step, but receivers cannot.

## Changes that it caused

Two runs with three replicas a stage took 50 to 56 s a step. Steps in flight shared a node's send credit and finished
together, so credit now goes to the oldest step. The gain of that change was not measured separately. An update had about 6 s of serial CPU
work, which `estimate` now counts as 25 ns a parameter. The run above includes both changes.
