# Under batch load `/v1/balance` gave a 503

- **Found by:** a rerun of the case of [an earlier bug](charges-starve-releases.md), in which the endpoint took 9.6 s of its 10 s.
- **Symptom:** With 60 clients that send 100 choices each, round trips of 400 ms and `serving.max_request_count = 8192`, both reads gave a 503, although the ledger
  committed throughout. A new API key waits for the same barrier.
- **Cause:** An update reserved 600 choices and settled 512, so the charges queued up to the request limit. The barrier waits for them, and its timeout ignored their commits.
- **Fix:** While charges are queued, an update reserves three quarters of what it settles, plus the rest of its last request. Each commit restarts the barrier's timeout.
- **Cost:** Under that load, on a busy shared machine, the gateway answered 333, 413 and 466 choices a second, and a balance took 2.2 to 3.6 s. Before, it answered
  460 and 470, and the balance failed; a third run gave no result.
- **Test:** `serving::settlements::reserve_less_than_an_update_settles_while_charges_are_queued`, and `restart_timeout_of_all_callers_after_each_commit` in the node.
