# A removed node never exited if a founder's replacement key had signed the removal

**Found by:** Independent testing of 61933e7 (admission).

**Symptom:** A member that was down during the replacement and the removal kept running with false reasons for waiting.
So did a machine that was revoked by its invitation and returned with an empty disk and a new one.

**Cause:** A removed peer gets only the proposal, and checked it against the founders that it knew, or against its new
invitation.

**Fix:** The replacements of founders precede the proposal, in the same kind of message, which older nodes ignore. The
node follows them from its own ledger's founders, so an earlier founder still cannot stop it. An applicant whose
invitation the proposal does not name is refused, and exits with 12.

**Test:** `amendments::absent_members_accept_removal_signed_by_replacement_keys`,
`operators::refuse_new_invitation_of_machine_revoked_by_its_first_one`.
