# Two histories kept running after a partition had healed

**Found by** independent testing of cb327ef (recovery).

**Symptom.** The founders recovered on both sides of a partition. After it had healed, both sides kept confirming deposits, and no node
reported a fork.

**Cause.** Each side had evicted the other, and nobody contacts an evicted member. Had a ledger crossed, the receiver would have refused
it: its voter chain neither continued the receiver's nor had a later generation.

**Fix.** Every 5 s the coordinator asks the voters that the last recovery has dropped for their generation and their lineage, until they
return or are removed. A conflicting ledger is also accepted as evidence if its chain has another recovery of the same generation that
the founders have signed. It starts a fork survey.

**Cost.** A recovered run keeps dialing its lost voters; `propose remove` ends that. A modified node that a signed but unused recovery
names can start a fork survey, as [any voter can](voter-forges-ledger.md). Two sides stay unaware of each other if each has lost all of the other's
dropped voters. [A later fix](ended-generation-continues-after-partition.md) closes that gap and two others.

**Test.** `forks::two_recoveries_report_their_fork_once_a_partition_has_healed` on real processes, and the scripted
`forks::recovered_run_tells_the_voters_that_it_has_dropped_about_its_generation`.
