# A pending deposit blocked a signed one with its own ID

- **Found by:** independent testing of 33e58c5 (clients).
- **Symptom:** `submit` refused over 20 deposits that had their own `--id`, as long as the directory held the record of an equal one, even after that had
  committed through another node. `propose --id --data-dir` accepts the same deposit.
- **Cause:** The guard against a deposit that is signed again after an unknown outcome could not tell a supplied ID from a generated one.
- **Fix:** The last 4 bytes of a generated ID are a checksum. `submit` refuses only such IDs, and warns about the others.
- **Cost:** A generated ID has 96 random bits instead of 128. One that an earlier release generated counts as supplied, and gets only the warning.
- **Attempts:** Dropping the record once its proposal has committed was rejected without being built: that is the case in which a second signature pays twice.
- **Test:** `proposals::pending_deposit_blocks_an_equal_signed_one_only_without_its_own_id`.
