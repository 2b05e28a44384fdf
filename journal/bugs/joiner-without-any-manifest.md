# A joiner cannot serve if no member has a manifest that the ledger names (open)

- **Found by:** a recorded limit of a81d1ce.
- **Symptom:** No member has the first dataset any more, and the founders change to one that nobody has. A member of stage 0 without any dataset
  answers no request until that one arrives. The other gateways answer.
- **Cause:** A gateway verifies its tokenizer through a manifest whose digest is in the ledger. The change has replaced the digest of the only
  dataset that its peers have.
- **Rejected,** by reading: accepting a peer's tokenizer without a digest, because a wrong one gives wrong answers. A fix needs the ledger to keep the
  digest of the last dataset that a saved step has used. That change of its format was not attempted.
- **Test:** the expected failure `scheduled_changes::known_issue_gateway_without_any_dataset_serves_while_the_first_and_the_present_one_are_missing`.
