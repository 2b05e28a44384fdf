# A schema that failed late gave unlimited free answers

- **Found by:** An independent tester of serving, in 0.5.0.
- **Symptom:** With `n=64`, one account received 279,563 tokens in 62 s for nothing.
- **Cause:** Only the failing choice counted as unpaid work. The others were aborted like the choices of a request that
  the cluster has failed.
- **Fix:** Every aborted, failed or timed-out answer under a grammar counts, unless its own stream is failing. Marking
  only the choices of a schema error would have missed the timeouts that a slow schema causes.
- **Cost:** An outage can count the healthy choices of a request under a grammar.
- **Test:** `count_aborted_choices_under_a_grammar_as_unpaid_work` in
  `crates/simulator/tests/scripted/serving/grammars.rs`.
