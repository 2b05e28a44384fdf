# A deposit to a misspelled account was reported as executed

- **Found by:** independent testing of 33e58c5 (clients), by reading.
- **Symptom:** `submit` said `already executed` for a deposit to an account that does not exist, if its ID had paid the same amount to another account.
- **Cause:** A name that matched no account counted as the executed one, because a replaced founder's names match none after `reseal-names`.
- **Fix:** It counts as another account whenever its tags are comparable with those of the executed account's name.
- **Limit:** An account keeps [one previous name](former-signers-test-names.md). A name from before that has no common key with either. `submit` has no founder's key, so it cannot
  compare them, and fails with an error that says so, even for the correct name. Storing a digest of each executed name was rejected, because
  it would not cover IDs that earlier releases have executed.
- **Test:** `proposals::deposit_to_an_unknown_account_is_not_reported_as_executed`.
  The limit has `proposals::replaced_founders_deposit_to_an_unknown_account_is_not_reported_as_executed`.
