# The error for an unreadable ledger repeated its cause

- **Found by:** a note from the work on an earlier fix.
- **Symptom:** A node with a damaged ledger printed the cause two or three times.
- **Cause:** `StartError::StoredLedger` had the cause in its message, and `#[from]` also made it the next error of the chain. Three variants of
  `DecodeError`, `AmendmentRefusal::Unsigned` and `CertificateError::Unsigned` did the same.
- **Fix:** These implement `From` without a source. Their messages keep the cause, because most callers print no chain.
- **Cost:** None.
- **Test:** `error::tests::error_chain_names_the_cause_of_an_unreadable_ledger_once` in `crates/node`.
