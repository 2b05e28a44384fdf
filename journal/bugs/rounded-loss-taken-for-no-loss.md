# A loss that had rounded to 0 was reported as no loss

**Found by** a cluster test on a periodic corpus, in one run.

**Cause.** Reports omit a loss of 0, which stands for a step without targets since 0.3.0. A model that predicts every token has that loss too.

**Fix.** The coordinator saves such a loss as the least positive `f32`. It knows the step's targets only from protocol version 34.

**Test.** `evidence::tests::only_a_step_without_targets_has_a_loss_of_zero`.
