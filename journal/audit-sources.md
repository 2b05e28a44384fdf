# Gradients, answers, widths and checkpoints in the audit

The [first audit](extraction-audit.md) used only weights and activations, at one width and a full boundary, and gave open
identities a share of 82% to 86% against a goal of 80%. A member also receives gradients, and anyone can buy answers. With
both, **the default misses that goal** on most shapes. [audit.md](../docs/design/audit.md#results) has the table for seed 1.

## Choosing the methods

Validation loss after 120 steps, on 8 stages of width 32 with a served loss of 1.502. One seed.

| No stage held | Loss |
| --- | --- |
| The text alone | 1.688 |
| The next token's served probability as 0.5 or 0.9 of the target | **1.668**, 1.704 |
| Squared error of that token's log-probability, as half or all of the loss | 1.664, 1.715 |
| The top 20 as 0.5 or all of the target | **1.634**, 1.638 |

The squared error is no clear gain, so one formula serves any number of reported tokens. I expected the top 20 to do best
without the true token; they did not.

| Weight of the gradient error, with stage 1 and an activation weight of 3 | 0 | 0.2 | 1 | 4 |
| --- | --- | --- | --- | --- |
| Loss | 1.592 | 1.582 | **1.575** | 1.582 |

Matching a gradient needs a second derivative, which the passes lack. A finite difference of two backward passes gives it, and
a unit test compares that with the error's own slope. Its first version sized the step by the recorded gradient. In a short middle
gap that was below bf16 rounding, and the result's norm was 2.3 times the slope. No run below has a middle gap.

Gradients were first added to the best method unchanged. On 32 stages that method has no activation term, and they gained
nothing: 86% with activations, 79% with answers, and 79%. The gradient term now comes with an activation weight of at least 3.
A second run gave 84%, 78% and 78%, so that was not the reason. Runs of one seed differ because the transforms are random.

## Further runs

| Run | Answers alone, top 20 | Activations | With answers | With gradients too |
| --- | --- | --- | --- | --- |
| 32 stages, a vetter's stages 1 to 4 | | 70% | 65% | 64% |
| 8 stages, stage 1 of step 150 | | 88% | 85% | 85% |
| 8 stages, stage 6 | | 72% | 69% | 61% |
| 8 stages, stage 6 of step 150 | | 75% | 72% | 67% |
| 8 stages, stage 1, `--top-logprobs 20` | | 83% | 68% | 68% |

The served losses are 1.454 on 32 stages. On 8 they are 1.500 at width 32, 1.384 at width 64, 1.599 with a boundary of 8, and
1.505 with token features. Each share is relative to its own model. The narrow model with 32 stages trains at 5,500 tokens/s on
a core, too slowly for the time available, so the shapes are compared on 8 stages.

The default stays. Guarding stage 1 too would leave only answers, at 90% to 98%, but ends open participation, which is the
founders' choice.

## The search

Each budget's branch used to run in ascending order. Most methods do not beat the best so far, which the largest budget alone
shows, so the branches now run in descending order. By count, such a method takes 1.0 times its budget instead of about 1.5. The
price is one retained model for each budget.

## Operators on real processes

16 stages of two replicas trained on emulated 100 Mbit/s, 80 ms links, on one core of a loaded machine, without the founders' keys.

| Step | Result |
| --- | --- |
| An operator starts three machines, one by one | Each has microbatches after 6.2, 5.3 and 7.9 s |
| A vetter admits 50 operators | All available, 25 in each of its two stages |
| The operator starts 197 more | 285 processes overload the core, and the coordinator is lost. The 149 machines admitted until then are in one stage |

With `audit --single-operator` and no training, the ledger assigned all 200 machines one stage. The run was stopped after 230 s,
when fewer than half had their weights; 80 machines did not finish in 100 s either. The top of a profile is QUIC packet
processing. A stage of 200 working machines has been shown only on the ledger.
