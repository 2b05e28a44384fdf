# A superseded gateway answers for revoked keys and spent balances (partly open)

- **Found by:** independent testing of f175d61 (clients).
- **Symptom:** The founders recovered without a partitioned majority of the voters, and then changed keys and deposits. A gateway of that majority refused the new key with a 401
  and the refilled account with a final 429. It also answered for a revoked key, and for a balance that the other side had spent.
- **Cause:** A commit is the read barrier, and the superseded voters still commit. Only `/v1/balance` also confirmed the ledger.
- **Fix:** A 401 and an `insufficient_quota` wait for a confirmation, and become a 503 without one.
- **Cost:** Those refusals take one more round trip and one sync. While the run confirms nothing, they are a 503 after 10 s.
- **What stays:** Until the partition heals, such a gateway still answers for a revoked key or a spent balance, free of charge. Its 403 for top log-probabilities can be outdated too.
- **Why it stays:** The gateway cannot distinguish a recovery from silent nodes. Confirming each reservation and replay would close the gap, but would also stop the answers of a run that
  commits and confirms nothing, which today continue with the last confirmed version. It would also cost a sync of a whole stage for each lease update. It was not built.
- **Test:** `superseded_gateways::superseded_gateway_gives_no_final_refusal`, and `known_issue_superseded_gateway_does_not_answer_for_a_revoked_key`, which is expected to fail.
