# `init` accepted some mistyped public keys (partly open)

- **Found by:** the project itself.
- **Symptom:** Of 64 variants of one key with one wrong digit, 6 passed the check, and a genesis cannot be edited.
- **Cause:** The text of a key had no checksum, and about one string in 16 is a point of the prime-order subgroup.
- **Fix:** `keygen` adds a hyphen and a checksum of 32 bits, which the parser of every command verifies. Programs compare its output with `status --json`,
  so a pipe still gets the 64 digits, and the checksummed key goes to standard error.
- **Rejected,** on paper: letter case as the checksum, which typing in lowercase removes. Keys that are generated until their hash checks them, because a
  mistyped one is indistinguishable from an earlier key: at 16 bits, about one earlier key in 1,000 would be refused.
- **Open:** `init` could require the checksum, but that would refuse the keys that 0.5.0 has printed, and every script that passes on the output of `keygen` (`known_issue_public_key_with_one_wrong_digit_is_refused`).
- **Tests:** `user_files::init_refuses_every_wrong_digit_of_a_checksummed_key` and `checksummed_key_with_one_wrong_or_missing_character_is_refused`.
