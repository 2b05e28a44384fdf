# `resume` accepted a loss spike for only one step

- **Found by:** independent testing of bb19b77 (serving), in one run on real processes. A ledger test reproduces it.
- **Symptom:** `status` said that a checkpoint answers until `propose resume` accepts the spike. After that proposal, the checkpoint answered again
  from the next step, and the run paused as diverged.
- **Cause:** `dismiss_divergence` reset the baseline only after a pause.
- **Fix:** From protocol version 37, it also does so while a spike has selected a checkpoint. Without that warning, `resume` keeps the baseline.
- **Cost:** Founders who pause during the warning cannot resume without accepting the loss or rolling back.
- **Tests:** In `ledger/src/checkpoints/tests/divergence.rs`, `resume_before_a_pause_accepts_the_loss_as_the_new_baseline`, which also shows the
  bug at version 36, and `resume_without_a_warning_keeps_the_baseline`.
