# A proposed dataset's directory had mode 0700

- **Found by:** independent testing of cb327ef (the operator's tools).
- **Symptom:** A web server or a node under another user could read the first dataset, but not the one that
  `propose dataset` added to it.
- **Cause:** The subdirectory was created like a node's directory.
- **Fix:** It follows the umask. Inside a private directory it stays private.
- **Test:** `founders::run_continues_on_a_proposed_dataset_that_one_voter_supplies`.
