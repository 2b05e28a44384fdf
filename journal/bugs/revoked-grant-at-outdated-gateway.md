# An outdated gateway honored a revoked grant of top log-probabilities

- **Found by:** independent testing of cb327ef (the record of requests).
- **Symptom:** A request that arrived after `propose top-logprobs` had lowered the limit still got the old number.
- **Cause:** Only a refusal waited for the current ledger. A permission came from the gateway's own copy.
- **Fix:** The gateway checks the grant again when the request's lease update has committed. Stored answers
  [followed later](revoked-key-gets-stored-answers.md).
- **Cost:** At such a gateway, a completion with `logprobs: 1` gets a 403 instead of only the chosen tokens. Its retry works.
- **Attempts:** A barrier before every such request was rejected, because it adds a commit and up to 250 ms to each.
- **Test:** `test_outdated_gateway_refuses_a_revoked_grant` in `tests/python/test_charges.py`.
