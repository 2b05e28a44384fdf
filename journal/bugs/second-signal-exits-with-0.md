# A gateway exited with 0 on an early second signal

- **Found by:** independent testing of 33e58c5 (clients).
- **Symptom:** The only running voter had `--http` and got two signals within 2 s. It exited with 0 and without the advice to keep its directory.
- **Cause:** A gateway starts to leave only after it has settled its requests, or after 2 s. Until then its status has no reason
  to wait, which the command took for a finished handover.
- **Fix:** The command makes the node leave before it reads that reason.
- **Cost:** None.
- **Test:** `lifecycle::second_signal_to_a_gateway_reports_the_missing_handover`.
