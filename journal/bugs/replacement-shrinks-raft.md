# Replacing a voter first shrank Raft

**Found by:** A reading of 61933e7.

**Symptom:** When one of three voting machines was replaced, Raft had two voters until the successor had caught up, and
one crash stopped it.

**Cause:** `plan_change` removed the old voter at once and added the new one when it was current.

**Fix:** A replaced voter that still responds stays a voter while a desired one is missing.

**Test:** `voter_changes::keep_replaced_voter_until_successor_has_caught_up`.
