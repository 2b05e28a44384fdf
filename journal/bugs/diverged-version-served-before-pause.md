# A diverged version was served until the run paused

- **Found by:** independent testing of 61933e7 (a known issue).
- **Symptom:** Requests got diverged versions during the five spikes that precede a pause.
- **Cause:** Only the pause selected a checkpoint.
- **Fix:** The checkpoint answers as soon as spikes lift the smoothed loss above the limit, which a single loss of 3.5
  times the baseline and five nats more does. After one very bad batch, a healthy run thus answers from an older step
  for one step. Not fixable: a loss describes the parent of a saved version, so one or two bad versions answer before it
  is known.
- **Attempts:** Serving the checkpoint from any first spike was rejected: every mild isolated spike would send requests
  to a much older model.
- **Test:** `checkpoint_answers_while_spikes_keep_the_smoothed_loss_high` in
  `ledger/src/checkpoints/tests/divergence.rs`.
  The expected failure `known_issue_diverged_version_never_answers` shows the remainder.
