# `close-period` on a machine with a wrong clock committed a future label

- **Found by:** independent testing of f03709e (the record of requests).
- **Symptom:** A period was closed as of two years ahead, although every voter had the right time.
- **Cause:** The ledger compared the label with the time of the submitting node, which ran on the founder's machine.
- **Fix:** The coordinator drops a closing that its own clock refuses and the submitter's would admit.
- **Cost:** That command times out instead of naming the clock.
- **Test:** `coordinator_drops_a_future_closing_that_the_submitters_clock_would_admit` in
  `ledger/src/metering/accounting_tests.rs`.
