# A slow replica ran early steps on initial weights that had been aborted

**Found by** the simulator: seed 402 with `--overlap-steps`, after an unrelated change had shifted its schedule. Step 3 was saved
with a gradient error of 0.72; in the schedule that was traced, a version checksum differed instead.

**Cause.** A replica finished the initial weights of an attempt after its abort, and after the next attempt was saved. It then
computed the saved weights from their seed, but appended them to the aborted ones. Those became the ancestor for step 0, from
which a stale stage takes the weights of its first steps.

**Fix.** The chain is emptied before initial weights are computed.

**Test.** `discard_initial_weights_that_are_finished_after_their_abort` in `simulator/tests/scripted/catching_up.rs`.

The chain also took every operation that was not a fold for an update. Now only an update records its parent
(`ancestors::tests::aborted_initial_weights_are_no_source_of_stale_weights`). Either change alone lets the seed pass.
