# A recovery ratifies a committee of which a third is absent

- **Found by:** the simulation with overlapped steps, in one seed of 150.
- **Symptom:** After a recovery with one voter, its three joiners waited for a ratification until the deadline, and stage 0 never had a quorum.
- **Cause:** Stage 1 kept two dead replicas of five. The voter ratified that committee of six, whose four running validators are not more than two thirds.
  The eviction of the dead ones could then not be ratified.
- **Fix:** If the validators that have answered are not more than two thirds of the first committee, the first ledger deactivates the silent ones.
  It already did that in a stage without a majority, and a later restart already assumes the smallest committee. No threshold changes.
- **Cost:** Such a replica loses its eviction timeout, and must request access again when it returns.
- **Rejected:** A voter that delays its signature. The ledger has fixed the statement by then, and an eviction does not replace it.
- **Test:** `newcomer_is_ratified_after_a_recovery_that_a_third_of_the_remaining_validators_has_not_answered`, and seed 7 with overlapped steps.
