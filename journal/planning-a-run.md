# Planning a run

## Problem

A founder had one configuration, for 640 GPUs, and an estimate that counted every token alike. By that measure, the narrowest
boundary and the fewest bits always win. Validation used 2,048 tokens of one dataset.

## Equivalent tokens

`estimate` multiplies its rate by one share for each part of the recipe, interpolated in the tables of
[balanced-8b.md](balanced-8b.md), [partial-staleness.md](partial-staleness.md) and [recipe.md](recipe.md). A fitted formula would
give a figure for every setting, but most points are single runs, so a setting outside the measured range is listed as "not counted".
The shares of single parts come from ratios of runs with several, and their product was not tested on other combinations.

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
