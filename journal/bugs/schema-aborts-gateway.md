# One schema aborted a gateway

- **Found by:** An independent tester of serving, in 0.5.0.
- **Symptom:** A chain of 250 `$defs`, or 8,000 `required` keys, ended the node with a stack overflow. A client's
  retries could end three gateways, which are validators.
- **Cause:** llguidance recurses for each reference and property, and ran on a 2 MiB stack in the node's process.
- **Fix:** Grammars run in [child processes](../grammar-workers.md) with limits on CPU time and memory. Their stack is
  larger than the memory limit, so both schemas are now answered.
- **Cost:** See the linked decision.
- **Test:** `test_costly_schemas_affect_only_their_own_requests` in `tests/python/test_schemas.py`.
