# An outdated binary exited with 1 instead of 13

**Found by** independent testing of 61933e7 (upgrades), with 0.2.0 in a directory that had seen an activation.

**Symptom.** `field "stage_costs" is unknown to this build` and exit code 1, on which the service unit restarts.

**Cause.** The snapshot was decoded strictly before its protocol version was checked, and the other logs before the ledger.

**Fix.** A snapshot that cannot be decoded is read again for its version alone, and the ledger is checked before the other logs. Released
binaries keep the fault, so 0.3.0 still exits with 1 in a directory of this release.

**Tests.** `upgrades::snapshot_of_a_newer_version_is_refused_for_its_version_and_not_for_its_fields`,
`upgrades::outdated_node_checks_the_ledgers_version_before_it_decodes_other_logs`.
