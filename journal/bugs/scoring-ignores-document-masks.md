# A cluster scored sequences without the masks between documents

- **Found by:** an independent tester of training.
- **Symptom:** With `document_separator`, as in the shipped 8B configuration, the validation loss was 5.15 at a training loss of 0.23. The final
  check declared the healthy run diverged.
- **Cause:** Scoring runs through the inference path, which treats a stream as one document.
- **Fix:** The gateway ends a chunk at each separator, and the next chunk rewinds the caches to length 0, as a prefix cache's first chunk rewinds them
  to the prefix. One stream for each document was rejected: a request could then have 4 million streams, and the gateway scans all for each result.
- **Cost:** Short documents make short chunks. `probe` and validation losses of runs with a separator change.
- **Test:** `scores_equal_those_of_the_training_pass_for_random_model_options` compares a scripted cluster with `StageWeights::evaluate` for 24
  random combinations of the model's options. Before the fix, the first differed by 0.34 nats.
