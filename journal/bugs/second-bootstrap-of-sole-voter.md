# A sole voter with an empty disk started its generation again

- **Found by:** independent testing of 61933e7 (durability).
- **Symptom:** In about one start of twelve, the voter stored its present ledger as the generation's first, and later
  stopped at a false fork.
- **Cause:** Only the witnessed index prevents a bootstrap, and it arrived after the consensus thread had started.
- **Fix:** `ConsensusConfig` carries the witnessed index.
- **Rejected:** Omitting the initial state, which would bootstrap the genesis ledger.
- **Test:** `refuse_bootstrap_below_configured_witnessed_index` in `consensus/tests/cluster/disk_faults.rs`.
