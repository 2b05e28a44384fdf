# A recovery that reused its `--id` with other voters forked the run

- **Found by:** an independent tester of the core.
- **Symptom:** A partition cut off the first voter after the promises. The founders named other voters under the advised `--id`, and that recovery
  committed as the same generation without `--accept-loss`. Both sides confirmed deposits. A crash of the first voter after its seal had the same effect.
- **Cause:** Promises, reports and refusals told restarts apart by the proposal's ID, which the founders choose. A member replaced its promise,
  and the first voter took the earlier restart for its own. An executed ID also hid a rival with that ID from later recoveries.
- **Fix:** A restart is identified by `Proposal::compute_restart_digest`, which covers the ID and the action, but not the expiry. Upgrades use the same code.
  A repetition through another node would now be a second restart, because its query names the next generation. So the query also returns the
  latest restart, and a command with its `--id` and the same options signs that action again.
- **Rejected, by reasoning:** Comparing the whole terms. Every repetition has a new expiry, so an interrupted restart could never be continued.
- **Cost:** Reports and refusals carry the digest instead of the ID. No stored format changes. A `--genesis` proposal does not continue one that was written
  with `--data-dir`, because it names no ledger.
- **Tests:** The scripted `reused_restart_ids`.
