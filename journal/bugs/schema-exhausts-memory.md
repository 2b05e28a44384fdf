# A schema of 2.5 KB took gigabytes

- **Found by:** An independent tester of serving, in 0.5.0.
- **Symptom:** 20 definitions raised the node's peak from 140 MB to 2,460 MB, and each further one doubled the growth.
- **Cause:** llguidance copies the target of a `$ref` that has a sibling keyword, and counts no copy.
- **Fix:** Grammars run in [child processes](../grammar-workers.md) with limits on CPU time and memory. The request gets
  a 400 at 256 MiB.
- **Cost:** See the linked decision.
- **Test:** `test_costly_schemas_affect_only_their_own_requests` in `tests/python/test_schemas.py`.
