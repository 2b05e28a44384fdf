# `local` could not resume after the removal of its first node

**Found by:** Independent testing of 61933e7 (operator tools).

**Symptom:** After `propose remove` of node-000, every start of `local` exited with 1.

**Cause:** Any exit of the first node during the start was fatal, because that node binds `--http`.

**Fix:** On exit code 11, `local` records the node as departed and restarts the next one with `--http` and
`--tensorboard`.

**Test:** `resumption::run_resumes_after_removal_of_its_first_node`.
