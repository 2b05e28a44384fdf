# No recovery continued a stage that only open replicas held

- **Found by:** an independent tester of the operator's tools.
- **Symptom:** A stage lost its three vetted replicas, and two open ones had the saved version. Every recovery was refused, and no vetted newcomer could join without one.
- **Cause:** The first voter required a vetted answer from each stage, although it accepted an open replica as the holder.
- **Fix:** After the 40 s that also precede the use of a checkpoint, an open member that has retained the saved version is such an answer. It still counts toward no
  quorum, and its claim supersedes no other history.
- **Test:** `open_members::recovery_continues_a_stage_that_only_open_replicas_hold`.
