# A recovery abandoned a newer ledger that arrived slowly

- **Found by:** a reading of 61933e7.
- **Symptom:** The only running holder of a confirmed entry needed more than 10 s to send its ledger, and the recovery
  continued without the entry.
- **Cause:** The timeout, which keeps a false claim from blocking a recovery, applied to every witness.
- **Fix:** The survey keeps waiting for a vetted holder that still answers, unless the other answers rule out a later
  confirmed entry. A lying vetted replica can therefore block a recovery from minorities until it is stopped, but no
  other.
- **Test:** `recovery_waits_for_the_only_holder_of_a_confirmed_entry` in `simulator/tests/scripted/recovery.rs`.
