# `init` accepts some mistyped public keys (open)

- **Found by:** the project itself.
- **Symptom:** Of 64 variants of one key with one wrong digit, 6 pass the check, and a genesis cannot be edited.
- **Cause:** The text of a key has no checksum, and about one string in 16 is a point of the prime-order subgroup.
- **Not fixed:** No fix was tried.
- **Test:** the expected failure `known_issue_public_key_with_one_wrong_digit_is_refused`.
