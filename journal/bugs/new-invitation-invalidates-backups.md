# A new invitation invalidated a member's earlier backups

**Found by** an independent tester of the operator's tools.

**Symptom.** A member started once with a new invitation. After its first one had expired, an older backup exited with "the invitation
expired", or waited with "the certificate is lost". A further machine was refused at once.

**Cause.** The ledger records one invitation for each member, and only exactly that one was exempt from expiry and valid as a certificate.

**Failed fix.** `verify_member_invitation` accepted any validly signed vetted invitation that names the member's recorded operator. An independent tester
of that change showed that a machine then returned with an invitation that `revoke-machine` had revoked. The ledger puts a replaced invitation and a
revoked one into the same set, and forgets whose a replaced one was. The change was undone.

**Open.** A fix has to record each member's earlier invitations. That would also let `revoke-machine` remove a machine by one of them. Today it
reports `Committed`, notes that no member had the invitation, and leaves the machine in the run.

**Tests.** The expected failures in `simulator/tests/scripted/earlier_invitations.rs`.
