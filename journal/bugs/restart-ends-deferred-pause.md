# A restart turned a deferred pause into standby

**Found by** an independent tester of departures.

**Symptom.** One of a stage's last two replicas crashed while its pause was deferred. The same command put it into standby, and the run
stopped.

**Cause.** The process read the result of the last handover only for its warning and its exit code.

**Fix.** A start without a confirmed handover starts the node, which then requests the pause. A spent monthly cap still prevents that.

**Cost.** Such a start loads the stage and uses the network until the handover ends.

**Test.** The cluster test `deferred_pauses::needed_gateway_keeps_answering_during_its_pause_and_after_a_crash`.
