# Placing volunteers by capacity and region

## Problem

With several steps in flight the weakest stage sets the pace, and the draw counted only heads. In `peer` on real links,
each region was absent from 4 to 11 stages, and the uplinks of the weakest stage limited the run to 39,800 tokens/s. The
draw also asked every vetted volunteer for the memory of the largest stage.

A draw that uses what a joiner says about itself gives a false statement some control over the stage.

## Options

| Option | What a false claim gains | Decision |
| --- | --- | --- |
| The stage that gains most | Any stage: claim what only that stage lacks | Rejected |
| Multiply the 3 to 1 weights for size by weights for capacity | The product of both ratios | Rejected |
| The better of two uniform samples, in place of the 3 to 1 weights | Twice the uniform probability, timing included. The old weights gave timing 2.8 times at 32 stages | **Chosen** |
| At formation, sort the joiners by capacity and fill the weakest stage | With unequal formation sizes, the lowest claim gets the largest stage | Rejected |
| At formation, exchange joiners among equally large stages that were empty before the draw | Nothing, because those stages are indistinguishable | **Chosen** |
| Claim any set of holdable stages | Any half of the stages | Rejected |
| Claim the largest holdable parameter count, raised to the median | The exclusion of the largest stages | **Chosen** |

Exchanges need many joiners in one draw, so the first draw waits until the run has enough candidates, or until none has
arrived for 5 s. Volunteers who arrive one by one get the best of three samples among the smallest stages. A claim counts
as at most four times the median, and an open identity's does not count, so neither can make a stage look full.

## Balance

`cargo test -p shapeshift-simulator --test scripted placement -- --nocapture` runs the real ledger with 32 stages and
the uplinks and regions of `commons`. The figures are means over eight seeds, without stage 0, whose first voters claim
nothing. An average stage has 370 Mbit/s with 4 replicas and 1,850 with 20.

| Replicas, arrivals | Weakest stage without claims, Mbit/s | With claims | Stages without the largest region |
| --- | --- | --- | --- |
| 4, in one draw | 131 | **330** | 4.3, then 0 |
| 4, one by one | 140 | 224 | 3.6, then 2.1 |
| 20, eight a draw | 1,199 | 1,656 | 0 |
| 20, after 640 replacements | 1,176 | 1,361 | 0 |

The same tests give a joiner extreme claims against a stage that lacks members, capacity and a region. It gets that
stage in under 17% of 500 draws among 16 stages, where the bound is 12.5%. In the formation draw its stage is uniform.

## Not built

- **Measured uplinks and regions.** An applicant has sent too little to measure its uplink, and hundreds of probes at
  formation would measure the three voters' downlinks. Round trips to the voters cannot separate two regions that are
  equally far from them, and voters change. So volunteers state `--uplink` and `--region`. Only the processor is measured.
  A collective that states nothing gets a draw by head count and processor speed.
- **Reserving large machines for large stages.** Within one draw, small machines go first. A large machine that arrives
  alone may take a small stage, and the run then waits for more large ones. Reserving it would let a claim select the
  first or last stage.

## Pinning a draw

Fixing the voters' secrets would not repeat a draw, because keys and arrival order also enter it. Giving machines their
emulated links after the draw needs a restart, and cannot place replacements. So a genesis may allow stage requests, and
a scenario's `pinned_draw` makes them.
