# A stage's outage got healthy replicas blamed for withholding

- **Found by:** an independent tester of training under faults.
- **Symptom:** A whole stage returned 29 s after the last save, as after `systemctl restart`. A second later, replicas of other stages were quarantined for 150 s.
- **Cause:** While a rotation awaits a step, an outage counts toward the stall timeout. If every stage had its quorum again at the expiry, each replica that still awaited a result named a culprit.
- **Fix:** The expiry blames nobody within 30 s of a missing quorum. It still aborts the attempt.
- **Test:** `stage_that_returns_just_before_the_stall_timeout_gets_nobody_blamed`.
