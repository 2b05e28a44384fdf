# One account's growing answers took a whole gateway

- **Found by:** An independent tester of serving, in 0.5.0.
- **Symptom:** Once 12 answers had passed 256 tokens, another account's request for two tokens got a 503.
- **Cause:** The share was checked only at admission. A preempted answer kept its weight, so the weights exceeded the
  capacity.
- **Fix:** Growth follows the rule of admission, and an account at its share preempts its own answers. A preempted
  answer counts only toward its account's share.
- **Cost:** The long answers of a lone account get about three quarters of the cache memory instead of all.
- **Test:** `keep_the_growing_answers_of_one_account_within_its_share` in
  `crates/simulator/tests/scripted/serving/capacity.rs`.
