# The dashboard lost the loss curve after repeated rollbacks

- **Found by:** an independent tester of the dashboard.
- **Symptom:** After rollbacks from step 451 to 417 and to 118, and a return to 451, the steps from 119 to 450 were missing. An undo was announced as "rolled the run back
  from step 163 to the checkpoint of step 417".
- **Cause:** `Curves::abandoned` kept only the curves from before the last rollback.
- **Fix:** It is a list of the last 32 timelines, and a rollback takes the curves of the one that has saved its checkpoint. The notice names an undo, and its age.
  `overview.json` no longer carries abandoned curves.
- **Cost:** `curves.json` can grow to 33 times its size.
- **Tests:** `undo_of_two_rollbacks_restores_the_loss_curve`, `curve_has_exactly_the_ancestors_after_random_rollbacks` and `test_rollback_is_announced`.
