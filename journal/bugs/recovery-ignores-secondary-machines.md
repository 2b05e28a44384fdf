# A recovery waited for ever if a stage's survivors had no vote

**Found by:** Independent testing of 61933e7 (durability and admission).

**Symptom:** Only second machines of a stage survived. `propose recover` kept saying that it had 0 of the 1 witnesses it
needed.

**Cause:** The last resort of one witness counted votes, and a vote passes only through the ledger.

**Fix:** Any vetted member is a last witness and a holder. The survey also asks evicted members that are connected.

**Test:** `holders::recovery_accepts_secondary_machines_as_last_witnesses`.
