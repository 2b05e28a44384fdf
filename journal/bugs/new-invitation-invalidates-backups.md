# A new invitation invalidated a member's earlier backups

**Found by** an independent tester of the operator's tools.

**Symptom.** A member started once with a new invitation. After its first one had expired, an older backup exited with "the invitation
expired", or waited with "the certificate is lost". A further machine was refused at once.

**Cause.** The ledger records one invitation for each member, and only exactly that one was exempt from expiry and valid as a certificate.

**Failed fix.** `verify_member_invitation` accepted any validly signed vetted invitation that names the member's recorded operator. An independent tester
of that change showed that a machine then returned with an invitation that `revoke-machine` had revoked. The ledger puts a replaced invitation and a
revoked one into the same set, and forgets whose a replaced one was. The change was undone.

**Fix.** A member's record keeps its earlier invitations. Each is valid for that member's return and certificate, and for nobody else. `revoke-machine` finds
the member by any of them and removes it, so a revoked one cannot return. It used to report `Committed` and leave the machine in the run.

**Limits.** A record keeps 32 earlier invitations for the member's own key. The ledger does not know whose the invitations were that releases up to 0.5.0 have
replaced. Their backups need the newest invitation, and `revoke-machine` is refused for them.

**Tests.** `simulator/tests/scripted/earlier_invitations.rs`.
