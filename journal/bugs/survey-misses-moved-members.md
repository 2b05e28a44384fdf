# A survey through a later stage missed members at new addresses

- **Found by:** an independent tester of upgrades.
- **Symptom:** Without a relay, six of nine nodes returned at other ports. `propose upgrade` through stage 2 listed five running nodes as silent, and advised `--accept-loss`.
- **Cause:** No address can commit before the upgrade, and nodes forwarded only the new addresses of stage 0.
- **Fix:** They forward those of all validators, up to 128, with stage 0 first.
- **Test:** `validators_find_each_other_at_new_addresses_while_nothing_commits`.
