# `probe` can print an older step than the saved one

- **Found by:** an independent tester's check of the clients' record.
- **Symptom:** For a few seconds after `configure model.sequence_length`, `probe` printed an older step than `status` had confirmed. It named that step correctly.
- **Cause:** `probe` uses the served version, which waits until the new baseline is scored. Its help text promises the saved one.
- **Open:** No fix was tried, because the release's code had been checked.
- **Test:** None.
