# A test assumed that a check outlasts a crash

- **Found by:** a run of the whole CI, which failed once in `test_every_token_matches_its_reported_version` with `KeyError: 11`.
- **Symptom:** A correctly labelled answer came from step 11, which the test had not exported. Step 12 had been saved and rotated.
- **Was the check late?** No. The fixture kills a node of stage 0 about 0.5 s after the last save, during the check of that step. In 30 runs of the
  fixture's start on 0.5.0, step 12 was served after 0.7 to 1.1 s if the crash missed the check. Otherwise it took 2.5 to 5.0 s: the timeout of a result or
  the change of the coordinator, and then the check. New answers wait for a check for 3 s by design. In 10 runs the load began before step 12 was served.
- **Fix:** The fixture waits for `served_step` after the crash and the restart. The crash still interrupts the check, and the check must now succeed.
- **Cost:** None.
