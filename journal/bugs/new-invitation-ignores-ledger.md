# A member with a new invitation ignored its stored ledger

**Found by** independent testing of cb327ef (recovery).

**Symptom.** A member with an intact disk was started with a new invitation. It answered neither a restarted voter nor a recovery until a
voter had recorded the invitation, and then replaced `ledger.log` with the ledger that it was sent, even an older one.

**Cause.** Such a node started as an applicant, which once was the only way to use the contacts of an invitation.

**Fix.** A node whose stored ledger names it always starts as a member. It finds the voters through the invitation's contacts, and asks them to
record the invitation for as long as the ledger has another, also after a restart.

**Cost.** If the voters refuse the new invitation, the member continues with a warning in `status` instead of exiting with 12.

**Test.** In `simulator/tests/scripted/rejoining.rs`, `member_with_a_new_invitation_is_a_witness_of_its_stored_ledger`,
`member_with_a_ledger_and_no_certificate_returns_with_a_new_invitation` and `member_whose_new_invitation_has_expired_continues_with_a_warning`.
