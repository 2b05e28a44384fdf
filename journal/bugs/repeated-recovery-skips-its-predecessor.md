# Repeating the second of two interrupted recoveries was refused as a possible loss

- **Found by:** an independent tester of recoveries.
- **Symptom:** The recoveries as generations 1 and 2 were interrupted after the promises. The repeated second one was refused because "it skips generation 1".
- **Cause:** The promise to generation 2 hid every earlier restart from a member's report, and the first voter ignores its own restart there.
- **Fix:** A member keeps the promise that it has replaced. While the promised restart runs, it also reports what it reported before that promise.
- **Cost:** One more proposal in `promise.log` and in those reports.
- **Test:** `signed_restarts::interrupted_restart_can_be_repeated_after_an_interrupted_predecessor`.
