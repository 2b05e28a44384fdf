# Revocations of replaced machines took the last copies of checkpoints

- **Found by:** independent testing of f03709e (operator's tools).
- **Symptom:** All operators of a stage started new machines, and ran `revoke-machine` once those were available, as the manual
  says. Every pinned checkpoint was left without a holder.
- **Cause:** A newcomer downloads checkpoints only once it is available. A leaver waits for those copies, but a removed member exits
  at the entry, and the coordinator withheld a removal only for the ledger's majority. The saved version had the same gap, and a
  save could still count the acknowledgements of removed members.
- **Fix:** The coordinator withholds a removal in any stage while its target holds a copy that the stage needs: one other holder of
  the saved version or a complete checkpoint, and two operators for a pinned one if the stage has two. An entry has at most one
  removal, so each sees the result of the previous one. Saves ignore removed members. No ledger rule changes.
- **Cost:** Such a removal takes as long as the download. If its target is silent, it takes `membership.eviction_timeout`.
- **Rejected:** Counting all pending targets as gone. Newcomers download only while a stage has fewer than six holders, so six
  revocations would wait for each other. Also rejected: waiting for a silent target without a limit, because it may be stolen.
- **Tests:** `holders::revocations_of_replaced_machines_wait_for_copies_of_pinned_checkpoint`,
  `holders::revocations_wait_for_another_holder_of_the_saved_version` and
  `holders::revocation_of_a_silent_last_holder_waits_for_the_eviction_timeout` in the simulator, and
  `operators::pinned_checkpoint_survives_the_revocation_of_all_its_first_holders` on real processes.
