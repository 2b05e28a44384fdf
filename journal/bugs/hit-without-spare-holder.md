# A cache hit failed after one restart and one pause

- **Found by:** the prefix caches' test with random faults.
- **Symptom:** A hit at a superseded epoch ended in a free error when one replica paused, although a new answer would have moved to another.
- **Cause:** The stage's third replica had restarted earlier, and lacked that epoch.
- **Fix:** A gateway remembers the last ledger index at which each pinned version was the served one. If a replica has registered since, the cache is a hit only
  while its stage has three other holders.
- **Cost:** In a stage of three, one restart makes every older cache useless, and those prompts are computed again at the full price.
- **Tests:** `finish_a_turn_after_a_restart_and_a_pause_in_one_stage`. `answer_and_charge_correctly_under_random_faults` no longer allows an error.
