# A former committee can give a newcomer a false ledger (open)

- **Found by:** the project itself, from the design.
- **Symptom:** A newcomer took a ledger that two of the three departed first voters had signed. It refused one with a single
  signer.
- **Cause:** A newcomer knows only the genesis, so its sources can omit the later ratifications.
- **Not fixed:** An invitation could name a recent height and digest; that was not built.
- **Test:** the expected failure `known_issue_newcomer_refuses_a_false_ledger_of_a_former_committee`.
