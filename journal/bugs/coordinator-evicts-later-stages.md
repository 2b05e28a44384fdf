# A coordinator could evict reachable replicas beyond the first four stages

- **Found by:** the project itself, from the design.
- **Symptom:** A false eviction of three of five healthy replicas committed for stage 4, and was refused for stage 3.
- **Cause:** Validators objected to an eviction only if they received the votes of its target.
- **Fix:** The ledger announces the eviction of any other voting replica, and the replica can [refute it](../checked-coordinator.md#evictions).
- **Cost:** One entry before the evictions of a later stage, and about `f + 2` probers for each absent replica. A leaving replica of such a
  stage waits for one more commit. The ledger has one more field and two more commands.
- **Tests:** `false_evictions::coordinator_cannot_evict_reachable_replicas_without_an_announcement`, which was an expected failure, and the
  others of that file.
