# A repair without the manifest overwrote `template-time.txt`

**Found by** an independent tester of clients and connectors.

**Symptom.** On a later day, the same command gave another digest, and the original date was gone.

**Cause.** Without a manifest, `prepare` took the current time.

**Fix.** It takes the recorded time if there is one.

**Test.** `test_repair_without_the_manifest_keeps_the_template_time` in `tests/python/test_conversation_datasets.py`.
