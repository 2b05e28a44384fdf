# A sequence longer than the cache froze the served version

- **Found by:** an independent tester of training.
- **Symptom:** After `model.sequence_length` was raised beyond what `serving.cache_bytes` holds, step 28 answered for good while training went on to step 70.
- **Cause:** The gateway refused to score a sequence whose cache did not fit, so no baseline, check or validation could finish.
- **Fix:** Such a document is scored in consecutive contexts of half the cache's length. The whole length, tried first, left no room for answers or a second check. Refusing the
  setting would not have helped stored runs. A request also opens only as many sequences at once as fit into half of the cache, and at least one.
  Sequences of more than half the cache would otherwise refuse each other.
- **Cost:** The loss of such a document is higher than in training, because each context starts empty.
- **Test:** `sequences_that_exceed_the_cache_are_scored_in_contexts_of_half_its_length`.
