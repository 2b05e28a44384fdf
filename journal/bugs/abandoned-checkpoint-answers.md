# The timeline that a rollback had abandoned answered

- **Found by:** an independent tester of answers, in the new [substitute](served-version-has-no-durable-fallback.md).
- **Symptom:** 11 s after a rollback to an unchecked pin of step 9, step 16 of the abandoned timeline answered until the pin's check ended.
- **Cause:** The substitute was the newest checked checkpoint of any timeline, and the pin's ancestors had expired. After a change of datasets, an abandoned checkpoint that gave the baseline answered too.
- **Fix:** A substitute must be an ancestor of the saved version. An abandoned checkpoint still gives a baseline, because the losses on other datasets could
  pause a healthy pin or pass a diverged one, but only scoring can pin it.
- **Cost:** Nothing answers until the pin has passed its check.
- **Test:** `abandoned_checkpoint_never_answers_for_an_unchecked_rollback_target`.
