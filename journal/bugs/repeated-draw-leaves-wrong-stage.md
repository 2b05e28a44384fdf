# A joiner kept running in a stage that a recovery had given up

**Found by** simulator seed 2303449 (`--overlap-steps`). It was not reproduced with real processes.

**Symptom.** A recovery's first voter crashed with a joiner still queued in its ledger. The lost voters returned and drew stage 3 for
that joiner, and the next generation later drew stage 0. The joiner installed the new ledger but kept running in stage 3. Its peers
rejected its messages, and it waited for a certificate indefinitely. It received no stage's weights.

**Cause.** A node that replaces its history compared only its member ID, which both draws had assigned equally.

**Fix.** It also compares its stage, and exits with code 11 and the advice to join with a new key and invitation.

**Not covered.** A joiner that is restarted with the same key regardless gets no certificate while a voter has recorded the first stage.

**Cost.** None.

**Test.** The scripted `forks::joiner_exits_if_a_recovery_repeats_its_draw_with_another_stage`. The simulator now accepts this exit
if the recovered ledger names another stage.
