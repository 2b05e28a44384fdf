# A late charge needed funds for tokens that a retry had paid

- **Found by:** independent testing of 62b3678 (charges), by reading.
- **Symptom:** After an expiry and a cancelled retry, the rest of the first answer was free although the account could pay it.
- **Cause:** The check of the funds used what had been paid when the reservation was made.
- **Fix:** It uses the present receipt.
- **Test:** `serving::settlements::charge_late_for_the_part_that_no_retry_has_paid`.
