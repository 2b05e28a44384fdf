# The dashboard loses the loss curve after repeated rollbacks (open)

- **Found by:** an independent tester of the dashboard.
- **Symptom:** After rollbacks from step 451 to 417 and to 118, and a return to 451, the steps from 119 to 450 were missing.
- **Cause:** `Curves::abandoned` keeps only the curves from before the last rollback.
- **Not fixed:** No fix was tried.
- **Test:** the expected failure `known_issue_undo_of_two_rollbacks_restores_the_loss_curve`.
