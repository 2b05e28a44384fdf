# A checkpoint shortly before the last step stayed unchecked

- **Found by:** an independent tester of the operator's tools.
- **Symptom:** A run with overlapped steps ended at step 31. `propose publish --step 30` neither committed nor failed.
- **Cause:** No later loss follows the steps that are in flight at a stop, and a gateway's check passed only the step that it had scored.
- **Fix:** It also passes the checkpoints since the last spike, as the first loss after a `resume` does.
- **Cost:** Such a checkpoint is not scored itself. It lies fewer than a pipeline's depth of steps before a checked version, with no spike in between.
- **Test:** `check_of_the_last_step_passes_the_checkpoints_after_the_last_spike`.
