# Replicas that only answered eviction probes stopped their stage

- **Found by:** a tester of the [check of evictions](../checked-coordinator.md#evictions), which introduced it. No release has it.
- **Symptom:** Two of four replicas of stage 4 lost their links to stage 0 and to their peers, but not to stages 1 to 3. The run saved nothing in 135 s.
- **Cause:** They could not work, but refuted every announcement of their eviction, so the stage never shrank.
- **Fix:** A member without contact to a coordinator sends its answer to the validators of stage 0, not to the prober. One correct validator
  there passes it to all others, so ignoring a replica does not let a coordinator evict it. A validator passes on the member's own answer
  even if it already has a copy, and probes until then, because a faulty validator could otherwise give the copy to the probers alone.
- **Rejected:** Silence after a timeout without contact lets a coordinator evict any replica by withholding its replies. Silence without a
  majority of the stage misses a majority that is cut off together. Relaying reports through the prober does not connect the replica to its peers.
- **Cost:** An announced member without contact dials the validators of stage 0. It is protected only while it reaches a correct one.
- **Tests:** `false_evictions::stage_drops_a_majority_that_reaches_its_probers_but_not_stage_0` and `coordinator_cannot_evict_a_replica_by_ignoring_it`.
- **Open:** The same partition stops a validating stage, because votes protect a validator
  (`known_issue_validating_stage_drops_a_majority_that_does_not_reach_stage_0`). No fix was tried. By the code, it also stops a later stage whose
  replicas still reach a voter that has no path to the coordinator. That voter cannot tell a broken link from a coordinator that ignores it.
