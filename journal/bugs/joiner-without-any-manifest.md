# A joiner could not serve if no member had the first or the present manifest

- **Found by:** a recorded limit of a81d1ce.
- **Symptom:** No member has the first dataset any more, and the founders change to one that nobody has. A member of stage 0 without any dataset
  answers no request until that one arrives. The other gateways answer.
- **Cause:** A gateway verifies its tokenizer through a manifest whose digest is in the ledger. The change has replaced the digest of the only
  dataset that its peers have.
- **Rejected,** by reading: accepting a peer's tokenizer without a digest, because a wrong one gives wrong answers.
- **Fix:** The ledger's data position already names every dataset on which the saved version has trained. While the present one is missing, the members
  of stage 0 exchange the manifests of all of those. No format changed.
- **Test:** `scheduled_changes::gateway_without_any_dataset_serves_while_the_first_and_the_present_one_are_missing`.
