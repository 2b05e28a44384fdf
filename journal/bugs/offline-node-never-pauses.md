# A node without a coordinator never paused

**Found by** an independent tester of departures, by reading.

**Symptom.** `pause` and `--schedule` had no effect on a node that was offline.

**Cause.** A pause waited for a confirmed handover, which needs a coordinator.

**Fix.** After 20 s without a coordinator, the node pauses [unconfirmed](../departure-rule.md#pauses-without-a-confirmation), unless
its last ledger shows that the run needs it.

**Cost.** Replicas that pause during one outage can stop their stage until one resumes.

**Test.** The scripted `unconfirmed_pauses::node_without_a_coordinator_pauses_unless_its_ledger_shows_that_it_is_needed`, and the
cluster test `controls::paused_holder_exits_successfully_only_after_a_handover`.
