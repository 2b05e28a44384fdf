# Without a coordinator, every member dialed stage 0

**Found by** the project's own run of 2,048 nodes ([many-nodes.md](../many-nodes.md)).

**Symptom.** The first voters had up to 2,000 connections, and the run stalled with 95 replicas.

**Cause, by reading.** After 5 s without a coordinator, every member searched for the voters every 2 s. After 4 s, it also bypassed its lead with a repeated proposal.
Both make a slow coordinator slower.

**Fix.** In a run of more than 64 members, a follower delays each by a random time, so that about 20 members a second start one. Leads, stage 0 and members without a lead do not wait.
At 2,048 members, a lead that drops a follower's proposals thus delays them by up to 200 s.

**Test.** `surge::few_members_dial_stage_0_while_a_large_run_has_no_coordinator` covers the search. The bypass has no test at that size.
