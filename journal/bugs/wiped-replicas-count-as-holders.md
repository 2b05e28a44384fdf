# Wiped replicas count as a recovery's holders (open)

**Found by** independent testing of bb19b77 (recovery), as a gap in [that fix](recovery-without-holders-replaces-run.md).

**Symptom.** The founders confirm a recovery on a partition's minority, despite the warning. Its replicas are wiped and restart with its voter, still
behind the partition. When that heals, the run that has continued adopts a saved version that nobody holds, loses confirmed entries and stops.

**Cause.** `record_holder_index` takes a live replica's ledger index as evidence of its data. The restarted sole voter has no witnesses, so its
ledger never marks those replicas unavailable.

**Not fixed.** A holder must attest the saved version's digest, which needs a new message. No attempt was made.

**Test.** The expected failure `deferred_recovery::known_issue_recovery_with_wiped_holders_does_not_replace_a_healthy_run`.
