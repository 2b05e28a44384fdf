# An accepted `serving.progress_timeout` aborted a node on `probe`

**Found by** independent testing of 61933e7, the operator's tools.

**Cause.** The probe's timeout is twice the setting, which overflowed.

**Fix.** The product saturates. An upper bound would have made a stored ledger invalid.

**Test.** `amendments::probe_outside_stage_0_survives_the_longest_progress_timeout`.
