# A machine invitation stayed usable after `revoke-machine`

**Found by** independent testing of cb327ef (operators' tools).

**Symptom.** With another operator's key, the command printed `Committed`, and the invitation still admitted a machine. Before the operator's first machine had joined, it was refused.

**Cause.** The command reduced the invitation to its ID, so it recorded a revocation for the wrong operator. The ledger accepts revocations only from operators that it knows.

**Fix.** The command refuses an invitation that names another operator. Before the first machine it submits `RevokeFirstMachine`, which needs `LongRunRules` and
carries the invitation's vetting. Accepting any key's revocation instead would have let anyone grow the ledger. A bare key that no member has reveals no operator, so
the command says to whose machines its revocation applies.

**Test.** `proposals::operator_cannot_revoke_the_invitation_of_another`, `operator_revokes_an_invitation_before_its_first_machine_has_joined`, and the scripted
`operators::revoke_an_invitation_before_the_first_machine_has_joined`.
