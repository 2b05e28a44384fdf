# A refused eviction was proposed again at once

**Found by** an independent tester of validators.

**Symptom.** A validator lost its links to stage 0 and to its own stage. From the eviction timeout on, the coordinator changed every 2
s, and nothing was saved. Release 0.5.0 lost one coordinator in each eviction timeout.

**Cause.** The other stages still received its votes and objected to the eviction, which discards the entry. Since a change of the
coordinator no longer restarts the timeout, the successor's first entry had the same eviction.

**Fix.** A validator tells stage 0 when it last received votes of validators that are not live. The coordinator proposes no eviction
that those witnesses would defeat. One witness alone delays nothing, unless its objection would. Restarting the timeout after a failed
round would still have cost a coordinator each time.

**Cost.** While a validator votes and is not live, each validator sends one small message a second to those of stage 0.

**Test.** The scripted `refused_evictions::training_continues_while_a_validator_is_cut_from_stage_0_and_its_own_stage`.
