# A retry after 16,384 later keys is charged again (inherent)

- **Found by:** the project itself, from the design.
- **Symptom:** The retry counts as a new request.
- **Cause:** The ledger keeps at most `MAX_RECEIPT_COUNT` receipts, however recent they are.
- **Not fixed:** A ledger of bounded size [has to forget keys](../billing-limits.md#idempotency-keys). Only the number is a choice.
- **Test:** the expected failure `known_issue_retry_after_16384_later_keys_is_free`.
