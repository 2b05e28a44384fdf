# A dataset's files had mode 0600

- **Found by:** independent testing of 61933e7 (reports and imports).
- **Symptom:** A web server or a node under another user could not read a dataset.
- **Cause:** Temporary files are private, and were renamed unchanged.
- **Fix:** They are created with mode 0666 less the umask. A node's copies stay inside its private directory.
- **Test:** `test_file_modes_follow_the_umask` in `test_prepare.py`.
