# With 32 reduction bits, a disk of the required size stopped the run

- **Found by:** independent testing of 33e58c5 (checkpoints and disks).
- **Symptom:** Stages of 10M parameters had `codec.reduction_bits = 32` and the `--max-disk` that `estimate` prints. After a pin and a
  rollback no replica could write its next snapshot, and no step was saved again.
- **Cause:** A segment logged at least 8 updates, which are 32 bytes a parameter at that setting. The disk requirement, the working-space
  check and the memory model assume 16. The same count also ignored that a log may begin with larger updates, from before a
  `propose configure`.
- **Fix:** A stage of over 1.4M parameters has no minimum count, and starts a new segment before its logged gradients exceed 16 bytes a
  parameter.
- **Rejected:** A higher disk requirement for that setting. Only a first join checks it, and the setting can change later.
- **Cost:** Such a stage writes a snapshot after 3 or 4 updates at 32 bits and after 7 at 16 bits, instead of 8. Smaller stages keep 8: their
  excess is at most 23 MB, which the requirement's fixed 64 MiB covers, although the working-space check does not reserve it.
- **Test:** `log_of_a_large_stage_stays_within_its_disk_budget_at_any_reduction_bits` in `simulator/tests/scripted/deletions.rs`.
