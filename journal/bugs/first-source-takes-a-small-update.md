# A joiner stayed one step behind, because the first source took a whole update

**Found by** a scripted test, after a new protocol version had changed the run ID and so the stage that its joiner draws.

**Symptom.** With updates of four chunks and three sources, each with half the rate of the updates, the joiner was one or two steps
behind for all 100 steps. In the stage with larger updates it had caught up.

**Cause.** Chunks are requested as soon as one source has offered an update. That source's window covered most of it, so the update took longer than a step
although the other two were idle.

**Fix.** Until as many sources have offered a blob as held the previous one, each has at most its equal share of the chunks requested. A
source that has left slows one blob. The test, its seed and its limits are unchanged.

**Tests.** `download::tests::leave_chunks_for_the_holders_of_the_previous_blob` and
`catching_up::catch_up_from_sources_that_each_have_little_spare_uplink`.
