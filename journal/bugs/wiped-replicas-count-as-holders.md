# Wiped replicas count as a recovery's holders

**Found by** independent testing of bb19b77 (recovery), as a gap in [that fix](recovery-without-holders-replaces-run.md).

**Symptom.** The founders confirm a recovery on a partition's minority, despite the warning. Its replicas are wiped and restart with its voter, still
behind the partition. When that heals, the run that has continued adopts a saved version that nobody holds, loses confirmed entries and stops.

**Cause.** `record_holder_index` takes a live replica's ledger index as evidence of its data. The restarted sole voter has no witnesses, so its
ledger never marks those replicas unavailable.

**Fix.** A node that defers a recovery sends `HolderRequest` with the saved version, and counts only a `HolderReply` that attests that version or a
later one. A replica answers from memory. An unregistered process has restored nothing, so it first loads its file and verifies the digest. A file's
name would not suffice, because a corrupt copy loses the model in the same way.

**Cost.** Two messages, which need protocol version 37 in the recovered ledger. An earlier version still counts the index. A restarted holder without a
coordinator reads its stage once more, and answers only the next request.

**Test.** In the scripted `deferred_recovery`: `recovery_with_wiped_holders_does_not_replace_a_healthy_run`,
`recovery_with_corrupt_copies_does_not_replace_a_healthy_run`, and their control `unregistered_holders_attest_the_saved_version_of_a_recovery`.
