# A new invitation invalidated a member's earlier backups

**Found by** an independent tester of the operator's tools.

**Symptom.** A member started once with a new invitation. After its first one had expired, an older backup exited with "the invitation
expired", or waited with "the certificate is lost". A further machine was refused at once.

**Cause.** The ledger records one invitation for each member, and only exactly that one was exempt from expiry and valid as a certificate.

**Fix.** `Ledger::verify_member_invitation` accepts any validly signed vetted invitation that names the member's recorded operator. It grants
nothing new: the member is already vetted for its stage, and a certificate never proved more than the signatures. An invitation that can still
be recorded is recorded as before. No ledger rule has changed.

**Not covered.** An open member still needs its newest invitation. Each is a single-use bearer token, so another one says nothing about the member.

**Cost.** A node that presents an earlier invitation does not recognize the revocation of its later one as its own removal. It gets no data, but keeps running.

**Tests.** `simulator/tests/scripted/earlier_invitations.rs`.
