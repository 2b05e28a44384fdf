# A vetted member could not rejoin with a new vetted invitation

**Found by:** Independent testing of 61933e7 (admission).

**Symptom:** The node exited with 12, "already used by another identity".

**Cause:** A vetted invitation's ID is the invitee's key, so the member's own record counted as its use.

**Fix:** With `SafetyRules`, a member may replace its own invitation (`Ledger::check_spendable`). The replaced one is
not revoked, because that would bar the operator.

**Test:** The scripted `rejoining::evicted_member_returns_with_a_new_vetted_invitation`.
