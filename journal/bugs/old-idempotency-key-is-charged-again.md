# A retry after 16,384 later keys is charged again (open)

- **Found by:** the project itself, from the design.
- **Symptom:** The retry counts as a new request.
- **Cause:** The ledger keeps at most `MAX_RECEIPT_COUNT` receipts, however recent they are.
- **Not fixed:** A ledger of bounded size [has to forget keys](../billing-limits.md#idempotency-keys). A minimum time, with a 429 for new keys
  once the ledger is full, would protect prompt retries. At ten minutes it would limit a run to 27 keyed requests a second, so it first needs receipts whose cost per entry does not
  grow with their number. That was not built.
- **Test:** the expected failure `known_issue_retry_after_16384_later_keys_is_free`.
