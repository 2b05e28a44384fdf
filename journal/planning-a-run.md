# Planning a run

## Problem

A founder had one configuration, for 640 GPUs, and an estimate that counted every token alike. By that measure, the narrowest
boundary and the fewest bits always win. Validation used 2,048 tokens of one dataset.

## Equivalent tokens

`estimate` multiplies its rate by one share for each part of the recipe, interpolated in the tables of
[balanced-8b.md](balanced-8b.md), [partial-staleness.md](partial-staleness.md) and [recipe.md](recipe.md). A fitted formula would
give a figure for every setting, but most points are single runs, so a setting outside the measured range is listed as "not counted".
The shares of single parts come from ratios of runs with several, and their product was not tested on other combinations.

## Learning rates across widths

The 1B and 3B configurations have the 8B model's proportions and its default rates. Each rate is already relative to its matrix's width.
These are losses with the screen's codecs and both shifts on GCIDE, with 4 stages, 6 blocks, heads of 32 and 400 steps, one seed each:

| Width | Muon rate 0.015 | 0.03 | 0.06 | 0.12 | At 0.03: embedding and head 0.05, 1 | 0.1, 2 | 0.2, 4 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 64 | 3.957 | 3.884 | 3.841 | **3.835** | 3.919 | **3.884** | 3.895 |
| 128 | 3.655 | 3.563 | **3.522** | 3.539 | 3.628 | **3.563** | 3.583 |
| 256 | 3.385 | 3.297 | **3.194** | 3.262 | 3.348 | **3.297** | 3.318 |

Over a factor of four, the same rates are best or within 0.2% of it. They are twice the defaults of a long run, as expected of 400 steps:
over 8,000, Muon rates from 0.018 to 0.03 were [alike](pipeline-depth.md). The shipped widths are 8 to 16 times the largest here, and no run had their length.

## The size of a validation

Losses of 1,536 sequences of 128 tokens, at steps 400 and 500 of the [screen](recipe.md#method) on GCIDE:

| Figure | Deviation of one sequence | Standard error at 2,048 tokens | At 16,384 |
| --- | --- | --- | --- |
| A loss | 18% | 4.5% | 1.6% |
| The change between the two versions | 1.8% | 0.44% | **0.16%** |

The tokens are fixed, so a curve depends on the second row, and 16,384 tokens put 0.5% at three standard errors. The first row would
need 170,000 tokens, which take 7 s of a stand-in's uplink. Long sequences were not measured; the default takes 16 of them.
The interval grows with the work, so a large stage validates less often than before. A version's check keeps 2,048 tokens, because answers wait for it.

A mixture's datasets share the sequences by weight. Equal parts would resolve a small dataset better, but the total worse.
