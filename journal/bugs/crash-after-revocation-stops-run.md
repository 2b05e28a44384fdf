# One crash just after a revocation stopped the run

**Found by** independent testing of f03709e (operator's tools).

**Symptom.** An operator of stage 0 added a machine and revoked the old one. If another voter crashed within about a second of the old machine's
exit, there was no coordinator until it returned, although two of three operators ran.

**Cause.** The coordinator released a removal as soon as the other voters were a bare majority. Its target exited at that entry, before consensus had
given its vote to the successor. A removal of one of four voters had the same window.

**Fix.** If the removal would leave no spare vote and three other operators run, the coordinator first evicts the target. It releases the removal once
consensus has dropped the target and the replaced set has confirmed the change.

**Cost.** Such a removal commits later. A revoked key must not be able to block its revocation, so the wait ends after 10 s, and the window then exists again.

**Tests.** `departures::revoked_machine_votes_until_consensus_has_its_successor` and `removal_that_keeps_a_majority_commits_although_the_voters_never_change`.
