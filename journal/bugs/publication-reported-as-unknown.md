# With long steps, `propose publish` reported an unknown outcome

- **Found by:** an independent tester of the real size.
- **Symptom:** After 30 s it exited with "some stage has not prepared the checkpoint", although the ledger had executed it and every stage had the checkpoint.
- **Cause:** A publication of the saved step awaits the losses of later steps, and the command applied the timeout of a commit to that.
- **Fix:** That wait has no timeout while the run trains without a wait reason, and the command says what it waits for. An executed pin, rollback or publication
  that does time out is reported as recorded, with its cause.
- **Test:** `checkpoints::publication_of_the_saved_step_waits_for_long_steps`.
