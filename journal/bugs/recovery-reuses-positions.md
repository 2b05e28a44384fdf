# After a recovery, one position named two models

- **Found by:** independent testing of 61933e7 (the record of clients' requests).
- **Symptom:** A recovery from minorities repeated steps 7 to 190 in epoch 0, and confirmed probes of one position
  differed.
- **Cause:** The recovery raised only the number of the next epoch, so training resumed in the old one until the next
  rotation.
- **Fix:** While the saved epoch precedes the generation and updates are scheduled, every abort begins a rotation at the
  saved step. Epoch numbers skip 1,000,000, because a partitioned majority passes 100 within an hour. It costs one fold
  per recovery.
- **Rejected:** Beginning the rotation once, which the next abort drops. A first version also folded a paused run, which
  changed the last bits of its probes for no reason.
- **Test:** `first_save_of_a_generation_is_a_fold_even_after_an_abort` in `simulator/tests/scripted/recovery.rs`.
