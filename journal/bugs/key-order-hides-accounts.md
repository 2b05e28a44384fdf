# After a founder's replacement, the order of `--key` hid accounts

- **Found by:** an independent tester of the operator's tools.
- **Symptom:** With the new founder's key first, `propose account` said that an existing account did not exist, and `reseal-names` asked for a key that had been passed.
- **Cause:** Names were decrypted only with the first key. An unknown account was reported before the unreadable names were counted.
- **Fix:** Every passed key of a present founder is tried. While a name is unreadable, the error names `reseal-names`.
- **Unchanged:** Until `reseal-names`, the new founder alone cannot sign an account's proposal, because it cannot verify the name.
- **Rerun:** Both commands commit (one run).
- **Test:** `any_order_of_keys_reads_the_names_after_a_replacement`.
