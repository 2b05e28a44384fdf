# The new limits on shares stopped training

- **Found by:** an independent tester of [those limits](share-exceeds-memory.md), before any release.
- **Symptoms:** After a proposal had raised the batch, training stopped in four ways: with a published model, after one replica's pause or crash, after `limit` on
  gateways, and after the upgrade of gateways with `--max-memory` from 0.5.0.
- **Causes:** A node subtracted the memory of its API and of its published models before it decided whether it could train, and only the genesis's settings were
  exempt. The check of a proposal added up all replicas, without a published model. `limit` omitted the API.
- **Fix:** A node below its requirement takes the required share as far as training alone fits, and warns. A proposal must fit every majority of a stage's vetted
  replicas, with their published models and manifests. `limit` counts the API and the ledger.
- **Cost:** A node below its stated need can exceed its budget, as before the limits.
- **Open:** A pause does not ask whether the others can hold the batch, because only the lead and the coordinator know their limits.
- **Tests:** `memory::shares::tests`, `scheduled_changes::gateways_without_memory_for_their_api_train_a_raised_batch`, and the expected failure
  `known_issue_pause_waits_while_the_others_cannot_hold_the_batch`.
