# A late charge that exceeded the free funds was dropped whole

- **Found by:** independent testing of 62b3678 (charges), by reading.
- **Symptom:** After an expiry, an account spent part of the released funds. The first answer was then free, although the account could pay for most of it.
- **Cause:** The ledger applied the all-or-nothing check of a reservation to an answer that was already delivered.
- **Fix:** It charges the prompt and then the completion, as far as the unreserved quota and balance cover them. The receipt records
  only that part. Recording the whole answer would make a retry that holds the funds free.
- **What remains:** The uncovered tokens are free, because a balance cannot be negative. A later choice of a request is charged only
  if its prompt and one token are covered, because its receipt cannot record less and a retry would pay for the prompt twice.
- **Why it remains:** A ledger cannot tell a crashed gateway from a cut-off one. It can keep that gateway's funds reserved for ever, or let a late charge exceed the
  quota, or limit that charge. A debt that the next deposit pays would close the case of a balance, but not that of a quota. It was not built.
- **Cost:** None. Only protocol version 35 has late charges.
- **Test:** `serving::settlements::charge_late_for_the_part_that_the_quota_covers` and `retry_in_progress_pays_the_rest_of_a_partial_late_charge`.
