# A check in shortened contexts declared a healthy run diverged

- **Found by:** an independent tester of answers, in the first fix of [a frozen version](long-sequence-freezes-served-version.md).
- **Symptom:** With a sequence of 192 tokens and a cache of 128, a run with training losses of 0.84 to 1.08 was paused at its last step, because "the loss rose from 0.903 to 2.584".
- **Cause:** The check scored each sequence in contexts of half the cache, and the ledger compared that loss with the training loss. We had assumed that it is only
  slightly higher, which is false for a model that copies from its context.
- **Fix:** Every sequence is scored whole. If one exceeds `serving.cache_bytes`, a node's cache memory is that of two sequences, and the memory estimate counts it.
  A separate trend for short contexts was rejected without being built: it needs a second baseline in the ledger, and validation losses would stay wrong.
- **Cost:** Only such runs need more memory: the difference between two sequences' caches and `serving.cache_bytes`.
- **Test:** `sequences_that_exceed_the_cache_have_the_scores_of_the_training_pass`. It replaces a test that expected the shortened contexts.
