# A full gateway exceeded `--max-memory`

- **Found by:** an independent tester of limits.
- **Symptom:** With 1,500 clients and a budget of 155 MB, a gateway took 258 MB.
- **Cause:** The budget had no part for `--http`. A connection with a request takes 75 kB, and building the n-gram model took 33
  MB.
- **Fix:** The API gets a part of the budget, and its limits on connections, bodies, stored answers and the n-gram sample follow
  that part. A draft model counts too. The lower limit at first closed most connections of a burst without a response, so a
  request that has already arrived now always gets its 503.
- **Cost:** At that budget, 1,500 clients got a quarter as many answers. 70% of their connections were still closed without a response,
  because their requests arrived after the accept, which was [fixed later](burst-gets-no-response.md).
- **Test:** `test_full_gateway_stays_within_max_memory`, `burst_beyond_the_refused_connections_gets_responses` and
  `memory::api::tests`.
