# A superseded gateway answers for revoked keys and spent balances (partly inherent)

- **Found by:** independent testing of f175d61 (clients).
- **Symptom:** The founders recovered without a partitioned majority of the voters, and then changed keys and deposits. A gateway of that majority refused the new key with a 401
  and the refilled account with a final 429. It also answered for a revoked key, and for a balance that the other side had spent.
- **Cause:** A commit is the read barrier, and the superseded voters still commit. Only `/v1/balance` also confirmed the ledger.
- **Fix:** A 401 and an `insufficient_quota` wait for a confirmation, and become a 503 without one.
- **Cost:** Those refusals take one more round trip and one sync. While the run confirms nothing, they are a 503 after 10 s.
- **Later:** Every answer and replay needs a commit of the validators' quorum, which a recovery without `--accept-loss` rules out.
- **What stays:** After `--accept-loss`, the other side can have that quorum, and [cannot know of the revocation](../billing-limits.md#revocations-behind-a-partition).
- **Tests:** those of `superseded_gateways`. `known_issue_gateway_does_not_answer_for_a_revoked_key_after_an_accepted_loss` is expected to fail.
