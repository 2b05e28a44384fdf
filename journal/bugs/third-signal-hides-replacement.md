# A third signal made a replaced gateway exit with 1

- **Found by:** the README's list of known issues without a test, at f175d61.
- **Symptom:** A replaced gateway that got a third signal while it sent its last charges exited with 1 instead of 10, and advised a restart. That restart would replace the running copy.
- **Cause:** The command learned the exit reason only from the node's task, which [ends after the submission](signal-ends-wait-for-charges.md). A removed gateway had the same error.
- **Fix:** The driver publishes the reason before the submission, and the command exits with it however the wait ends.
- **Cost:** None.
- **Test:** `stored_charges::replaced_gateway_exits_with_10_after_a_third_signal`.
