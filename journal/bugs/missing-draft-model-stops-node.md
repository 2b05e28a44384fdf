# A deleted `--draft-model` kept a validator from starting

**Found by** an independent tester of clients and connectors.

**Symptom.** A voter that repeats its options, as a service does, exited with 1.

**Cause.** The option was resolved at every start, which for a name also contacted the hub.

**Fix.** Only a new model is checked, as with the other paths. A model by name is resolved again only if it has left the cache.

**Test.** `test_node_that_repeats_a_deleted_draft_model_starts` in `tests/python/test_model_files.py`.
