# An abandoned recovery's snapshot stayed on disk

- **Found by:** a documented limit of 61933e7.
- **Symptom:** Every replica kept one extra snapshot until some later recovery had saved a version.
- **Cause:** A replica could not know whether the recovery had finished on a voter that had crashed.
- **Fix:** A generation now starts only from the files of members that have promised. Without a promise, a replica
  deletes its file once the recovery has been silent for 10 s and the run has saved another version. Runs below protocol
  version 34 keep the old rule.
- **Test:** `retained_version_is_deleted_after_an_abandoned_and_after_a_finished_recovery` in
  `simulator/tests/scripted/recovery.rs`. `retained_version_outlives_restarts_and_later_saves_of_the_old_generation`
  describes a sequence that promises exclude, and now runs at version 33.
