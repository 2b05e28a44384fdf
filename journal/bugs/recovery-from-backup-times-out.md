# A recovery from a backup outlasted its command

**Found by** independent testing of 62b3678 (operator's tools).

**Symptom.** In the documented restore of stage 0, the first `propose recover` always exited with 1 and an unknown outcome.

**Cause.** The survey accepts the holder of a checkpoint after 40 s, and every submission timed out after 30 s. CI showed a twin under load:
the command repeated a submission only from its seventh poll, and each poll fetches the ledger. With a large ledger, a recovery that had warned
was not submitted again in time.

**Fix.** The submission of a recovery waits 58 s. The survey expires after 60 s, so a refusal's reason is still in the error. Any poll
repeats a submission that is 250 ms old.

**Cost.** A refused recovery is reported 28 s later.

**Test.** `checkpoints::first_recovery_command_succeeds_from_one_backup_of_stage_0` in the cluster tests.
