# Before protocol version 34, a returning voter never confirmed again

- **Found by:** independent testing of the fixes to confirmations. No release has the bug.
- **Symptom:** A voter left, others followed, and it returned upgraded. Its gateway answered 503 until another restart.
- **Cause:** The process took the sets of its stored ledger for unretired. Their members had left, so no confirmation
  could retire them.
- **Fix:** The observed sets start at the process's registration.
- **Cost:** Until version 34 is active, a restarted node also forgets a set that was replaced just before its
  registration. [The recorded sets](restart-forgets-replaced-set.md) of that version have no such gap.
- **Limit:** By reading, a process that is suspended during such departures still keeps its sets until a restart.
- **Test:** `returning_voter_confirms_without_the_sets_of_its_stored_ledger` in `simulator/tests/scripted/upgrades.rs`.
