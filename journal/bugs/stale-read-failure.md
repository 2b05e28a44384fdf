# A read failure stayed in `status` after the data had returned

**Found by** independent testing of f03709e (recovery), as a stale hash mismatch. Its script was lost; this is the one cause that reading found.

**Symptom.** A replica kept naming a failed read of the training data, and stayed quarantined for it.

**Cause.** It repeated the read only while it held the saved version. A quarantined replica fetches each update after its save, and can
trail that version indefinitely.

**Fix.** It repeats the read with any version, since a read needs only the data seed.

**Test.** `missing_inputs::replica_that_trails_the_saved_version_reports_no_read_failure_once_the_data_has_returned` in the scripted simulator.
