# A member that had joined by application could not rejoin from its backup

**Found by** an independent tester of a collective's life cycle.

**Symptom.** After the voters had lost `applications.json`, a volunteer restored from `identity.key` and `node.json` exited with "the invitation expired", or waited for a new approval.

**Cause.** Without `contacts.json` the node applies again, and a contact recognized it only by its entry in the queue.

**Fix.** The application carries the stored invitation, which a contact checks against the ledger before it looks at the queue. If no contact
answers, the node starts with that invitation, so that members which dial it can admit it.

**Cost.** An applicant whose unused invitation has lapsed, and which restarts while no contact answers, exits with code 12 once. Its next start applies again.

**Test.** `applications::second_approval_keeps_the_first_and_a_backup_needs_no_queue`. It does not cover silent contacts.
