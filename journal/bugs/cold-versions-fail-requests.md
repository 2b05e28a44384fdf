# At the real size, requests failed whenever the served version changed

- **Found by:** an independent tester of the real size, in 0.5.0.
- **Symptom:** A healthy run of 32 stages answered 503 after 30 s to a request for one token.
- **Cause:** A replica decoded and packed a version when its first chunk arrived. That takes 0.7 s for a real stage, and the stages did it one after another. The gateway
  abandoned the stream meanwhile, and its retry could choose other cold replicas. The next update also freed the copies of a pinned saved version.
- **Fix:** Every replica passes one row through a version as soon as the ledger pins it, so all stages decode at once. An update keeps the copies of a version that has served.
- **Rejected,** by reasoning: decoding the candidate before it is served. It would save the first request one stage's decoding, but cost every replica that time for
  each version, also in a run that answers nobody. On a GPU with room for one version, it would evict the served one. It would not cover validations, published models or restarted replicas.
- **Cost:** All replicas of a stage decode a pinned version, not only those that compute its answers. The memory budget already counted that.
- **Tests:** `every_replica_prepares_a_pinned_version_once_and_before_its_first_chunk` and `only_a_served_version_keeps_its_copies_for_inference`.

The tester's script runs 32 stages of 4 nodes, with 80 ms round trips and the decoding time of a real stage. These are the first three requests after a change of the
served version, with all nodes on three cores of a loaded machine. A request for a warm version takes 5.1 to 5.9 s.

| Build | Seconds |
| --- | --- |
| Before | 503 after 30.0, then 21.1 and 9.5 |
| After | 6.2, 5.1 and 5.2 |
| Before | 503 after 30.1, then 23.4, then 503 after 30.0 |
| After | 6.3, 5.1 and 5.2 |
