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
- **Open:** `step` and `epoch` are still equal (`known_issue_published_checkpoints_of_one_step_report_different_positions`).
