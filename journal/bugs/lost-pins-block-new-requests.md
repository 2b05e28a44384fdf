# Lost pins blocked new requests

- **Found by:** independent testers of answers and of limits, in 0.5.0.
- **Symptom:** New requests waited 20 to 30 s or got a 503: for a published model after restarts in one stage, for the default model if one replica stayed down,
  and without any fault if a stage's replicas had about the required memory.
- **Cause:** With both pins of a purpose in use, the ledger gave a new request the newer one, whether or not a stage still held it. A workaround ended the old
  answers, but only those of the default model, and only after a refusal. The required memory covered one pin, and a replica preferred old pins to the served version.
- **Fix:** After three failures, any request reports its superseded version in the gateway's lease update. The ledger then *retires* its pins: no new request or
  cache hit gets them, and they take none of the two slots. The pins of an abandoned or diverged version, for which requests had also waited, are retired too.
  A replica keeps the served version and its candidate first, then the pins of answers, of cache hits, the retired ones, and those of scoring. Its required memory covers the first two groups and two more versions.
- **A regression:** The first fix covered only the first two groups. A tester showed that two later answers then evicted a running cache hit, or an answer that spanned a rollback
  (`finish_a_hit_beside_two_later_answers_with_the_required_memory`). More than two such versions at once still exceeded it, because the ledger
  allowed six pins and two cached steps. It now covers all eight (`required_memory_covers_cache_hits_and_lost_answers_together`).
  Counting the cached steps toward the six would have saved 0.5 GB for the 8B model. That was built and undone: a review showed that new requests then shared an older version
  beside one lost answer, and waited beside four.
- **Rejected:** Revoking a reported pin. A restart and a short pause look like a loss, and the old answers can still finish once the holder returns.
- **Cost:** The required memory grows by four versions: from 8.7 to 9.7 GB for the 8B model with a GPU. Without one, each version takes 1.1 GB. A lost answer now always waits for
  `serving.progress_timeout`. The first request that meets an unreported loss still makes three attempts: 2.5 s in the simulator, or 8 s if a replica is silent too. The next takes 0.7 s.
- **Rerun:** The script for the memory budget changes three replicas' limits, and their restarts now overlapped its long answer. A copy waits 12 s after each change.
  With it, three of three short requests failed before, and none after. A restart now waits for its handover, so the script's five steps no longer cover it.
  A copy that waits for each restart gives the same two results.
- **Tests:** `no_lost_pin_delays_a_new_request`, as a property of the ledger for every purpose and as a scripted test, and the others of `serving/lost_pins.rs`.
