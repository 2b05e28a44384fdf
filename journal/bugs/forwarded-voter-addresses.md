# First voters behind forwarded ports lost their public addresses

**Found by:** Independent testing of 61933e7 (core).

**Symptom:** Without a relay, or during its outage, restarted first voters never found each other, and `--advertise`
did not help.

**Cause:** A registration replaced the addresses of the genesis with the detected, private ones.

**Fix:** Nodes, introductions and tokens add a first voter's addresses of the genesis to its registered ones
(`Ledger::get_contact`). A later `--advertise` spreads [without a commit](voters-lose-each-others-addresses.md). Any
other node behind a forwarded port still needs that option.

**Test:** `rejoining::first_voters_that_publish_private_addresses_restart_and_return_from_a_backup`.
