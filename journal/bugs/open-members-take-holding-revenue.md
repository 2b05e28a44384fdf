# Open identities took the operators' holding revenue

- **Found by:** an independent tester of a collective's commands.
- **Symptom:** Nine open identities of one person took three quarters of a stage's holding part, without computing or keeping checkpoints.
- **Cause:** `update_paid_holders` counted every available replica, and an open member is its own operator.
- **Fix:** Only members that count toward quorums are paid for holding. A replay of stored entries pays as their release did.
- **Cost:** Open members earn only for work.
- **Test:** `hosting::tests::open_member_earns_nothing_for_holding`.
