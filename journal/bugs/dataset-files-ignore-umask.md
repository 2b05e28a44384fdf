# A dataset's files had mode 0600

- **Found by:** independent testing of 61933e7 (reports and imports).
- **Symptom:** A web server or a node under another user could not read a dataset.
- **Cause:** Temporary files are private, and were renamed unchanged.
- **Fix:** `prepare` creates them with mode 0666 less the umask. The copies that a node fetches keep mode 0600, and `local`
  prepares into a private directory.
- **Attempts:** The first fix changed the shared writer, and so a node's copies too, which a cluster test caught.
- **Test:** `test_file_modes_follow_the_umask` in `test_prepare.py`.
