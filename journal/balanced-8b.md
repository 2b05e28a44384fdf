# A balanced 8B configuration

## Problem

The end stages had 0.8B parameters against 217M, which forced a batch of 16.8M tokens, 68 replicas of the last stage and
36 GB of memory. The [boundary's cost](narrow-boundary.md) came from one scale model at 0.3 tokens a parameter. The goal was
200,000 equivalent tokens/s: the rate times the share of the tokens that a full-width model needs for the same loss.
**It was missed.**

## Method

The `convergence` example on Linux source with 4,096 BPE tokens, in batches of 8,192. A model of width `W` has 8 stages of
`13 W²` block parameters, like the 8B model, and sees 3 tokens for each of those: 624, 1,404 and 2,496 steps at widths 128, 192 and 256.
The FFN's width makes the counts equal. Muon's rate is 0.03. Each figure is one run; a second seed moved a narrow model by
2.6% at width 128 and by 0.4% at 192. Shares are interpolated in the logarithm of the steps, between complete shorter runs.

## Shape

Validation loss with a boundary of `W / 8`:

| Blocks a stage, and their width | `W` = 128 | 192 | 256 |
| --- | --- | --- | --- |
| 1, `W` | 3.089 | 2.393 | 2.036 |
| **2, `W`** | **2.914** | **2.199** | **1.975** |
| 3, `W` | 2.997 | 2.189 | |
| 4, `W` | 3.072 | | |
| 2, `1.25 W` | 2.980 | | |
| 4, `W / 2` | 3.171 | 2.302 | |
| 8, `W / 4` | 3.401 | | |
| 1, `W`, trained entry and exit | 3.107 | 2.343 | 2.036 |
| 2, `W`, trained; at four times their rate | | 2.197; 2.218 | |
| 2, `W`, token features | 2.823 | | |

I expected many narrow blocks to win. Two wide ones do; the second has a full-width input. A trained projection gained
nothing over them. An orthonormal one was not built: the trained blocks can already choose any basis around a fixed projection.

## End stages

Without a block, the head would have the boundary's rank. `embedding_width` instead treats the embedding and the head as
narrow boundaries of their own width, which needs no new kernel.

| Loss against a full-width embedding | `W` = 128 | 192 | 256 |
| --- | --- | --- | --- |
| `W / 2`, two blocks a stage | +4.6% | +1.8% | +0.1% |
| `W / 4`, one block a stage | +5.9% | +6.0% | +6.4% |

The configuration has 1,024 channels and one block in each end stage, so that all stages have 222M to 226M parameters, 7.1B
in all. That is `W / 4`, but 16 times the rank of the largest scale model's. Its cost is unmeasured, and no figure below includes it.
Two blocks and 768 channels gave 323M parameters, and an estimated 292 GB of disk writes a day.

## Boundary

Two blocks a stage, synchronous and uncompressed. The rates are `shapeshift estimate`'s, at 6 and 5 bits.

| Boundary at 8B | Loss and share, `W` = 128 | 192 | 256 | Tokens/s | Times the share at 256 |
| --- | --- | --- | --- | --- | --- |
| 4,096 | 2.511 | 1.975 | 1.768 | 38,000 | 38,000 |
| 4,096, half of the steps | 3.080 | 2.243 | 1.941 | | |
| 1,024 | 2.819, 69% | 2.138, 66% | 1.894, 60% | 137,000 | 82,000 |
| 768 | 2.904, 62% | 2.162, 62% | 1.918, 55% | 175,000 | 96,000 |
| **512** | 2.914, 61% | 2.199, 56% | 1.975, 46% | 242,000 | 112,000 |
| 384 | 3.014, 54% | 2.234, 51% | 2.038, 40% | 299,000 | 121,000 |

I expected the share to rise with the number of channels. It falls, although the larger models also train for longer: at
width 128, 12 tokens a parameter instead of 3 lowered it from 61% to 44%. Nothing here suggests that a real boundary is cheaper.

384 leads by 8% at width 256 and by 13% at 192, but its shorter steps would write about 225 GB a day to each disk, against a limit of 200.

## A stale last stage

The configuration once made all 32 stages stale, and now 31. In the `convergence` example with 32 stages of width 32 and 1,000 steps
of 1,024 bytes of dictionary text, seeds 1 to 3 end at 1.415, 1.410 and 1.415 with 31, and at 1.421, 1.418 and 1.423 with 32: 0.5% higher.

## Codecs and staleness

32 stages of width 128 with a boundary of 32, over 1,248 steps, with four replicas. Synchronous and uncompressed, the loss is
2.420, and 2.994 in half of the steps.

| Bits of activations, gradients | `whitening_step` | All stages stale | Loss | Share | Tokens/s at 8B | Product |
| --- | --- | --- | --- | --- | --- | --- |
| 5, 4 | None | No | 2.517 | 89% | | |
| 32, 32 | 1.5 | No | 2.560 | 84% | | |
| 32, 32 | None | Yes | 2.632 | 77% | | |
| 6, 5 | 1.5 | No | 2.611 | 79% | 140,000 | 111,000 |
| 6, 5 | 0.6 | Yes | 2.786 | 64% | 210,000 | 135,000 |
| **6, 5** | **1.5** | **Yes** | 2.921 | 55% | 242,000 | 132,000 |
| 5, 4 | 1.5 | Yes | 2.984 | 51% | 278,000 | 141,000 |
| 4, 3 | 1.5 | Yes | 3.243 | 37% | 308,000 | 114,000 |

The best three are within about one seed's difference. Of these, 6 and 5 bits with a step of 1.5 write the least. I suspected
that `stale_gradient_weight = 4` amplifies the rounding, but a weight of 1 gave 2.912.

Both shares together give **about 60,000** equivalent tokens/s, and the boundary alone 112,000. Staleness costs less in longer
runs, and the real one has 30,000 steps. The earlier 110,000 came from a 16-stage model on other text, so it is not
comparable. The previous shape, with one block a stage, was the worse one at all three widths.
