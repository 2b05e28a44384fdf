# A second publication stopped the published model that already answered

- **Found by:** an independent tester of the operator's tools.
- **Symptom:** On nodes with the required memory, `propose publish` of an older checkpoint under a second name committed, and the first name then gave 503 for good.
- **Cause:** A replica holds the oldest published checkpoints that fit. Only `configure` and scheduled changes were checked against the replicas' memory reports.
- **Fix:** `propose publish` and `submit` refuse a new checkpoint beside another unless two operators of every stage (one without `serving.verify_answers`) report the
  required memory for all of them. A pending publication counts with its new checkpoint. The ledger's rules are unchanged, so stored entries replay as before.
  In a run that already has too many, an alias, a withdrawal and a move to a published checkpoint are accepted. A move to another checkpoint is refused, because it can change which model answers.
- **Rejected:** Keeping the earliest publications, whose order the ledger does not store. Preferring what a replica has loaded: after restarts, the stages could hold different models, and none would answer.
- **Limits:** The check uses the reports at the time of the proposal. If the large replicas leave later, the oldest checkpoints answer.
- **Rerun:** The second proposal is refused with 98 MB missing, and the first model answers (one run).
- **Test:** `further_published_checkpoint_needs_memory_at_two_operators`.
