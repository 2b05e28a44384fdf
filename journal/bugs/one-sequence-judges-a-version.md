# One scored sequence decided whether a run had diverged

- **Found by:** an independent tester of training.
- **Symptom:** From a `sequence_length` of 2,048, a change of datasets paused a healthy run at 7 of 13 changes. A version that had diverged just before a
  change passed its check and answered.
- **Cause:** A gateway scored 2,048 tokens, which was one sequence. That loss was half of the next baseline, and its wide margin admitted diverged losses into the
  baseline. A stopped run was judged by single sequences too.
- **Fix:** A check scores at least 32 sequences, and [up to 512](../checked-versions.md#the-size-of-a-gateways-sample) if their losses vary much. It is a complete
  baseline, and replaces a partial one from training losses. A gateway discards a result if the datasets have changed since it read the sample.
- **Cost:** A check takes 32 times as many tokens at those lengths, and twice as many at the default of 128.
- **Tests:** `divergence_at_a_change_of_datasets_pauses_for_every_sequence_length_and_batch_size`, `check_scores_32_sequences_whatever_the_validation_size`,
  and those in `check_sample.rs`.
