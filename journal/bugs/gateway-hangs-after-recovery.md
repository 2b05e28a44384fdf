# A gateway refused every request after a recovery

- **Found by:** independent testing of 61933e7 (the record of clients' requests).
- **Symptom:** A voter that had been cut off followed the new generation and looked healthy, but answered 503 until its
  restart.
- **Cause:** Its one pending lease update had a number that the new ledger, which lacked the earlier updates, refused
  forever.
- **Fix:** When a node replaces its history, the gateway drops such an update and fails the requests that have a version
  or a reservation of the old history.
- **Test:** `gateway_answers_after_a_recovery_has_given_up_its_lease_updates` in `simulator/tests/scripted/recovery.rs`.
