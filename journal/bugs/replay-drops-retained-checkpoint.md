# The replay of an upgrade dropped a checkpoint that the earlier release had kept

- **Found by:** the project itself, as a [known limit](../one-protocol-version.md#known-limits) of the replay.
- **Symptom:** With a rising loss, 0.4.0 keeps the steps 8, 12 and 16. A replay of the same entries kept 0, 12 and 16, although that release deletes the files of step 0.
- **Cause:** Since 0.5.0 the best checkpoint never expires, and counts toward `periodic_count`. The replay applied that rule to earlier entries.
- **Fix:** The replay of a release up to 0.4.0 protects no checkpoint.
- **The same mistake elsewhere:** 0.4.0 pauses by the present criteria of a loss. 0.3.0 took the first loss alone as its baseline, so its replay can miss a pause
  within the first steps of a trend (`known_issue_replay_keeps_the_pause_of_a_divergence_just_after_the_first_loss`). The run then trains again after the upgrade.
- **Not fixed:** That needs the rule of 0.3.0 in the ledger again, and such gates [were deleted](../one-protocol-version.md) on purpose. The result is the one that the
  present release would have had on the same losses. A node that restarts once under 0.3.0 stores the pause in its snapshot.
- **Test:** `replay_retains_the_checkpoints_that_a_release_up_to_0_4_0_has_kept`.
