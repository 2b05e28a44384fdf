# An export took its node above `--max-memory`

- **Found by:** an independent tester of the real size.
- **Symptom:** An export added 2.7 GB to a training node.
- **Cause:** The node built the unrounded state and the whole file, once for each concurrent export.
- **Fix:** A running node sends its version without a copy, one export at a time, and the command expands it. A paused node holds
  no stage, and still builds the file itself.
- **Test:** `test_exports_copy_no_stage_in_the_node`. `controls.rs` compares the exports of a running and a paused node.
