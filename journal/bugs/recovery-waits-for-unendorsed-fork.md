# A recovery waited indefinitely for a ledger that nobody could endorse

- **Found by:** the simulator's seed 1424, after [another fix](lost-entry-confirmed-after-restart.md) had shifted the seeds.
- **Symptom:** An evicted voter held lost entries, and stage 1 had lost its majority. No recovery finished.
- **Cause:** While silent nodes may have confirmed entries, a recovery waits for every conflicting ledger of a vetted member
  that still answers. This one had only its holder's endorsement, which the first voter refused, because that was no
  longer a voter.
- **Fix:** The wait ends after the delivery timeout if the reported lineages show that the first voter's own history may be
  confirmed after the split. A fork survey permits the recovery in that case whatever the other ledger contains. The
  members report the same prefix of their lineage as in a fork survey.
- **Limit:** Without such holders the recovery still waits, until the node that `status` names is stopped.
- **Test:** `recovery_of_the_confirmed_history_needs_no_ledger_of_the_other` in `simulator/tests/scripted/forks.rs`.
