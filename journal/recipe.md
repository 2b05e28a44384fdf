# The 8B recipe in half the time

## Problem

A boundary of an eighth of the width, the codecs and staleness waste most of a scale model's tokens
([balanced-8b.md](balanced-8b.md)). The goal was the final loss of 0.4.0's recipe in half the time, at equal parameters. Time is the
scale model's tokens over the recipe's rate at 8B. **It was met on source code, and missed on a dictionary.** The best recipe found
[made a copy cheaper](shifts-and-audit.md), so the configurations have [only a part of it](#what-ships). "The new recipe" below has both shifts.

## Method

The *screen* is `recipe-small.toml` of 0.4.0's recipe with 8 stages, 16 blocks, four replicas and 4,096 tokens a step. Its rows have
5 and 4 bits, so that 7 boundaries add the noise of 31. A run of 500 steps takes 6 core-minutes. Figures are validation losses on Linux
source, of seed 1 unless several are listed. With codecs, seeds differ by up to 2%, so one run resolves no less than that.
[patches/recipe-screen.patch](patches/recipe-screen.patch) has the program and every rejected variant, and applies to c08ef39.

Rates of Muon, the embedding and the head, for 0.4.0's recipe over 1,000 steps:

| Rates | Loss |
| --- | --- |
| 0.008; 0.015; 0.03, each with 0.05 and 1 (`reference`, 6 and 5 bits) | 3.537; 3.485; 3.462 |
| 0.03 with 0.015 and 0.3; 0.05 and 0.3; 0.15 and 1 (the same) | 3.600; 3.558; 3.451 |
| **0.03, 0.1, 2**; 0.06, 0.1, 2; 0.03, 0.1, 5 | **3.441**; 3.457; 3.473 |

The new recipe has the same rates. Over 500 steps, Muon rates of 0.02, 0.03 and 0.05 gave it 3.215, 3.213 and 3.210.

## The model

Synchronous and uncompressed, at rates of 0.02, 0.05 and 1. The FFN's width keeps the parameters within 2%.

| Change | 500 steps | 1,000 | 2,000 | 4,000 |
| --- | --- | --- | --- | --- |
| None | 3.593, 3.591 | 3.273 | 2.811 | 2.538 |
| QK-norm; with twice the scores | 3.607, 3.601; 3.599 | | | |
| QK-norm, and RMSNorm, a trained encoder and a trained decoder around full-width blocks | 3.651, 3.648 | 3.351 | | |
| QK-norm, and the same three on the skip path; only the RMSNorm | 3.656; 3.615 | | | |
| Token shift of 2 with a gain of 0.5; with QK-norm | 3.401; 3.380 | 2.929; 2.921 | | |
| QK-norm, and token shift through the trained decoder | 3.459 | | | |
| Key shift (QK-norm too, up to 1,000 steps) | 3.348 | 2.878 | 2.651 | |
| **Key shift, and token shift of 2 with a gain of 0.25** (stage 0 shifts too) | | | **2.603** | |

I expected the trained boundary to win. It loses 1.3% to 2.4%, probably because its full-width blocks take a quarter of the FFN, so it
was not built into the product. With 16 channels, that says little about 512.

A narrow stage starts with seven eighths of its channels empty. *Token shift* fills some with the preceding positions' rows, which
the stage has received anyway. *Key shift* is a known way to let one attention layer match a token and read its successor. Both
probably help by making the model learn to copy earlier. At rates of 0.03, 0.1 and 2 over 500 steps:

| Variant | Loss |
| --- | --- |
| Key shift of a half; of three quarters; with QK-norm, of a half and of a quarter | 3.233; 3.225; 3.245, 3.356 |
| A half, and token shift of 2 with a gain of 0.12; **0.25**; with QK-norm, 0.25 and 0.5 | 3.180; **3.136**; 3.130, 3.180 |
| Gain 0.25: a shift of 1; no shift of the embedding | 3.138; 3.133 |
| A half and QK-norm: the trained boundary; three times the narrow `down`'s rate; NorMuon | 3.340; 3.271; 3.220 |

At the lower rates and without key shift, a gain of 1 gave 3.483, and shifts of 1 and 5 gave 3.436 and 3.480, against 3.401. The embedding is not
shifted, since that gains nothing beside key shift. A shift of 1 may do as well as 2; only 2 was confirmed.

These documents average 60 sequences, so masks between them were measured [on another corpus](#what-ships).

## The reduction, staleness and the optimizer

With key shift and QK-norm, only the reduction compressed, against 3.245. Bits are a middle stage's, a value.

| Reduction | Bits | Loss |
| --- | --- | --- |
| Step 1.5, a direction for 16 values, as in 0.4.0 | 1.97 | 3.325 |
| A direction for 8; for 6 | 2.33; 2.55 | 3.288; 3.249 |
| Step 0.75 | 2.61 | 3.258 |
| A tenth of the step in the embedding and the head | 1.97, and more at the ends | 3.297 |
| The same in the matrices at the boundary; in those and all attention; in `gate` and `up` | 2.23; 2.97; 3.35 | 3.342; 3.293; 3.290 |

I expected a few matrices or directions to cause the cost. None does, and more directions buy the same loss for a bit as a finer step.
Without Nesterov's term and with a feedback of 0.92, a model with token shift got 3.518 instead of 3.534. A step's gradient rows differ
so little in size that bits allocated by token could save only 0.4 a value, so that was not built.

The whole new recipe over 500 steps. Its seeds gave 3.213 and 3.157 with an FFN of 222, and 3.246, 3.191 and 3.187 with 220.

| Change | FFN | Loss |
| --- | --- | --- |
| `whitening_step` 0.8, which sends about 11% more bytes at 8B | 222 | 3.159 |
| `stale_gradient_weight` 1; also extrapolation by 0.7; also a stale share of 0.8 falling to 0 | 222 | 3.266; 3.264; 3.232 |
| A stale share of 0.66 falling to 0, with `stale_gradient_weight` 1; with 4 | 220 | 3.240, 3.217, 3.237; **3.179, 3.125, 3.177** |
| QK-norm; NorMuon; momentum 0.96 | 222 | 3.244; 3.200; 3.321 |
| Half the batch for 800 steps, which takes the same time at 8B | 222 | 3.187 |
| Cautious weight decay of 0.2 | 222 | 3.169 |
| Plain weight decay of 0.2 | 220 | 3.205, 3.138 |
| Momentum 0.85 | 220 | 3.160, 3.175 |
| NorMuon, cautious decay and momentum 0.85 | 220 | 3.144 |

The 8B configuration has that stale share, and keeps the weight of 4, which is better on all three seeds. It may only act
like a lower momentum, which suits short runs. None of the other changes ships. Each is about one seed's spread, and decay and momentum depend on the run's length. 0.4.0's recipe got 3.478 with
momentum 0.85, and 3.490 with a decay of 0.2. SOAP, looped blocks and averaged weights are [below](#a-second-search-on-gcide). At 8B, SOAP's bases would exceed the
weights, and a second loop would take twice the time of a GPU that is 70% busy at the link's limit.

## Result

The new recipe adds `key_shift` and `token_shift_count = 2`, and narrows the FFN by 5%, which leaves 1% fewer trained parameters. It sends
the same bytes, and `estimate` printed 169,700 tokens/s against 169,300, so half the steps are half the time. All runs have the codecs, and all
microbatches are stale.

| Model | 0.4.0's recipe, 1,000 steps | New, 500 steps | Half the time |
| --- | --- | --- | --- |
| `recipe-small.toml` through `reference`: 32 stages, 20 replicas, both at the default rates | 3.423, 3.427, 3.416 | 3.326, 3.335, 3.293 | Yes |
| The screen | 3.441, 3.434, 3.426 | 3.246, 3.191, 3.187 | Yes |
| The screen at width 256 | 3.054, 3.112, 3.084 | 2.853, 2.875, 2.849 | Yes |
| GCIDE in 4,000 BPE tokens, not tuned on: 32 stages, four replicas | 3.489, 3.482, 3.483 | 3.703, 3.712, 3.721 | **No**: about 83% |
| The screen on GCIDE | 3.381 | 3.566; 3.421 in 700 steps | **No**: about 77% |

On GCIDE with 32 stages, 0.4.0's recipe reaches 3.721 and 3.714 in 600 steps. NorMuon, cautious decay and momentum 0.85 did not
close the gap: they gave the screen 3.578 and 3.540. A dictionary probably rewards copying less than source code does.

- **The gain falls with the run's length.** In 2,000 uncompressed steps, the new model reaches what the old one needs about 3,400 for, by
  interpolation: 59%. These runs see 1 to 8 tokens a parameter, and the real one 35. Nothing here shows a factor of two at 8B.
- **Against full width,** synchronous and uncompressed, at 1,000 steps of the screen: 0.4.0's model reaches 2.762, and the new recipe
  2.835, which misses it by 2.6%. With key shift, full width reaches 2.588.
- **The audit became cheaper, which the goal forbade.** With `audit-narrow.toml` and `--skip-controls`, stage 1's share is 74%, 66%, 69% and 68% on
  seeds 1 to 4. With both shifts and an FFN of 106 it is 63%, 67%, 67% and 62%: a mean of 65% against 69%. [shifts-and-audit.md](shifts-and-audit.md) has the cause and the remedy.
  In the toy model of `audit/tests/copies.rs` with both shifts, skipping two leading stages gave a loss of 0.35, and fitting them 0.43.

## A second search, on GCIDE

The screen with a stale share of 0.66 and an FFN of 220 with token shift, over 500 steps, with a newly trained tokenizer. **Seed 1 only**;
seeds differed by 0.5% on this corpus before. [patches/recipe-screen-2.patch](patches/recipe-screen-2.patch) has the variants.

| Model | Loss |
| --- | --- |
| 0.4.0's recipe, 1,000 steps: the target | 3.259 |
| No shift; key shift; both | 3.493; 3.464; 3.414 |
| **Both from stage 2**; in 700 steps | **3.418**; 3.261 |
| Both, and SOAP's normalization before the orthogonalization | 3.417 |
| Both, and a stage's first FFN and second attention run twice, at 1.5 times the passes | 3.422 |
| Both, and weights averaged over the last 2%; 10% of the steps | 3.416; 3.419 |
| Both, and exact rows, which bounds what dither or bit allocation could gain at equal bytes | 3.393 |
| Both, and a quarter of the FFN's gates from the preceding position | 3.398 |
| Both, and whitened columns in the gradients of the embedding and the head | 3.387 |

**With both shifts, the recipe needs 70% of the time, so half is still missed.** The gap is 0.16, and the last three rows together would close
0.06 if they added up. None ships: each is one seed, and the last has 32 columns here and 1,024 at 8B. SOAP's rate was not tuned. I expected it to gain most.

## What ships

`configs/` and `recipe-small.toml` have key shift from stage 2, masks between documents, a stale share of 0.66 with a
`stale_gradient_weight` of 4, and the rounded state. They have no token shift and no QK-norm, and keep 0.4.0's FFN.

These runs are of the screen through `reference --emulate-cluster`, with an FFN of 232, seven stale stages, and the default optimizer
of 1,000 steps on both sides. The dictionary is GCIDE's 126,300 entries in random order, each a document, with a mean of 109 and a median of
64 BPE tokens. The source code is `source_corpus.py` with 2,500 files. Neither is comparable with the figures above.

| Recipe | Steps | Dictionary, seeds 1 to 3 | Source code, seeds 1 to 3 |
| --- | --- | --- | --- |
| 0.4.0's: the target | 1,000 | 3.399, 3.399, 3.397 | 3.454, 3.440, 3.466 |
| A stale share of 0.66 | 500 | 3.642, 3.640, 3.650 | |
| That with QK-norm | 500 | 3.657, 3.653, 3.651 | |
| That with masks | 500 | 3.615, 3.606, 3.604 | |
| Masks and key shift | 500 | 3.614, 3.597, 3.597 | |
| **Also the rounded state, which ships** | 400 | | 3.451, 3.533, 3.494 |
| | 500 | 3.611, 3.601, 3.602 | 3.367, 3.317, 3.317 |
| | 750 | 3.451, 3.442 | |
| | 900 | 3.380, 3.369, 3.377 | |

**It needs 42% of 0.4.0's time on source code, and 85% on the dictionary,** interpolated in the logarithm of the steps.
`estimate` gives both recipes the same rate at 8B, so steps are time. The 32 stages of `recipe-small.toml` were not run with this recipe.

- **Masks gain 1.0%** on every seed. They cost a bit a token, and add 0.15 GB to the memory that an 8B stage demands.
- **Key shift gains 0.15% on the dictionary,** which is within the seeds' spread. I expected the 0.8% of the second search; there, neighboring
  entries were related and could be copied from. It ships for its [gain on source code](#the-model), which was not measured apart again.
- **QK-norm loses 0.3%, and does not ship.** Each of its runs is worse than each without it.
  In the audit's model, whose heads have 16 channels, it lost 1.8% on two seeds. Without a gain it bounds a score by the root of
  the head's width, so the 8B model's 128 channels may lose nothing. That was not measured, and neither was the stability for which it exists.
- **The separator comes from the tokenizer.** A fixed ID in `configs/` would mask at an arbitrary token of a founder's tokenizer.
  A default for every run with a tokenizer would take the fused kernels from small stages. So the files say `"auto"`, and `init`
  refuses a tokenizer without a suitable token, since a warning would let a run of weeks start without masks.

## Scores of the stand-in

The goal of 80,000 valid tokens/s for `dorado` was **not reached**, and no new score was measured for it or for `peer`. Each loss run takes
at least 8 core-hours, and no GPU was available. `benchmarks/torch_staleness.py` runs the same model with whole batches for one. On a CPU,
with 4 stages and 100 steps of 2,048 tokens, it gives 1.748 synchronously and 1.899 at depth 3 with a gain of 0.7; `reference` gives 1.759 and 1.772,
and 1.919 and 1.917. The first question is whether depth 2 stays within 2% at 131,072 tokens a step. If so, `MAX_UNSCALED_BATCH_TOKENS` can rise.
