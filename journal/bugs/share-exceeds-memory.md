# A large share exceeded `--max-memory`

- **Found by:** the project itself ([memory-limit-exceeded.md](memory-limit-exceeded.md)).
- **Symptom:** A fast replica, or one that took over for failed ones, kept more tensors than its budget allowed.
- **Cause:** A replica keeps the tensors of its share until the step is saved, and neither the planner nor a takeover knew its memory.
- **Fix:** A replica reports its largest share, and neither stores nor computes tensors while it owns more. Plans stay within those limits, and a replica near
  its limit gets a lower takeover weight. If a takeover still exceeds one, the coordinator aborts the attempt and plans again. An open member loses its share
  instead, so that it cannot abort steps at will. A straggler keeps its work if the others could not hold it.
- **If a stage cannot hold the batch,** training waits and `status` says so, while rotation and serving continue. The required memory therefore covers the
  share of a stage at half of its formation size, and a node takes that share even with a lower budget.
- **Cost:** The required memory of the 8B configuration rises from 10.7 to 12.6 GB. A stage that has shrunk further needs replicas with more than the requirement.
- **Rejected by reading:** Spilling tensors to a mapped file needs `unsafe`, disk space and writes on the event loop. Dropping the tensors of finished
  microbatches bounds nothing, because a stage can run all forward passes before its first gradient arrives.
- **Tests:** The scripted `memory_limits`, and `largest_share_fits_the_budget_and_half_of_a_stage_holds_the_batch`.
