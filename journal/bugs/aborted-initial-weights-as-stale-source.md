# Stale passes ran on the initial weights of an aborted attempt

**Found by** the simulator with overlapped steps, as an unexpected checksum, after other fixes had shifted its seeds. The bug is in 0.3.0 too.

**Symptom.** After step 1 was saved, one replica started steps 2 and 3 again on weights of epoch 0, although the run had formed in epoch 2.

**Cause.** Its job for the aborted initial weights ended late, so they preceded the saved initial weights in its chain. The chain took everything that was not a
fold for an update, and kept the aborted version as the parent of step 1.

**Fix.** Only an update records its parent. The first guess was an ancestor that had survived a rollback, but a rollback clears them.

**Test.** `ancestors::tests::aborted_initial_weights_are_no_source_of_stale_weights`.
