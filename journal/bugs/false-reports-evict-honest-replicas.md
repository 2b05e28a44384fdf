# Two false reporters could evict honest replicas

- **Found by:** a review of c5a8402, by reading the code.
- **Symptom:** Two vetted members could evict the honest replicas of their own or a neighboring stage one after another, with three reports each.
  That also bypassed the validators' [check of evictions](../checked-coordinator.md#evictions).
- **Cause:** A report of an invalid tensor proves nothing, but a suspension took the replica's vote together with its work.
- **Fix:** A suspended voting replica is evicted only if a majority of the operators of some stage has reported it. Otherwise it is quarantined until
  the suspension ends, and gets work only as the last live replica of its stage.
- **Cost:** A faulty machine with few receivers keeps its slot in the stage, and its vote.
- **Limit:** False reports still take an honest replica's work, as false reports of a broken link do.
- **Test:** `containment::false_reports_by_a_minority_of_each_stage_evict_nobody`. It was not run without the fix, but an earlier test required that
  even one false reporter evicts a replica.
