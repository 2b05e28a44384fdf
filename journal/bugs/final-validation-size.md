# The final validation of `local` ignored a changed sequence length

- **Found by:** independent testing of 61933e7 (reports and imports).
- **Symptom:** It scored 524,288 tokens instead of 65,536.
- **Cause:** The number of sequences came from the genesis, and their length from the ledger.
- **Fix:** Both come from the ledger.
- **Test:** `final_validation_keeps_its_size_after_a_change_of_the_sequence_length` in
  `cli/tests/cluster/scheduled_changes.rs`.
