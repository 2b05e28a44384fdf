# The upgrade from 0.5.0 stopped a published model

- **Found by:** an independent tester of the operator's tools.
- **Symptom:** On nodes with 20% more memory than 0.5.0 required, a published model gave 503 after the upgrade.
- **Cause:** The required memory had grown by eight pinned versions. Below it, `select_limits` gave up every published model, and no pinned version.
- **Fix:** The first published model precedes those eight. The served version and its candidate always stay, as in 0.5.0.
- **Cost:** On such a node, a long answer of the default model can lose its version, as in 0.5.0. Further published models still need the whole required memory, and `status` names them.
- **Rerun:** After the upgrade, the model answers with 350 MB (one run).
- **Test:** `first_published_model_precedes_pinned_versions_below_the_required_memory`.
