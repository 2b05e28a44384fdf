# A re-elected leader applied the voters of its previous term

**Found by:** A reading of 61933e7.

**Symptom:** If its event loop lagged by a tick, a leader removed the voters that another leader had added in between.

**Cause:** The desired voters were a setting that outlived terms.

**Fix:** The coordinator names its term with them, and they do not apply in a later one. Clearing them at an election
would race with a late request.

**Test:** `voter_changes::ignore_desired_voters_of_earlier_term`.
