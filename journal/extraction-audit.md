# The extraction audit and the default guarded set

All figures: 32 stages of width 32, 300 steps of 4,096 tokens, on a machine shared with other work at a load average
of 60 to 400. `docs/design/audit.md` has the commands and the current tables. The first two sections are one seed with the first
methods; [the third](#the-84-was-wrong-and-late-stages-are-the-worst-to-give-away) overturns their conclusion.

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
the model is the collective's reason to exist, so the default became the smallest set that meets the goal. What speaks
against it:

- Open invitations would fill 4 of 32 stages, and nearly every volunteer would need a majority of founders.
- The more volunteers must be vetted, the weaker vetting is likely to be, and with 9 guarded stages four vetted identities
  lowered the share to 6%. Vetted coalitions against 28 guarded stages were not measured.
- The margin is 4 points on one seed of a reduced model, and it rests on a weak method: with 20 or more leading stages
  missing, the smallest fitting budget was always the best, and left a loss of 2.8 to 3.9.

Not tried: guarding several final stages, narrow boundaries, and any width above 32.

## The 84% was wrong, and late stages are the worst to give away

Validation loss after 100 steps in all, seed 0, target 1.566. "Weight" multiplies the relative squared error at the held
boundaries, which is added to the next-token loss. The held stages' rate is 1 or 0.2 times the run's.

| Held | Start | Fitting steps | Weight | Held rate | Loss |
| --- | --- | --- | --- | --- | --- |
| none | random, rates 0.5, 1 and 2 | 0 | | | 1.732, 1.719, 1.797 |
| 30 | random, embedding times 5 | 0 | 0 | 1 | 1.681 |
| 27-30 | random | 0 | 0, 1, 10 | 1 | 1.761, 1.656, 1.584 |
| 27-30 | random | 0 | 30 | 0.2 | 1.591 |
| 27-30 | unit token means, scaled exit (the first method) | 0, 10 | 0 | 1 | 1.715, 1.658 |
| 27-30 | the same | 0 | 3; 30 | 1; 0.2 | 1.757; 1.767 |
| 27-30 | token means times 5, identity exit | 0 | 30 | 0.2 | **1.562** |
| 30 | the same | 0 | 10 | 0.2 | 1.571 |
| 1-4 | unit token means, scaled exit | 0 | 3 | 1 | 1.612 |
| 1-4 | token means times 6 | 0 | 3 | 0.2 | 1.602 |
| 1-4 | the same, missing blocks copied from held ones | 0 | 3 | 0.2 | 1.590 |
| 1 | random | 0 | 3 | 1 | 1.664 |
| 1 | token means times 6 | 0 | 0, 0.5 | 0.2 | 1.629, 1.631 |
| 1 | the same | 0 | 0, 3 | 1 | 1.631, 1.633 |
| 1 | the same | 5 | 0 | 0.2 | 1.625 |
| 1 | the same, missing blocks copied from the held one | 0 | 0 | 0.2 | 1.656 |

At 150 steps with stage 1, the loss was 1.557, and 1.578 with copied blocks, weight 0.5 and held rate 0.5.

- **Both losses in one pass** use each token twice. It is the largest single gain: 1.761 to 1.584.
- **Fitting was poor because of its start, not the gap's length.** The served residual stream has a deviation of 6.7 after
  stage 0 and 23 after stage 26. The first method set the embedding to 1 and scaled the gap's exit by the rest, so the
  squared error forced 27 blocks to stay tiny under updates of a fixed size. The embedding now starts at the token means
  divided by the square root of the gap's length, and the exit stays the identity.
- **Copying held blocks** into missing ones gained 0.012 with four early stages and lost 0.027 with one, so the audit
  does not do it.
- **A large embedding helps without any held stage**: from scratch it saves 17%, 11% and 13% of the steps on seeds 0 to
  2. Crediting that to the coalition would give every placement with nothing held a share of 83% to 89%, so the baseline
  tries it too. This choice decides whether the default passes, so the audit prints both baselines.

| Unguarded stages, seed 1 | 1 | 1-2 | 1-4 | 30 | 27-30 | 8-30 |
| --- | --- | --- | --- | --- | --- | --- |
| Share | 83% | 83% | 75% | 59% | 52% | 17% |

No count of leading guarded stages can meet the goal, because stage 30 alone gives 59%. `unguarded_stages` therefore
replaced `guarded_stage_count`, and defaults to stage 1: 87%, 83% and 82% on seeds 0 to 2, or 72%, 74% and 71% of the
untuned baseline. Stages 1-2 were measured only on one seed, and the worst seed leaves 2 points. Guarding every stage
would pass on either baseline, but ends open participation.

The combination that won 11 of 13 searches fits for 5% and then uses weight 3. It was not tuned further. Not tried: a
shallower or growing replacement, gradients, served logits, a second width, and longer runs, in which a trained
embedding should be worth a smaller share.

Repeated after the optimizer moved to rational orthogonalization, the default gave 87%, 89% and 87%, or 80%, 84% and
82% of the untuned baseline. The large embedding then saves only 5% to 7% from scratch.

## Faults on large clusters

| Run | Result |
| --- | --- |
| 96 honest and 12 open, a fault every 3 s, five strategies, stages 27-30 unguarded | 30 to 35 s each; only those stages, no violation |
| 640 honest on about 3 cores | Never formed. A voter got 4% of a core, and its receive buffer stayed full. |
| 448 honest and 200 open on 12 cores, a fault every 5 s | Stopped after 2 minutes, unchecked. Stage 1 reached 174 replicas, and each fault came before the last was repaired. |
| 576 honest and 50 open on 12 cores, a fault every 6 s | 75 to 275 s a strategy. A first `vacancy` run was stopped after 27 identities for lack of machine time, also without a violation. |
| 448 honest and 200 open on 12 shared cores, a fault every 20 s | Stopped after 5 minutes, 2 of them after the last fault, with 21 of stage 1's 119 replicas available and no stable coordinator. No violation. Whether only the CPU was short is unknown. |

A limit on a stage's size would prevent this. It was not built, because a surge of open joiners would then wait without
bound.

## Design

| Decision | Alternative | Reason |
| --- | --- | --- |
| Train in one process, and import the model into each cluster | Train on each cluster | One model serves every strategy and placement, and the final weights are the coalition's best case. The price is that no training gradients are recorded. |
| Compute fitting's activations from the served model | Send every prompt through the cluster | Inference is deterministic, and routing lets a member see only some prompts. The alignment control uses real recorded prompts. |
| One constant-rate run with a decaying branch per budget | Bisection over whole runs | About 1.6 runs per figure. The scratch baseline uses the same procedure. |
| A smaller coalition is a prefix of the largest | One cluster per size | The draw treats the other identities like any joiners. |
| Recording is a field of `Supervision` with no command-line option | An option of `node` | An honest node must never store a seed. |

## Other observations, with 9 guarded stages

- Pacing did not keep any strategy from holding most of its stages in one epoch: 20 to 23. The identities stay for a
  few rotations of 2 s, even when they leave as soon as they can. Alignment makes the difference irrelevant.
- 200 identities against 96 honest nodes are a majority in the unguarded stages. Their pausing or leaving together
  stopped saves and rotation until they returned, but gave them no further stage.

## Controls that failed under load

Six runs on one busy core passed. Pausing a random node for 0.4 to 2 s at a time failed 2 of 8, for two reasons:

- A replica that has missed a rotation tries the next fold on its old parent, and discards the result. The audit took that
  record for a shortcut between two epochs. Wrong guess: that the SVD fails on orthogonal matrices; 3,000 had no error.
- While a replica was unavailable, two of the control's three identities received the same stage.
