# A promised replica forgot a confirmation at its restart

**Found by** independent testing of 1ece698 (recovery), as a gap in the [deferral of recoveries](unconfirmed-recovery-replaces-healthy-run.md).

**Symptom.** A replica promised a recovery from minorities, whose voter crashed. The old generation confirmed a deposit, which the replica fetched.
After a restart, the replica installed the unconfirmed recovery if its voter answered first. The deposit survived in all 6 runs with real processes,
but such replicas can confirm the recovery, which then replaces it.

**Cause.** `LedgerConfirmer::quorum_index` was only in memory. The ledger records a confirmation only when a witness set is retired.

**Fix.** A member that has promised stores that index in `state/confirmation.log`, and syncs its ledger up to it. A later generation ignores the record.

**Cost.** Up to two more syncs for each confirmation between a member's promise and its next generation.

**Limit.** A replica that has not learned of the confirmation, or that loses its disk, still follows the recovery.

**Test.** The scripted `deferred_recovery::promised_replica_defers_a_recovery_after_a_restart_behind_a_partition`.
