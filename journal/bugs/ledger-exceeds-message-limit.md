# The ledger outgrows the largest message (open)

**Found by:** Independent testing of 61933e7 (stress).

**Symptom:** From 32 MiB, which is about 50,000 to 100,000 identities, nobody can join or return without a ledger.

**Cause:** Nothing removes a departed member, and the ledger travels as one message.

**Fix:** Not attempted. Chunks alone would not suffice, because a voter serializes and hashes the whole ledger for each
endorsement. Departed members must be pruned to a record that still denies them a second stage.

**Test:** The scripted `large_ledgers::known_issue_joiner_accepts_the_ledger_of_200_000_identities` is expected to fail.
