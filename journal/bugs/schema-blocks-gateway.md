# Two slow schemas blocked a gateway for every account

- **Found by:** An independent tester of serving, in 0.5.0.
- **Symptom:** While two patterns compiled for minutes, every request got a 503. Ambiguous recursive schemas delayed
  other accounts by seconds for each token.
- **Cause:** Compilation held one of two global tokenization permits and had no time limit. Masks ran on the inference
  thread, and each token advanced the grammar on the event loop.
- **Fix:** Grammars run in [child processes](../grammar-workers.md) with limits on CPU time and memory. An account uses
  at most two of the four, and neither the event loop nor a shared thread waits for an answer's mask.
- **Cost:** See the linked decision.
- **Test:** `test_costly_schemas_affect_only_their_own_requests` in `tests/python/test_schemas.py`.
