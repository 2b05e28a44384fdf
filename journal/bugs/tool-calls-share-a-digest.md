# Two chats with different tool calls counted as one request

- **Found by:** independent testing of f03709e (the record of requests).
- **Symptom:** Under one `Idempotency-Key`, a chat that differed in a tool call's key order, or in an integer beyond 64
  bits, got the other chat's answer instead of a 409.
- **Cause:** [The prompt had come to use the text of `messages`](tool-arguments-sorted.md), but the digest still covered
  the sorted and rounded `serde_json::Value`.
- **Fix:** The digest of a chat with tool calls also covers them as the template receives them. The ledger gets the digest
  of 0.3.0 if it holds that for the key, and before protocol version 35, when a gateway of 0.3.0 may get the retry. In
  those cases the other chat gets its own answer, and is charged as a retry.
- **Attempts:** Keeping the old digest for sorted keys was rejected, because a new receipt would then pass for an old one.
  A digest of the prompt was rejected, because a template can print the date.
- **Test:** `test_chats_with_different_tool_calls_conflict` in `tests/python/test_gateway_limits.py`,
  `digest_covers_key_order_and_digits_of_tool_calls` in `gateway/tests/api.rs`, and
  `serving::retries::match_retry_with_receipt_of_released_digest`.
