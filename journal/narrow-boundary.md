# Narrow boundaries, and the 8B configuration

## Problem

At width 4,096 a node sent 8,200 bytes a token, which held the projected 8B run to 21,000 tokens/s. A codec gains less
than a factor of two, so fewer values must cross. The first narrow boundary put a trained entry and exit around
full-width blocks. Most rows of the first attention then read zeros, and most columns of the last `down` were dropped.

## Design

Those matrices now have the boundary's width and basis, and frozen truncated identities carry the residual around them.
That needs no new kernel and no new kind of transform. Token features are hashed signs, because a table would add 475M
values to every stage of the 8B model. The token ID travels as one more column of the activations, so serving,
evaluation and resends did not change. Small narrow stages lose the fused CPU kernels.

Unless stated otherwise, runs are emulated, on GCIDE with a 4,096-token BPE vocabulary and 16 stages, one run each.
Each has its own complete learning-rate schedule.

## Layouts

Width 512, FFN 1,408, 8,192 tokens x 200 steps. The full-width model reaches 2.691 with 8-bit codecs.

| Boundary of 64, uncompressed, before the rate change below | Parameters a stage | Loss |
| --- | --- | --- |
| Trained | 3.3M | +14.7% |
| **Skip** | 1.9M | +13.0% |
| Skip, FFN 2,624 | 3.2M | +13.4% |
| Token features, FFN 1,984 | 3.2M | +4.8% |

Removing 42% of the parameters cost nothing, but putting them back into the FFN gained nothing in so short a run. Token
features close most of the gap. They stay off because they show the text to every stage, and because an earlier
emulation over 2,000 steps found a gain of only 0.5%.

## Rates and initialization

Width 256, boundary 32, 4,096 tokens x 300 steps. Two seeds gave 3.248 and 3.245; full width gave 2.847.

| Change | Loss |
| --- | --- |
| Rate of the narrow `down` times 0.35; **times 1/8, the ratio of the widths**; times 0.04 | 3.204; **3.200**; 3.198 |
| Rate of the narrow query, key and value times 0.35 | 3.273 |
| Entry times 2.83, exit divided by it | 3.272 |
| With the 1/8: query, key and value rate times 2; entry times 0.5 | 3.229; 3.219 |
| With the 1/8: attention output 20 times as large in the dropped channels | 3.186 |

I expected the last change to help rotation too, by giving the FFN a full-rank input. It made that worse, so it was
dropped. The largest difference between the test model's curves with and without rotation, on eight seeds:

| Boundary | Median | Largest |
| --- | --- | --- |
| Full width | 0.27% | 0.61% |
| Trained | 0.46% | 0.77% |
| Skip | 0.29% | 0.68% |
| Skip, attention output 14 times as large | 0.52% | 2.34% |
| **Skip, lower `down` rate** | 0.34% | 0.46% |

The test's bound is 0.5%. Its seed failed before the rate change, but the medians show that this is mostly chance: the
skip boundary is about as sensitive as full width.

## Time to equal loss

Width 512 and FFN 1,408. The baseline has full width and the 8-bit codecs of 0.1.0; the others have whitened rows at 5
and 4 bits. The last column is interpolated in the logarithm of the steps, or extrapolated where it says "about".

| Tokens, batch | Baseline: steps, loss | Model | Steps: loss | Steps for equal loss |
| --- | --- | --- | --- | --- |
| BPE, 8,192 | 200, 2.691 | Boundary 64 | 200: 3.000; 380: 2.631 | 1.7 times |
| | | Boundary 128 | 280: 2.646 | About 1.3 times |
| | | Boundary 64, token features | 240: 2.739 | About 1.3 times |
| BPE, 32,768 | 80, 2.598; the better of two settings | Boundary 64, whitened reduction | 144: 2.675 | About 2.1 times |
| | | Plain width 128 | 144: 2.562 | About 1.7 times |
| Bytes, 16,384 | 120, 1.052; the best of three | Boundary 64 | 160: 1.158; 200, at a higher rate: 1.122 | Not reached |
| | | Boundary 32 | 260: 1.166 | Not reached |
| | | Boundary 32, token features | 160: 1.116 | Not reached |
| | | Plain width 128 | 200: 1.044 | About 1.6 times |

**A plain model of width 128 beats every narrow boundary of 64 without token features**, with a tenth of the parameters
and about the same bytes a step. These runs see about 0.1 tokens a parameter, so parameters hardly matter and the
boundary's width decides the loss. They show the cost of a narrow boundary, but cannot show the benefit of wide blocks.

Step times at the batch of 32,768 came from 33 VMs with two vCPUs, a development build, 5 Mbit/s each way and a 20 ms round
trip. Neither run was completed there.

| Model | Steps timed, s | Uplink of a node | Steps needed | Time |
| --- | --- | --- | --- | --- |
| Baseline | 69.0 and 64.2, after one of 142 | About 21 MB a step | 80 | 5,330 s |
| Boundary 64 | 8.4 to 12.9, mean 10.3 of ten, after one of 14.5 | About 2.3 MB | About 165 | 1,700 s |

That is **3.1 times sooner, against a goal of 5**. I had predicted 4 s a step from the middle stages' bytes. But the last
stage's head kept its two vCPUs busy for 6 s, and then stage 0 took 3.5 s to reduce its embedding. The baseline used only
half of its link, so a better transport would lower the ratio. At 2 Mbit/s the narrow model took 22 to 27 s. The baseline
saved no step in 300 s there: four live replicas became unavailable. It [did not recur](bugs/full-width-run-at-2-mbit.md) in later versions.

### Finished runs

Half of every width, 8 stages, 2,048 tokens and batches of 16,384, on one loaded machine with links of 1.5 Mbit/s. One run
each, before the [fixes to the reduction and the transport](rehearsal.md#where-the-time-went).

| Boundary, bits | `whitening_step` | Steps in flight | Steps | Loss | Step, s | Time, s |
| --- | --- | --- | --- | --- | --- | --- |
| **256, 8 and 8** | None | 1 | 80 | 2.846 | 48.7 | 3,896 |
| 256, uncompressed, in one process; at a Muon rate of 0.035 | None | 1 | 80 | 2.842; 2.934 | | |
| 128, 3 and 2, in one process | 1.5 | 1 | 120 | 2.872 | | |
| 64, 4 and 3, in one process | 1.5 | 1 | 120 | 2.994 | | |
| **64, 4 and 3** | 1.0 | 2 | 165 | 2.817 | 6.9 | 1,138 |
| 32, 4 and 3, stopped | 1.5 | 1 | | | 6.1 | |
| 32, 4 and 3, stopped | 1.0 | 2 | | | 5.5 | |

That is **3.4 times, against a goal of 5**. A middle node sends 7.3 times fewer bytes a step, needs twice the steps, and
uses about 62% of its link in both runs. A narrower boundary gains little, because the end stages' reductions then set the
step. Only the narrow run has stripes of 128 KiB and two sequences a microbatch. After the fixes, its first 28 steps were no faster.

## The 8B configuration

A scale model has width 256, equal parameter counts, four replicas, and 4,096 tokens x 1,000 steps. Uncompressed,
synchronous and at full width, it reaches 2.314, and 2.557, 2.730 and 2.847 in runs of 550, 400 and 300 steps.

| Boundary at 8B; in the scale model | Loss | Share of the tokens that full width needs for it | Projected tokens/s | Product |
| --- | --- | --- | --- | --- |
| 4,096; 256 | +1.1% | 94% | 42,000 | 40,000 |
| 1,024; 64 | +11.5% | 53% | 160,000 | 85,000 |
| **384; 24** | +22.9% | 30% | 366,000 | 110,000 |
| The same with synchronous steps | +20.1% | 35% | 196,000 | 69,000 |
| The same, also uncompressed | +15.8% | 44% | | |

Below 384 the assumed GPUs limit the step. The embedding and head stages have 0.8B parameters, whose reduction takes 30 s.
So the configuration needs all stages stale and a batch of 16.8M tokens; at 8.4M it projects to 225,000 tokens/s. What
that batch costs in loss is unmeasured. So is an embedding and a head of the boundary's width, which would lift this limit.

The rejected variants are in [patches/boundary-variants.patch](patches/boundary-variants.patch), which applies to b20428f.
