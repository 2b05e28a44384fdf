# A withheld removal evicted a voter that the ledger needed

- **Found by:** independent testing of the fixes to departures.
- **Symptom:** Two of five voters crashed, and a third was removed within 0.5 s. The removal was withheld, but its target
  was evicted, which left two running voters of four.
- **Cause:** The coordinator withheld the removal on the fresh survey of the voters, but evicted on the lead's report,
  which still listed the crashed ones.
- **Fix:** A target starts to leave its replica set only when every voter that the report lists has answered the survey.
- **Test:** `withheld_removal_keeps_its_target_just_after_two_voters_have_crashed` in
  `simulator/tests/scripted/departures.rs`.
