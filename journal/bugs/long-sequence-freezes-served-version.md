# A sequence longer than the cache froze the served version

- **Found by:** an independent tester of training.
- **Symptom:** After `model.sequence_length` was raised beyond what `serving.cache_bytes` holds, step 28 answered for good while training went on to step 70.
- **Cause:** The gateway refused to score a sequence whose cache did not fit, so no baseline, check or validation could finish.
- **Fix:** Nodes set aside the memory for such a sequence. Scoring it in shorter contexts, tried first, [paused healthy runs](short-contexts-declare-divergence.md). Refusing the
  setting would not have helped stored runs. A request also opens only as many sequences at once as fit into half of the cache, and at least one.
  Sequences of more than half the cache would otherwise refuse each other.
- **Cost:** Such a run needs the cache memory of two sequences on each node.
- **Test:** `sequences_that_exceed_the_cache_have_the_scores_of_the_training_pass`.
