# An interrupted recovery continued when the missing nodes returned

**Found by** independent testing of f03709e (recovery).

**Symptom.** The founder followed the warning of `propose recover`: interrupted the command and started the missing nodes. The recovery
was executed anyway, and evicted the voters that it did not name.

**Cause.** The survey required a later submission only while it could still lose entries, and the returning nodes ended that.

**Fix.** After a warning, the survey asks for promises only if the recovery is submitted 7 s later, whoever has answered since. A recovery
without a warning continues after an interruption, like any other submitted proposal.

**Test.** `recovery::recovery_that_is_interrupted_after_its_warning_does_not_continue_when_the_silent_nodes_return` in the scripted simulator.
