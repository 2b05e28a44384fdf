# The extraction audit and the default guarded set

All figures: 32 stages of width 32, 300 steps of 4,096 tokens, one seed, on a machine shared with other work at a load
average of 80 to 270. `docs/audit.md` has the commands and the full tables.

## The expectation was wrong

An earlier simulation gave 94% of the tokens from scratch for a copy without stages 0-7 and 31, by fine-tuning alone,
so the default was expected to pass the goal of 80%. It used another implementation and other optimizer settings, and
was not repeated here. With stages 8-30 held, the audit measures:

| Method | Share |
| --- | --- |
| Embedding set to each token's mean activation at boundary 8 over one batch, then fine-tuning | 32% |
| The same start, 5% of the tokens to fit the missing stages to the activations, then fine-tuning | 19% |

The probable reason is that a neighbor's activations show the basis and the representation that the held stages expect,
which fine-tuning from random weights has to find through 23 stages. Rotation cannot hide them from that neighbor.

The 32% comes from a first version that searched fine-tuning alone to its end. That search is the slowest, so it now
runs last and stops at the best share so far.

## The default moves from 9 to 28 of 32

| Guarded stages, with the last | 5 | 9 | 17 | 21 | 25 | 28 | 31 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Share | 15% | 19% | 39% | 56% | 79% | 84% | 89% |

The design's first guess was 9, from fine-tuning alone (94%); fitting to activations brought that down to 19%. Keeping
the model is the collective's reason to exist, so the default is now the smallest set that meets the goal. What speaks
against it:

- Open invitations would fill 4 of 32 stages, and nearly every volunteer would need a majority of founders.
- The more volunteers must be vetted, the weaker vetting is likely to be, and with 9 guarded stages four vetted identities
  lowered the share to 6%. Vetted coalitions against 28 guarded stages were not measured.
- The margin is 4 points on one seed of a reduced model, and it rests on a weak method: with 20 or more leading stages
  missing, the smallest fitting budget was always the best, and left a loss of 2.8 to 3.9.

Not tried: guarding several final stages, narrow boundaries, and any width above 32.

## Design

| Decision | Alternative | Reason |
| --- | --- | --- |
| Train in one process, and import the model into each cluster | Train on each cluster | One model serves every strategy and placement, and the final weights are the coalition's best case. The price is that no training gradients are recorded. |
| Compute fitting's activations from the served model | Send every prompt through the cluster | Inference is deterministic, and routing lets a member see only some prompts. The alignment control uses real recorded prompts. |
| One constant-rate run with a decaying branch per budget | Bisection over whole runs | About 1.6 runs per figure. The scratch baseline uses the same procedure. |
| A smaller coalition is a prefix of the largest | One cluster per size | The draw treats the other identities like any joiners. |
| Recording is a field of `Supervision` with no command-line option | An option of `node` | An honest node must never store a seed. |

## Other observations

- Pacing did not keep any strategy from holding most of its stages in one epoch: 20 to 23. The identities stay for a
  few rotations of 2 s, even when they leave as soon as they can. Alignment makes the difference irrelevant.
- 200 identities against 96 honest nodes are a majority in the unguarded stages. Their pausing or leaving together
  stopped saves and rotation until they returned, but gave them no further stage.
