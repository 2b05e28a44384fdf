# A first voter could not start from the documented backup

**Found by:** Independent testing of 61933e7 (durability).

**Symptom:** With only `identity.key` and `node.json`, it exited with "belongs to no run".

**Cause:** Its run was named only in `genesis.json`.

**Fix:** `node.json` holds a copy of the genesis, outside `settings`, where earlier releases ignore it. A backup that
an earlier release wrote still needs `--genesis`.

**Test:** `rejoining::first_voters_that_publish_private_addresses_restart_and_return_from_a_backup`.
