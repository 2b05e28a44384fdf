# The shifts and the audit

## Problem

Key shift and token shift [saved tokens](recipe.md), but lowered the audit's share of stage 1 from 69% to 65% on four seeds, so the 8B
configuration had neither. A full audit takes over 10 core-minutes and moves by 3 points between seeds.

## Method

A shorter measure uses one method and fixed budgets, in 3 core-minutes. A copy with stage 1 of `audit-narrow.toml` is fitted for 10
steps, and fine-tuned for 120 with an activation weight of 3 and answers. Its share is 130 over the steps that new weights need for
the same loss, interpolated in the logarithm between runs of 180 and 300 steps. It gives the two earlier means to within a point.
[patches/recipe-screen-2.patch](patches/recipe-screen-2.patch) has the program, and applies to 0ff5425a.

## Result

| Model | Served loss | Share by seed | Mean |
| --- | --- | --- | --- |
| No shift | 1.588 | 76, 66, 68, 67 | 69% |
| Key shift | 1.581 | 70, 71, 68 | 70% |
| Token shift | 1.541 | 66, 61, 61 | 63% |
| Both | 1.541 | 63, 67, 62 | 64% |
| **Both, from stage 2** | 1.541 | 75, 72, 72, 72, 73 | **73%** |

It was not noise, and token shift causes it. A stage that reads the preceding positions can combine neighboring tokens at once. Probably
stage 1 then does work that later stages would have done, and its output teaches that to the copy. Without shifts in stages 0 and 1 the
share is no lower than without any, and the served loss keeps the whole gain. All of the audit's methods
gave it 77% on seed 1, where the model without shifts had 74%.

`model.first_shifted_stage` is therefore 2 in the shipped configurations. It is no default, because a model's shape must not depend on
the placement, and it must be raised by hand if more stages are open.

## A late stage did get cheaper

I measured this only after the choice. With stage 6 of 8, which only a vetted member can hold, the same method gives 76, 69 and 78
without shifts, and 67, 67 and 66 with both from stage 2: **74% against 67%**. So both shifts keep the share of open identities,
but not that of a vetted one. The new recipe must not make the audit cheaper, so token shift does not ship.

## Key shift alone

The same method with an FFN of 112, on the bytes of GCIDE's entries in random order, each followed by the byte 30, which is the masks' separator.
[patches/recipe-screen-3.patch](patches/recipe-screen-3.patch) has the program, and applies to e20da35e. Differences are from the first row,
paired by seed, with their standard errors.

| Model | Seeds | Served loss | Stage 1, by seed | Mean | Stage 6, by seed | Mean |
| --- | --- | --- | --- | --- | --- | --- |
| No shift | 12 | 1.563 | 68, 67, 66, 65, 73, 63, 69, 65, 80, 67, 68, 66 | 68.0% | 76, 69, 73, 67, 78, 70, 77, 70, 78, 71, 72, 69 | 72.5% |
| Key shift from stage 2 | 7 | 1.555 | 67, 70, 69, 70, 70, 66, 74 | 69.3% (+2.1 ± 1.3) | 73, 68, 72, 68, 73, 68, 79 | 71.9% (-0.9 ± 0.9) |
| **Key shift and masks** | 12 | 1.556 | 68, 69, 73, 68, 71, 68, 75, 67, 76, 68, 67, 71 | 70.1% (+2.1 ± 1.0) | 72, 70, 75, 68, 72, 72, 74, 71, 78, 71, 67, 71 | 71.7% (-0.8 ± 0.8) |
| Also QK-norm | 2 | 1.582 | 66, 68 | 66.9% | 68, 67 | 67.7% |

**Key shift and masks ship.** Stage 6's mean is lower by one standard error. The seeds exclude the 7 points that both shifts cost,
and a loss of 3, but not one of 1 or 2. The full audit was not run for this model.

`configs/`, `recipe-small.toml` and `audit-narrow.toml` have key shift from stage 2 and no token shift. The [runs at the real size](whole-collective.md)
had both shifts and an FFN of 7,040.
