# Each change of the coordinator restarted all evictions

**Found by** an independent tester of wide runs.

**Symptom.** With a new coordinator every 10 s, a stage that had lost three of five replicas saved nothing for 127 s.

**Cause.** A coordinator counted absence from the start of its term, and again from each overdue commit.

**Fix.** Each lead counts the time in which it reaches a coordinator but not the member, and reports it. A lying lead could
thereby evict at once, so the coordinator believes no more than the time for which its own ledger has shown the member as not
live. That time alone was rejected, because a member that catches up is not live either.

**Cost.** Time without any coordinator does not count. A change of both the lead and the coordinator, or a restart of the new
coordinator, still restarts the timeout.

**Test.** The scripted `evictions::changes_of_the_coordinator_restart_neither_a_shrink_nor_an_eviction`.
