# A shard owner's own whitened contribution was never checked

- **Found by:** the project itself ([verified-work.md](../verified-work.md)).
- **Symptom:** A replica that owned every shard kept its work for 150 steps with sign-flipped weight gradients.
- **Cause:** That contribution includes the rounding errors of the owner's previous sum, which can exceed the limit of a contribution, so it was not sampled.
- **Fix:** It is sampled like any other. Its limit grows by `0.4 * whitening_step * whitening_feedback` times the norm of the shard's sum, in which the proved
  terms replace the contribution. Exceeding it counts as a missing proof, and so leads to a quarantine.
- **Measured** in the simulator, with 3 and 8 replicas, full feedback and steps of 0.2 to 1.5: the largest of 123 honest errors was 0.86 of the limit.
  No large model was measured.
- **Limit:** In a wide stage, the allowance exceeds the owner's own term. An error is then bounded only by about the sum's rounding noise. With full feedback and steps of 0.5 to 0.7,
  an owner that repeats its previous contribution is found in a stage of 3, but not within 150 steps in one of 20
  (`known_issue_shard_owners_stale_whitened_contribution_is_detected_in_a_stage_of_20`). At a step of 1 it is found in neither, and with a feedback of a third in both.
- **Cost:** None beyond the checks of a run without whitening.
- **Tests:** `verdicts::detect_a_shard_owners_wrong_contribution`, whose whitened case was an expected failure, and
  `approve_an_honest_shard_owners_whitened_contribution`.
