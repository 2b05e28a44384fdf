# Rehearsal of the 8B model

The emulated GPU takes a card's time for each pass and returns noise. Codecs, reductions, digests, folds, Adam and
checkpoints run for real at full size. It measures time, traffic and host memory, and says nothing about loss or kernels.

## Result

One run of `benchmarks/configs/rehearsal.toml` with **emulated passes** (30 TFLOP/s, 24 GB): 71 machines with four vCPUs,
100 Mbit/s in each direction, 80 ms round trips, four stages instead of 32, no validation, 12 minutes. A node joined stage 1
after 380 s, and another of that stage lost power after 450 s.

| | Estimate | Measured |
| --- | --- | --- |
| Step time from step 1 to step 8 | 36.7 s | 82 s (49 to 126) |
| Tokens/s | 228,000 | **102,000** |
| Largest peak memory in stages 0 to 3, GB | 13.4 to 14.0 | 9.2, 10.0, 9.5, 7.8 |
| Median upload in stages 0 to 3, Mbit/s | 82, 94, 94, 59 | 45, 50, 51, 35 |
| Median disk writes, GB a day | 173 | 260, extrapolated from under ten minutes |

Steps took 88 s on average before the power loss, so it does not explain the difference. The median machine was 26% to 33%
busy. The joiner held a durable version 103 s after it registered. The run ended before the restarted node had caught up.

## Open problems

- 19 nodes were quarantined as stragglers, although all had the same hardware and only one had a fault.
- `check-history` reports two violations of P5: epochs 0 and 1 outlasted their interval by more than 120 s. Rotations
  happen between steps, and single steps took that long. It reports no other violation.
- A middle stage's reduction took 17 to 28 s where the model has 9 s. The probable cause, not confirmed, is that the next
  step's activations fill the receiver's downlink. Senders give priority to the oldest step, but receivers cannot.

## Changes that it caused

Two runs with three replicas a stage took 50 to 56 s a step. Steps in flight shared a node's send credit and finished
together, so credit now goes to the oldest step. The gain of that change was not measured separately. An update had about 6 s of serial CPU
work, which `estimate` now counts as 25 ns a parameter. The run above includes both changes.
