# The dashboard's end time was wrong after a change of the batch

**Found by** independent testing of 61933e7, the dashboard.

**Cause.** It used the mean tokens a step of the whole run, and said 7 minutes for 35.

**Fix.** The overview has the next step's `batch_tokens`. Changes that start at a later step are not anticipated.

**Test.** `test_remaining_time_follows_the_present_batch`.
