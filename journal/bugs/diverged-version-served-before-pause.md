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
- **Why the remainder stays:** When a version is saved, a run that has just diverged and a healthy one have the same
  ledger, and the healthy one must answer from that version. Three ways to learn more were examined, and none was built.
  Answering from the previous version breaks the promise that a request gets the newest saved one, and keeps a further
  version on every replica. Withholding an answer until the next step's loss is known stops serving whenever training
  pauses, ends or lacks data. Scoring each version before it answers adds a traversal to every step's first request, and a
  threshold on other data than the baseline's. None catches a slow rise, or tells a first spike from a divergence. Such an
  answer is the exact output of the saved version that it reports.
- **Test:** `checkpoint_answers_while_spikes_keep_the_smoothed_loss_high` in
  `ledger/src/checkpoints/tests/divergence.rs`.
  The expected failure `known_issue_diverged_version_never_answers` shows the remainder.
- **Independent check:** Another model ran the expected failure and found the argument sound for the first bad version,
  given the promise of the newest one. The bound of two was false: with losses of 3.5 over a baseline of 2, the smoothed
  loss crosses the limit only at the pause, so five answered. From protocol version 36, the second consecutive spike
  also selects the checkpoint, except at the last step (`checkpoint_answers_from_the_second_consecutive_spike`). A
  healthy run with two mild spikes in a row thus answers from an older step until a loss is normal. The bound counts
  loss samples, which can pool several steps, and needs a complete earlier checkpoint.
