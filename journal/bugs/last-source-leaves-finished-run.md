# The only source of a dataset left a finished run

- **Found by:** independent testing of 967a107 (datasets).
- **Symptom:** It exited with 0 after `propose end-training`, and a later rollback had no data.
- **Cause:** A finished run required no dataset, although a rollback or an extension continues it.
- **Fix:** From protocol 36 it requires the same datasets as a paused run.
- **Cost:** The last source of a finished run exits with 1.
- **Test:** `holders::last_source_of_a_dataset_does_not_leave_a_finished_run`.
