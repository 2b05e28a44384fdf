# Overlapped steps against synchronous steps

## Problem

A synchronous step cannot be shorter than 62 hops. Starting the next step before stage 0 has its update halves that, but
the early stages then compute gradients on old weights.

## Method

`ClusterEmulation::max_staleness` makes each stage compute its forward and backward pass on older weights. At 1, every
stage but the last is one step stale, which is what a doubled step rate needs if each step keeps one weight version. The
model is the small one of `optimizer.md`, one run each. 

| Comparison | Synchronous | One step stale |
| --- | --- | --- |
| Fixed batch, same settings | 1.290 | 1.566 (+21%) |
| Fixed batch; stale run with Muon 0.035 and momentum 0.6 | 1.259 | 1.524 (+21%) |
| Same tokens and, if latency binds, same time: 16,384 x 100 against 8,192 x 200 with Muon 0.04 | 1.259 | 1.297 (+3.1%) |

## In the protocol

`training.overlap_steps` lets a replica run a step's passes on the parent's parent, if the parent does not exist when
the first input arrives. Stage 0 starts a step half a step's latency after the previous one, so the later stages
already have the update, and only the earlier ones are stale. The reduction is tagged with the exact parent as before.
A fold ends the sequence of steps that may be open, so the pipeline drains at each rotation and P2 needs no new check.

The alternative was a fixed staleness for all stages. Every replica would then have to keep, and every joiner to fetch,
a version older than the saved one.

Real clusters in the shape of `peer`, seed 1, one run each. The machine was overloaded (load 80 to 220), so the
overlapped rates are lower bounds; an unloaded step would take about 1.5 s.

| Steps | Batch x steps | Median step, s | Saved tokens/s | Validation loss |
| --- | --- | --- | --- | --- |
| Synchronous, `reference` | 32,768 x 100 | | | 1.168 |
| Overlapped | 32,768 x 100 | 1.95 | 15,937 | 1.455 (+25%) |
| Overlapped | 32,768 x 170 | 2.09 | 14,410 | 1.117 |
| Synchronous, `reference` | 65,536 x 100 | | | 1.109 |
| Synchronous, `reference` | 131,072 x 100 | | | 1.060 |

## Decision

Steps stay synchronous. Overlap passes the latency limit of 13,200 tokens/s, but at the fixed batch it misses the 2% bound
tenfold, and lower rates and momentum did not help in emulation.

By time to a target loss it is closer than the emulation suggested. In about the time of 100 synchronous steps, 170
overlapped ones reach 1.117 against 1.168. But while latency binds, a synchronous run can instead double its batch, for
1.109, or quadruple it, for 1.060. Overlap with those larger batches was not run, so each design's best batch is not
known. It should win once a larger batch gains nothing and the links still have room.
