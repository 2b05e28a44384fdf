# An invalid option of `node` exited with 1

- **Found by:** independent testing of 61933e7 (connectors).
- **Symptom:** The service would restart indefinitely with a mistyped invitation or `--dataset-url`.
- **Cause:** Only the argument parser's errors gave 2.
- **Fix:** Invalid invitations and URLs, and keys or runs that contradict the directory, give 2. A missing file still
  gives 1, because it may appear.
- **Test:** `test_exit_code_tells_whether_a_restart_can_help` in `test_node_options.py`.
