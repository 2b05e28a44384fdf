# `check-history` reported a signed loss as a violation

- **Found by:** an independent tester of recoveries.
- **Symptom:** Six of nine nodes saved 20 steps alone and failed, and the others recovered with `--accept-loss`. `check-history` then reported "P1 violated" for every node.
- **Cause:** Only a lost node that returned recorded that its history was set aside.
- **Fix:** A process records the ledger indices that the founders have given up when it registers, and the check ignores the saves at those indices in all histories.
- **Test:** `accepts_the_loss_of_exactly_the_saves_that_the_founders_have_given_up`, and the tester's script on real processes.
