# Two published models had one `system_fingerprint`

- **Found by:** An independent tester of answers, in 0.5.0.
- **Symptom:** After a rollback, a name moved to another checkpoint of the same step. One seeded request gave different
  answers with equal `step`, `epoch` and fingerprint.
- **Cause:** A published answer has its checkpoint's step and the present epoch, and nothing named the checkpoint.
- **Fix:** The fingerprint ends with the epoch in which the checkpoint was saved. `epoch` has to stay the present one,
  because a rotation changes the last bits. The tester's script compares only `step` and `epoch`, so a copy that
  compares the fingerprint was used.
- **Cost:** The fingerprints of published models are longer.
- **Test:** `test_a_name_moves_and_is_withdrawn` in `tests/python/test_published_models.py`.

## A retry across the two counted as paid

- **Cause:** A receipt named its answer by step and rollback count. A retry after the name had moved was therefore prepaid, and needed no funds for another model's answer.
- **Fix:** For a published model, the checkpoint's epoch replaces the rollback count in receipts and holds. Answers report it as `checkpoint_epoch`.
- **Rejected:** Distinct values of `step` and `epoch` alone. Two names can serve both checkpoints at once between the same bases. Reporting the checkpoint's own
  epoch instead would give one label to answers that differ by a rotation's rounding.
- **A regression:** A receipt of 0.5.0 lacks that epoch, so a retry across the upgrade counted as one at another step, and a tester got a 429 for a spent account. Such a
  receipt now matches any checkpoint of its step, as in 0.5.0, and the retry's charge adds the epoch (`published_model_accepts_a_receipt_without_its_timeline_id`).
- **Rerun:** The tester's script still reports equal values of `step` and `epoch`. A copy that requires both `checkpoint_epoch` and the fingerprint to differ passes, and fails on 0.5.0.
- **Tests:** `retry_needs_funds_only_at_another_checkpoint_of_its_step` and `published_checkpoints_of_one_step_report_different_versions`.
