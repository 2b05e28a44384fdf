# A reroute in the last stage failed a stream with penalties or prompt scores

- **Found by:** independent testing of 967a107 (clients), by reading. Scripted tests reproduce it; it was not shown on real processes.
- **Symptom:** An answer with penalties failed over. Its new stream returned tokens, and then moved to another replica of the last stage because receipts were
  lost. That caused a second failover. A stream with prompt scores failed over after such a move too. The answers were right.
- **Cause:** The new replica repeats the stream's chunks, but the gateway sent it all samples so far, including those of these chunks. By reading, the replica
  reported an invalid result, for which the gateway avoided it and its predecessor for 120 s. A stream with prompt scores and no penalties got no targets, and timed out.
- **Wrong guess:** The report and the first fix assumed that the samples were penalized twice, which would give wrong tokens. The executor refuses a list whose length
  differs from the chunk's `earlier_sample_count`, so a test that compared only tokens passed without a fix.
- **Fix:** The gateway answers for the sequence as it was when the attempt started. Truncating the list in the replica, the first fix, left out prompt scores.
- **Cost:** None.
- **Test:** `serving::options::penalize_each_sample_once_after_a_reroute_in_the_last_stage`, `penalize_each_sample_once_after_a_reroute_of_verified_lanes` and
  `score_the_prompt_again_after_a_reroute_in_the_last_stage`. Without the fix, each gets the right tokens and one failover too many.
