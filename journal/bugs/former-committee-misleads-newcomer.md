# A former committee could give a newcomer a false ledger

- **Found by:** the project itself, from the design.
- **Symptom:** A newcomer took a ledger that two of the three departed first voters had signed.
- **Cause:** A newcomer knew only the genesis, so its sources could omit the later ratifications.
- **Fix:** `invite --data-dir` puts an *anchor* into invitations and application tokens: the ratified committee, and the index of its statement.
  The newcomer verifies the later statements from it, as a member of that age would. Like the run ID, the anchor is trusted with the token, and not signed.
- **Rejected, by reasoning:** A height and a history digest. A snapshot only claims its ancestors, so a forger would copy them. The digest of the
  statement alone fails once [compaction](../committee-compaction.md) has dropped it. The keys themselves would add 2.5 KB for 80 validators, so the
  anchor has their member IDs and one digest.
- **Cost:** About 40 bytes of a token, and one to three for each validator. The newcomer verifies the statements after the anchor twice.
- **Inherent:** A node cannot tell that the validators it knows have left. That includes the first voters, for an invitation without `--data-dir`.
- **Tests:** `former_committees::newcomer_refuses_a_false_ledger_of_a_former_committee`, the expected failure
  `known_issue_newcomer_without_an_anchor_refuses_a_false_ledger_of_a_former_committee`, and the ledger's
  `anchors_of_any_age_accept_exactly_the_later_committees`.
