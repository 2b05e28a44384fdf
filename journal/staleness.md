# Overlapped steps against synchronous steps

## Problem

A synchronous step cannot be shorter than 62 hops. Starting the next step before stage 0 has its update halves that, but
the early stages then compute gradients on old weights.

## Method

`ClusterEmulation::max_staleness` makes each stage compute its forward and backward pass on older weights. At 1, every
stage but the last is one step stale, which is what a doubled step rate needs if each step keeps one weight version. The
model is the small one of `optimizer.md`, one run each. The overlap was emulated only; it is not built in the protocol.

| Comparison | Synchronous | One step stale |
| --- | --- | --- |
| Fixed batch, same settings | 1.290 | 1.566 (+21%) |
| Fixed batch; stale run with Muon 0.035 and momentum 0.6 | 1.259 | 1.524 (+21%) |
| Same tokens and, if latency binds, same time: 16,384 x 100 against 8,192 x 200 with Muon 0.04 | 1.259 | 1.297 (+3.1%) |

## Decision

Steps stay synchronous. At the fixed batch, staleness misses the 2% bound tenfold, and lower rates and momentum did not
help. When latency binds, a synchronous run reaches the overlapped run's token rate by doubling its batch, and it then
ends at a lower loss in the same time. Each design's best batch was not searched. Overlap could still win far beyond the
critical batch size, where doubling the batch gains nothing; these runs do not reach it.
