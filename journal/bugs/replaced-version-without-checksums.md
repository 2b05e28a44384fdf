# A run without version checksums saved a step that had used a replaced version

**Found by** the simulator at 61933e7: seeds 7405 and 33558, and seed 31759 with `--byzantine-member`.

**Symptom.** Gradient errors of 0.25, 0.20 and 0.10 in a saved step. Seed 31759 looked like an attack, but is the same bug: in protocol
version 8, stage 2 replaced its step 1 (`3796975c` by `65e8e602`), and step 2 had already used the first.

**Cause.** Before protocol version 27 nothing shows which [version a pass ran on](../replaced-versions.md).

**Fix.** Only a new revision of a plan replaces a version. Without checksums, the coordinator therefore saves nothing in an attempt that may
be older than a revision, and aborts it. A new coordinator does not know when the attempt began, and aborts it too. This needs no
ledger rule, so it protects a run as soon as its coordinator is upgraded; a coordinator of 0.2.0 still has the bug.

**Cost.** Until the upgrade activates, every failure, new plan and election repeats the unsaved steps.

**Test.** `replaced_versions::repeat_the_steps_after_a_repair_in_a_run_without_checksums`.
