# One low first loss paused a healthy run

- **Found by:** independent testing of 61933e7 (follow-up of leads).
- **Symptom:** With two sequences a step, a run paused five steps after an upgrade whose first batch was easy. A change
  of datasets and a `resume` start a baseline in the same way.
- **Cause:** The first loss became the lowest smoothed loss, which never rises.
- **Fix:** The baseline is the mean of 32 sequences or ten losses, and until then a spike's margin grows with its
  standard error. A small batch thus needs a higher spike in its first steps.
- **Attempts:** A plain mean of ten steps was rejected on paper: it absorbs a divergence that starts at once, as that of
  an imported model with too high a rate does.
- **Test:** `low_first_loss_of_a_small_batch_is_no_baseline` in `ledger/src/checkpoints/tests/divergence.rs`, and
  `divergence_at_the_second_step_pauses_the_run`.
