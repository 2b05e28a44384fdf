# Details of verified work

The exact rules and measurements behind the [security design](../../docs/design/security.md#verified-work), as of 0.5.0. Measurements are of earlier builds.

## A check

1. The receiver of a result draws the sample after the result has arrived. It **challenges** the producer, and names a
   **checker**: a vetted replica of the producer's stage that belongs to another operator.
2. The producer has the senders of its inputs sign them. It then signs a **claim** with the inputs, the result and a digest
   of its weights, plan and settings, and sends that to the checker.
3. A checker with the same digest recomputes the result, and signs an approval for the receiver. One that has not reached
   the step yet holds the claim until it has. With another digest it does nothing, and the receiver samples again.

| Result | Steps between samples | The checker recomputes |
| --- | --- | --- |
| Activations, input gradients, targets | Up to 24, and the first at once | That microbatch |
| Weight gradient | Up to 44 | One microbatch. The producer repeats its passes and commits to a linear sketch of each microbatch's gradient, with the checker's seed. The sketches must add up to that of its contribution to one shard. The checker then selects one, half of the time in proportion to its norm |
| Shard sum | Up to 44 | The sum of the signed contributions, exactly |

The distances are uniform. Open members are sampled three times as often. Checks use idle processor time and the lowest
priority on the link, until two have timed out. A stage with only two live operators is not checked. A quarantined replica
is live: it votes, and it checks when no working replica does.

A result is wrong if its distance from the recomputed one exceeds the sum of:

- 4% of its norm, or 10% with `training_precision = "int8"`;
- 2.5 times the error of its codec, measured on the recomputed result. For a microbatch's weight gradient, 2.5 times the first
  limit for a typical value of the stage's gradient instead;
- 8 times the change that errors of the size of bf16 or int8 rounding in the weights cause in it.

## Verdicts

A checker that finds a wrong result sends the claim to its stage, and every operator recomputes it. Each votes against the
producer if it gets the accuser's result, or against the accuser if the claim is within half of the first two limits. A
majority of the stage's operators, and at least two, make a **verdict**. Nothing else of a check enters the ledger.

| When | Effect |
| --- | --- |
| At once | The member gets no work. After a wrong result, all unsaved steps are computed again. Its operator's past work, up to that of the whole stage in 100 steps, earns no further revenue; what it has already earned stays payable |
| Once the stage has saved on a quorum of other replicas | The member is removed. Its node exits with code 11 and keeps its data. Until then it holds its copy and votes |
| At an operator's third verdict | The operator can add no machines, and none of its past work earns further revenue |

`status` shows a verdict for 1,000 steps, and `status --json` lists all under `verification.verdicts`:

```text
Notice: replica 5f0c… of stage 7 was removed, because it sent wrong input gradients in step 1204
```

That is the earliest step with a confirmed wrong result. The fault may have begun about 50 steps before, so a
[rollback](../../docs/reference/operations.md#checkpoints) should go back that far.

## Withheld work

Nobody can prove that a message was not sent, so these cases cost a role and remove nobody.

| Evidence | Response |
| --- | --- |
| The attempt is [aborted](protocol.md#rotation) for lack of progress, and the earliest result that any replica awaits is due from a minority of its stage | The link between receiver and sender counts as [broken](failure-handling.md#broken-links), so the end with more such links is quarantined. That lasts 150 s, and about four times as long after each recurrence, up to a day. A new coordinator starts again at 150 s |
| A receiver's unanswered challenges reach a score of 8, or a producer's unanswered requests for a signature one of 4. An answer lowers the score by 0.25, or more in a small stage. While fewer than two other operators of the producer's stage have work, only challenges of weight gradients and sums count, because one silent checker could fail all others | The same |
| At such an abort, a stage has no version certificate while at least half of the stages do | The ledger ranks its lead lower, so that another replica leads |
| A vetted replica has been ready for 20 s, but the ledger does not have it as live | The same |

## Measurements

The clusters ran on three cores of a heavily loaded machine, so their times are only estimates. The settings alternated.

| Cluster | `verify_work` | CPU seconds a step | Uploaded MB a step | Tokens/s |
| --- | --- | --- | --- | --- |
| `peer` with 4 stages, 70 steps | false | 2.20, 2.51, 2.26 | 32.7, 32.9, 32.8 | 41,844, 38,109, 39,844 |
|  | true | 2.38, 2.61, 2.20 | 33.4, 33.3, 33.3 | 39,767, 36,293, 39,527 |
| `dorado` with 2 stages and no churn, 46 steps | false | 5.31 | 56.1 | 78,508 |
|  | true | 5.33 | 57.1 | 78,166 |

```sh
shapeshift local --config FILE --scenario scenarios/faulty-operators.toml --stages 16 --steps 200 --data-dir DIR
python3 benchmarks/check_verdicts.py DIR
```

That scenario makes 8 of 80 operators faulty from step 20. In three runs with width 32 and `routing = "random"` in `FILE`, 21 got their
verdicts after 1 to 34 saved steps. The other three were faulty in a result that they did not produce. No honest node got
one, and the validation loss was within 0.3% of the reference.

In 110,560 checks among f32, bf16 and a software GPU driver in f16, the largest error of an honest result was half of the
limit ([method](../verified-work.md#limits)). Those models were at most 128 wide.
