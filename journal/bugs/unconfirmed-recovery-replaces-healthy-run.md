# An unconfirmed recovery replaces a healthy run (open)

**Found by:** independent testing of c625012, recoveries. It repeated in 3 of 3 runs, and also occurs in 17a57dc.

**Symptom:** The founders recover on a partition's minority, despite the warning. The first voter crashes after the promises,
and the promised replicas are wiped or stay down. The old generation confirms further steps and a deposit. When that voter
restarts, every member adopts its generation, whose saved version nobody holds. The deposit is lost, and once the old
checkpoints have expired, `rollback` and `recover` are refused.

**Cause:** `Participant::install_ledger` and `handle_recovery_proof` accept any higher generation, confirmed or not.

**Not fixed,** and no test shows it yet. Removing that voter before its return prevented it in one run.

**Related, also open and without a test:**

- `handle_recovery_proof` exits with 11 on a rival recovery's proof, although the founders may choose a history that names
  the member. c71885a introduced this. A restart returns the member.
- If an unconfirmed recovery's voter was cut off and committed entries alone, `ForkSurvey::count_old_disks` takes its longer
  lineage for an old disk, and the run stops at a false fork (independent testing of 17a57dc).
