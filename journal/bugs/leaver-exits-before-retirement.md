# A leaver exited before its replaced set was retired

- **Found by:** independent testing of the fixes to confirmations and departures. No release has the bug.
- **Symptom:** One voter was absent. A replica of a set of two waited more than 5 s for its successor and exited with 0.
  Training continued, but nothing was confirmed again.
- **Cause:** The wait for the retirement ended 5 s after the signal, so the leaver exited at the entry that replaced its
  set. The confirmation of that entry needs both members of the set.
- **Fix:** While the ledger has an unretired set, every member of a set waits as for a handover. This includes a leaver
  that is still a replica, because its successor's promotion alone replaces the set.
- **Cost:** In a run that cannot confirm, such a leaver exits with 1 after 30 s and gives the reason.
- **Limit:** Before protocol version 34, the ledger records no sets, so a leaver does not wait for them.
- **Test:** `leaver_with_a_late_successor_waits_until_its_set_is_retired` in `simulator/tests/scripted/departures.rs`.
