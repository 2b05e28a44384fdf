# A late charge that exceeded the free funds was dropped whole

- **Found by:** independent testing of 62b3678 (charges), by reading.
- **Symptom:** After an expiry, an account spent part of the released funds. The first answer was then free, although the account could pay for most of it.
- **Cause:** The ledger applied the all-or-nothing check of a reservation to an answer that was already delivered.
- **Fix:** It charges the prompt and then the completion, as far as the unreserved quota and balance cover them. The receipt records
  only that part. Recording the whole answer would make a retry that holds the funds free.
- **Second fix:** The uncovered tokens were still free, even if other requests had only reserved the funds. They are now a *debt* of the account, which the ledger
  charges after every settlement and entry, as far as free funds cover it and before anything else can reserve them. The receipt counts them as paid, so
  a retry that holds the funds releases them to the debt. A debt keeps its prices and its discount for cached tokens.
- **Rejected:** A negative balance, or usage above the quota, would break the promise that neither is exceeded. Deferring the amount and the token count separately would
  make the charges differ from the usage times the prices.
- **What stays:** An account that never has funds again [never pays the debt](../billing-limits.md#late-charges).
- **Cost:** A debt has no route, so its serving part pays for training, and earns no work credit. `/v1/balance` shows it only once it is charged.
- **Tests:** `charge_late_for_the_part_that_the_quota_covers`, `retry_in_progress_pays_the_rest_of_a_partial_late_charge`,
  `late_charge_covers_its_whole_answer_once_the_account_has_funds`, `late_charge_gets_the_funds_that_another_request_releases`, and the ledger's property
  `late_charges_exceed_no_funds_and_are_finally_exact`.
