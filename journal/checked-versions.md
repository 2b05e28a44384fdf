# Serving only checked versions

**Problem.** A version answered as soon as it was saved. With `n` steps in flight its loss is known `n` steps later, and that
of the last version never. Checkpoints expired regardless of their loss.

**Options.** They were compared by reasoning; none was measured.

| Option | Assessment |
| --- | --- |
| Serve step `t - n` | Every stage holds `n` more versions |
| Score each version before it answers | No memory, but a request during training waits for a scoring traversal |
| Serve only checkpoints | Up to 500 steps old, and only vetted members hold them |
| Compare the validation loss with the training loss | An overfitted run would count as diverged |
| One served version and one candidate (chosen) | At most two more versions, fewer than `2n` steps old |

Later losses pass the candidate. When training has stopped, or restarts have lost the served version, a gateway scores random
training sequences with the saved version. `divergence_step_count` failed checks of a stopped run report a divergence. The best
checkpoint and the last one within 25% of its loss never expire, and count toward `periodic_count`.

**A change of datasets** resets the loss trend, so a version that had just diverged became the baseline. Keeping the old limit
would pause every run that moves to harder data, and nodes may no longer have the old data. A gateway therefore scores the served
version, which has passed its check, on the new data.

**Wrong guesses.**

- `precedes_saved_position` excludes the saved position itself, so the first implementation ignored every check of that position.
- Checkpoints were ranked by the smoothed loss at their own step, which describes only earlier versions. The property test found
  slow divergences in which a degraded checkpoint tied with the healthy ones and replaced them. The rank is now the smoothed loss
  at the check.

**Results** on real processes, one run each unless stated. The divergence is a learning rate of 100.

| Case | 0.4.0 | Now |
| --- | --- | --- |
| Divergence at the checkpoint of step 200, two steps in flight | Step 200 answers and is recommended | Step 100 |
| Divergence at step 250, eight steps in flight | Steps 250 to 257 answer | The last answer is from step 249 |
| Divergence at the last step, 350 | It answers for good | The best checkpoint answers, and `status` reports the divergence |
| Slow divergence from a loss of 0.55 | The retained checkpoints have 1.04 to 1.35 | The best has 0.53 to 0.57 and the last healthy 0.58 to 0.66, in five runs |

**Costs and limits.** With overlapped steps the required memory has one more version, and a `periodic_count` of 1 needs the disk
space of 2. On a plateau the best checkpoint is chosen by noise, and can be old: it was step 175 of 350 above. A loss near the limit
of a spike passes once one of its `divergence_step_count` samples is below it. A node at its minimum memory gives its slots to
answers in progress first; new answers then depend on other replicas or on a gateway's check.

**Found by independent testing.** A change of datasets removed the loss trend of every checkpoint, so a rollback to an unchecked
one passed with any loss. The best checkpoint now answers and gives the baseline. A `resume` that cancelled a pending rollback
also accepted the diverged version; it now only cancels.

**The reference of "healthy".** The reproduction of the slow divergence requires the last checkpoint within 25% of step 300's batch
loss, and failed in 3 of 6 runs. That loss varied from 0.54 to 0.60 on a plateau, and the ledger has no reason to single out the step.

| Step 300 | Best checkpoint | Required | Retained instead |
| --- | --- | --- | --- |
| 0.542 | 0.575 | Step 480, 0.658 | Step 540, 0.687 |
| 0.588 | 0.546 | Step 480, 0.690 | Step 450, 0.642 |
| 0.601 | 0.537 | Step 510, 0.680 | Step 480, 0.570 |

Only keeping every checkpoint that no later one beats meets every such threshold. In these runs that is 7 to 11 instead of 3,
beyond the disk space that `periodic_count` promises, for checkpoints that are worse than the recommended one. The rule is unchanged.
The adapted script takes its threshold from the recommended checkpoint, and also requires that one to be within 25% of step 300's loss.
A second copy computes the best checkpoint from the logged losses, and requires it and exactly the last healthy one. It passed 6 of 6 runs, of which the
original's condition held in 4. In 4 of them, the five checkpoints from step 180 to 300, taken as references, required two or three different
checkpoints for one slot. On 0.4.0, which had retained only losses of 0.77 to 1.46, the copy failed, but the original's condition held (one run).
The copy's threshold can still lie above the original's, by the noise between two batches of the plateau.

## The size of a gateway's sample

A check scored 2,048 tokens, which is one sequence of the 8B configuration. That paused healthy runs and passed diverged ones
([bug](bugs/one-sequence-judges-a-version.md)). The table gives the probability that a sample, taken as the baseline, makes a constant loss a spike,
in 4 million simulated draws. Each sequence has a loss of either 0 or `L`, which is the worst case for its mean.

| Sample | 30% to 90% hard, `L` from 1 to 6 | 60% hard, `L` = 4.5 | Mean sequences, first case |
| --- | --- | --- | --- |
| 32 sequences | 2.7e-3 | 8.4e-3 | 32 |
| Grows fourfold until a spike is five standard errors above its loss | 1e-5 | 0 | 108 |
| **Grows until its loss is no spike above a baseline five standard errors lower** | 1e-5 | 0 | 154 |
| The same with six | 3e-6 | 0 | 216 |

I first took 32 sequences to be enough, because the reproduction's control passes with them. The second rule was my next guess, but a sample that is too high
also widens its own margin: 8e-5 of them were a spike above the true loss, against 4e-6 with the third. Datasets are drawn in stratified order, so
a rare hard dataset is never missed by chance. Other options were not built:

| Option | Why not |
| --- | --- |
| The first 64 tokens of 32 sequences | Early tokens have a higher loss, most of all where a model copies from its context |
| The ledger pools small reports | The saved step can change between them, and a command can commit twice |
| Weight the trend by sequences | It repairs the false pause, but not the hidden divergence |

The cost is a longer check: 131,072 tokens instead of 4,096 in the 8B configuration, which is 1.6% of one step's tokens. Its duration at that size was not measured.
The previous version answers meanwhile. Several gateways that checked at once refused each other's sequences when one sequence filled the cache, so a
gateway now waits while one with a lower ID scores.

## A durable substitute

The served version exists only in memory, and its successor needs the training data. A checked checkpoint therefore answers when a gateway reports the served
version as lost or absent. It waits 10 s with that report, and requires refusals for a missing version, because the checkpoint can be 500 steps older than a version
that a check passes within seconds. Writing each served version to disk was rejected: it would cost a snapshot for each step.
