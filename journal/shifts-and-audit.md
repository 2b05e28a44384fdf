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

`model.first_shifted_stage` is therefore 2 in every shipped configuration. It is no default, because a model's shape must not depend on
the placement, and it must be raised by hand if more stages are open.

## A late stage did get cheaper

I measured this only after the choice. With stage 6 of 8, which only a vetted member can hold, the same method gives 76, 69 and 78
without shifts, and 67, 67 and 66 with both from stage 2: **74% against 67%**. So the shipped recipe keeps the share of open identities,
but not that of a vetted one. Key shift alone, which did not change stage 1's share, is the next candidate; it has over a third of the gain on
GCIDE. Neither it nor the full audit was run for stage 6.

## Not shipped

The new recipe must not make the audit cheaper, and for a vetted holder of a late stage it does. The three configurations in `configs/`
therefore have neither shift again, and their wider FFN. The rehearsals, `recipe-small.toml` and the [runs at the real size](whole-collective.md) have the shifts.
