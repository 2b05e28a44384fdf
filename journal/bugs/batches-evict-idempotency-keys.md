# Batches evicted idempotency keys 128 times too early

- **Found by:** Independent testing of 61933e7 (the record of requests).
- **Symptom:** After 130 requests of 128 prompts, a retry was charged again at the same step, and another body under a
  used key got a 200.
- **Cause:** Each choice had a receipt of its own among the 16,384.
- **Fix:** From protocol version 34, a request has one receipt, with one token count for each later choice. The counts
  are those of the newest step that has answered any choice. Receipts of earlier versions stay valid. With 16,384 keys
  and completions of 400 tokens, the accounts take 1.7 MB at one choice a key, 3.2 MB at 16 and 8.7 MB at 128.
  Serializing and hashing them, as the coordinator does for each entry, takes 5, 7 and 24 ms (medians of nine, dev
  profile, loaded machine). A full receipt for each choice would take about 216 MB.
- **Test:** `count_all_choices_of_a_request_as_one_key`, `bind_later_choice_to_its_request_and_step` and
  `accept_receipt_that_later_choice_got_before_safety_rules` in `crates/ledger/src/metering/tests.rs`.
