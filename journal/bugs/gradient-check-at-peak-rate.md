# The gradient check failed at the default learning rate

**Found by** the [promise check](../promise-check.md#round-ten): 13 of 16, and then 18 of 24, gradients under faults. The tool was blamed, but not corrected.

**Cause.** The tool. It computed each sequence's gradient at the weights after the step, whereas the passes use stale, extrapolated ones.

**Fix.** In a short run it uses the planned weights. The step's recorded loss, not the fit, selects among the possible restarts of the pipeline. The limit
is still 0.15. The new profile `peak-rate` has the default optimizer and four steps in flight. It does not bound the drift from `reference`, which reached 0.3.

**Test.** `check_promises.py --profile peak-rate --seed 237 --seconds 20`, on 62b3678 and four busy cores:

| Run | Former fit, beyond the limit | Corrected fit | Planted partial losses missed |
| --- | --- | --- | --- |
| Ended after 8 faults by my timeout | 48 of 48, up to 1.1 | 0 of 48, within 0.0012 | 0 |
| All 15 faults | Not evaluated | 0 of 40, within 0.0013 | 0 |

No sampled step followed a restart of the pipeline. The fit needs uncompressed traffic to identify that restart, and six consecutive exports.

The second run reported 115 refusals with the status 409 of a key that has had answers from eight steps, which the check did not know yet. That client had
received whole answers from exactly eight steps. With that refusal accepted, the same record passes.
