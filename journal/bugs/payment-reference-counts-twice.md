# One payment counted twice, as a top-up and as the founders' deposit

- **Found by:** an independent tester of a collective's commands.
- **Symptom:** Both commands committed with one `--id`, although the manual says that all deposits with one ID count once.
- **Cause:** A top-up's ID is derived from its reference, so that a billing key cannot use up the ID of a founders' proposal.
- **Fix:** The ledger records the IDs of the founders' deposits, and each kind of deposit checks the other. Other proposals keep separate IDs.
  A repeated top-up now names the ID that the first printed.
- **Cost:** 18 bytes for each deposit. A billing key can make a founders' deposit fail, which they repeat with another ID.
- **Retest:** An independent tester of this fix showed that a deposit of 0.5.0 still counted again after the upgrade. The conversion now records
  the ID of every executed proposal that has named an account.
- **Test:** `repeated_accounts::payment_counts_once_for_the_founders_and_a_billing_key` and
  `deposit_in_a_released_snapshot_does_not_count_again_as_a_top_up`.
