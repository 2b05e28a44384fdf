# A coordinator could omit admissions, removals and revocations

- **Found by:** the project itself, from the design.
- **Symptom:** A revocation that was submitted every second for three minutes never committed, while steps were saved.
- **Cause:** Only the coordinator received commands, and validators objected only to one that saved nothing.
- **Fix:** An overdue command reaches all validators, which remind the coordinator and then [replace it](../checked-coordinator.md#omissions).
  They then choose a successor whether or not the ledger lists it as live.
- **Cost:** None while commands commit within 5 s. Otherwise each validator sends at most one message to each other one every 4 s, and
  copies its ledger twice.
- **Tests:** `omissions::coordinator_that_omits_a_revocation_is_replaced`, which was an expected failure, and the others of that file. Three
  of them show that an honest coordinator stays.
