# A restarted node of a paused run adopted a generation without holders

**Found by** independent testing of bb19b77 (recovery), as a gap in [that fix](recovery-without-holders-replaces-run.md).

**Symptom.** A paused or finished run confirmed a deposit while it ignored a recovery without holders. Each voter that restarted adopted that
recovery. The deposit was lost, and the run stopped.

**Cause.** A restarted process has forgotten its confirmations, and took only a later saved step as evidence of entries worth keeping.

**Fix.** Any entry that the recovery lacks makes the node wait for running holders. Comparing steps with `>=` was rejected, because the recovered
generation may have trained further before it lost its holders.

**Cost.** A returning node whose extra entries nobody has confirmed also waits, for as long as the recovered generation lacks a stage.

**Test.** The scripted `deferred_recovery::restarted_node_of_a_paused_run_defers_a_recovery_without_holders`.
