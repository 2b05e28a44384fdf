# A returning gateway charged again for a request that its retry had paid

- **Found by:** independent testing of 8dfceca (charges).
- **Symptom:** A gateway stored the charge of a disconnected stream and crashed. The retry at another gateway paid in full. After 16,500 other requests with
  idempotency keys, the first gateway restarted and charged 102 to 104 tokens again.
- **Cause:** A late charge took a missing receipt to mean that no retry had paid, but the ledger had evicted that receipt. 836abfd exposed this by accepting the
  charges of an evicted gateway. Expired reservations, and held ones with a concurrent attempt, had the same gap.
- **Fix:** From protocol version 37, each charge copies its receipt's tokens to the unsettled reservations of the same request, which deduct them.
- **Rejected:** Charging nothing once the account has lost a receipt. A full ledger evicts one for every new key, so most late charges would be lost.
- **Cost:** A command that charges under an idempotency key iterates once over all unsettled reservations (not measured). One that has a paid retry stores two more integers.
- **Test:** `late_charge_deducts_a_retry_whose_receipt_is_evicted`. `late_charge_of_an_earlier_protocol_version_replays_unchanged` shows the double charge without the rule.
