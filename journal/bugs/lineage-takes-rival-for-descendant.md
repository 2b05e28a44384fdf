# After 128 changes of the coordinator, any older ledger counted as an ancestor

**Found by** an independent tester of forks, on release 0.5.0. A review of its causes found the two other cases by reading.

**Symptom.** The founders named one history with `--ledger`. The recovery continued the other, and deleted all six copies of a pinned
checkpoint. A snapshot of a rival restart, or of a fork with more saves, could also overwrite a ledger without an archive.

**Cause.** A lineage kept 128 ranges, and most callers took "unknown" for "ancestor".

**Fix.** The ledger keeps its older ranges and the base of each restart, so `Ledger::compare_history` is exact. Messages still carry 128 ranges,
and a report adds the whole ledger's verdict on the ledger in the request. "Unknown" is no ancestor ([decision](../history-proofs.md)).

**Cost.** About 28 bytes of the ledger for each change of the coordinator, up to 7 MiB.

**Tests.** `rival_histories::recovery_continues_the_named_history_after_the_other_has_outgrown_its_lineage`, `fork_of_one_generation_is_recognized_beyond_the_lineage`,
`snapshot_of_a_rival_restart_does_not_replace_a_ledger_beyond_its_lineage`, and the ledger's `comparison_is_exact_for_random_trees_of_forks_and_restarts`.
