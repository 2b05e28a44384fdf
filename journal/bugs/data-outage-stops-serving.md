# An outage of the dataset's source stopped rotation and serving

**Found by** independent testing of 61933e7 (connectors). With an unresponsive object store, 0 of 28 rotations finished in 140 s,
and 7 of 8 probes failed.

**Cause.** The forward job read its tokens, so it blocked the one worker of the pipeline lane for 10 s a source. It also counted
as a long job, which raised the stall timeout to 10 minutes, and the rotation waited for that step.

**Fix.** Passes and checks get their tokens from a job in a lane of its own. A replica without tokens for 5 s reports a
[missing input](missing-dataset-stops-rotation.md), and repeats the failed read until it succeeds. The time of the reads still
enters its measured speed, except for the first 64 microbatches. The cost is one more pass through the event loop for every 64
sequences.

A restarted gateway had the same dependency: it got its tokenizer only with the whole dataset of the next step. It now serves
before an eager copy, stores the tokenizer of a remote dataset, and falls back to the first dataset's.

**Test.** `rotates_and_serves_while_the_http_server_does_not_answer` in `cli/tests/cluster/large_datasets.rs`.
