# A verified answer failed although its stage had free cache memory

- **Found by:** independent testing of 967a107 (clients).
- **Symptom:** Two gateways filled the caches of a stage's three replicas to 98%, 0% and 98%. A batch got a 503 after 30 s, although all answers together needed
  73% of that stage's caches.
- **Cause:** A verified answer needs memory on two operators' replicas. `choose_hop` compares delays, which hardly depend on cache usage, and an open stream never moves
  to balance them. All free memory can therefore end up on one replica.
- **Fix:** Receipts report the cache usage, and a new stream avoids a replica that is 25 percentage points fuller than an alternative. An idle sender knows no usage, so
  the first chunk carries that limit, and the recipient refuses it once if it is above. A lane leaves its own replicas only for an operator's sole replica, which
  would refuse the other lane.
- **Cost:** Such a refusal adds a round trip and repeats the chunk. None occurs below 25% usage.
- **Limits:** Streams do not move when they grow, and a gateway still computes its own lane until its cache is full.
- **Test:** `serving::verified_answers_use_the_cache_memory_of_all_replicas`.
