# A recovery's crashed voter returned and discarded confirmed entries

- **Found by:** independent testing of 61933e7 (durability).
- **Symptom:** `propose recover` printed `Committed`, and its voter crashed. The old voters returned, trained and
  confirmed a deposit. When the voter restarted, `probe` went from step 56 to 4, the account was gone, and no node had a
  copy.
- **Cause:** A sole voter confirmed its own ledger, and the members resumed the old generation 4 s after the survey.
  Suspended members also kept confirming. Three of four old voters confirmed alone. A higher generation replaced a
  ledger without a copy.
- **Fix:** After the survey, members sync a promise to confirm nothing more in that generation. Stage 0 confirms alone
  only unanimously, and not before the other stages have confirmed the recovery. A ledger with entries that the new one
  lacks is kept. The cost is one more round and one sync per recovery, and a run whose first voter crashes after the
  promises waits for that voter or for another recovery. The reproduction expected the old voters to confirm a deposit,
  which is now impossible; its adapted copy accepts a refusal, and then requires that the run continues once the voter
  is back.
- **Rejected:** Requiring a majority of every stage, which may be what is lost, and treating the new generation as a
  fork, because no node stores what it has confirmed.
- **Test:** `previous_generation_confirms_nothing_once_a_recovery_has_finished` and
  `recovery_is_confirmed_only_once_other_stages_have_its_ledger` in `simulator/tests/scripted/recovery.rs`. Random seeds
  crash a recovery's voters (`recovery_crashes.rs`). With the planted bug `SkipPromise`, only 2 of the default seeds 0 to
  399 showed this loss, so `catch_a_previous_generation_that_confirms_while_the_voter_of_a_recovery_is_down` crashes a
  voter in every seed.
