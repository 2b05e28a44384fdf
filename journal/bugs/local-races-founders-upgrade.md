# `local` exited if the founders upgraded its run first

- **Found by:** an independent tester of upgrades.
- **Symptom:** After a manual `propose upgrade`, `local` waited 60 s and stopped the cluster.
- **Cause:** It read from the stopped nodes that an upgrade was due, and then treated every refusal of its own as a failure.
- **Fix:** After any failed attempt it reads the ledger, and continues if that needs no upgrade. `propose upgrade` also reads the ledger again after its
  query, because an upgrade in between would have made it start a further generation. No test has that timing.
- **Test:** `released_data::local_continues_if_the_founders_upgrade_its_run_first`.
