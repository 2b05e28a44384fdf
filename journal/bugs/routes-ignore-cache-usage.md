# A verified answer fails although its stage has free cache memory (open)

- **Found by:** independent testing of 967a107 (clients).
- **Symptom:** Two gateways filled the caches of a stage's three replicas to 98%, 0% and 98%. A batch got a 503 after 30 s, although all answers together needed
  73% of that stage's caches.
- **Cause:** A verified answer needs memory on two operators' replicas. `choose_hop` compares delays, which hardly depend on cache usage, and an open stream never moves
  to balance them. All free memory can therefore end up on one replica.
- **Why it stays:** It needs a new routing policy, and neither of these was built. The failed answer is free, and a retry has memory once other answers have ended.

| Repair | Obstacle |
| --- | --- |
| Add cache usage to the load in a receipt | Only a node that sends batches gets receipts. An idle node assigns a whole batch, here 55% of a cache, before its first one |
| Have a replica refuse streams above a part of its cache while another has more room | A first chunk must say that the others have refused, which changes a message, and each refusal adds a round trip |

- **Test:** `serving::known_issue_verified_answers_use_the_cache_memory_of_all_replicas`, which is expected to fail.
