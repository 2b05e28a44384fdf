# A missing dataset stopped serving and rotation

**Found by** independent testing of 61933e7 (operator). After `propose dataset` for files that had not arrived, completions got
503, one rotation was saved in 120 s, and `status` said that no replica held the saved step.

**Cause.** A replica without the data, or the memory for a microbatch, reported that it was not current, and so became unavailable
for every purpose.

**Fix.** It also reports what it lacks, in a field that older nodes ignore. If no vetted replica of a stage can train, all stay
available. After one step's duration the coordinator aborts a rotation that waits for the step, and rotates as in a pause. If
another replica can train, the replica is quarantined as `missing_input`, so that it still counts toward the quorum. That cause
needs protocol version 34; before it, the replica is unavailable.

**Test.** `simulator/tests/scripted/missing_inputs.rs`.
