# The exposure record omitted the epochs of checkpoints

**Found by:** Independent testing of 61933e7 (admission).

**Symptom:** A vetted member that joined in epoch 4 held the checkpoint of epoch 0, but `exposure` showed only `4-now`.

**Cause:** An interval began at the saved epoch, whereas newcomers copy all retained checkpoints.

**Fix:** With `SafetyRules`, the member's record gets the epochs of the checkpoints that are retained when it becomes
active or vetted, or at the activation. They are a field of their own, because sampling reads the first interval as the
time of joining. Checkpoints that expired before the activation cannot be recorded.

**Test:** The scripted `rejoining::exposure_record_has_the_epochs_of_the_checkpoints_that_a_vetted_joiner_copies`.
