# A recovery gave a false reason while a stage ran only 0.2.0

**Found by** independent testing of f175d61 (recovery).

**Symptom.** An upgraded voter refused a recovery with "no running replica of stage 1 has retained step 48", although all three replicas ran and held it.

**Cause.** Release 0.2.0 reports its ledger index, but cannot decode a `RetentionRequest`. The survey described the missing reply as a missing version.

**Fix.** Up to protocol version 11, the reason says that the stage does not report the version, and advises upgrading a holder. The refusal stays,
because a replica of 0.2.0 neither verifies the saved version nor keeps a copy of it through the recovery.

**Cost.** None.

**Test.** The scripted `recovery::recovery_asks_for_an_upgrade_of_a_stage_that_cannot_retain_its_version`.
