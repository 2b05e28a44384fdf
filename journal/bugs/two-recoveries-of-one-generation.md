# Two recoveries from one ledger did not conflict

- **Found by:** a reading of 61933e7.
- **Symptom:** A recovery finished on a voter that crashed, and a second with the same number finished on another. The
  first voter returned and applied the second's entries to its own, different state.
- **Cause:** Both first ledgers had the same index and history digest.
- **Fix:** The first ledger's digest covers its whole state and starts a range of the lineage, so the two are an
  ordinary fork.
- **Test:** `voter_of_an_unconfirmed_recovery_follows_another_of_the_same_generation` in
  `simulator/tests/scripted/recovery.rs`.
