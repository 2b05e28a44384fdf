# After a recovery during formation, one departure stopped the run

**Found by** an independent tester of restores.

**Symptom.** Two first voters recovered a forming run. Its first volunteer left with exit code 0, and the ledger never committed
again.

**Cause.** A forming run was recognized by `next_epoch == 0`, but a restart skips a million epochs. Every early volunteer then
validated.

**Fix.** A run forms while it has no saved version and has begun no epoch in its generation. The replay of an earlier release's
entries keeps the old rule.

**Cost.** None.

**Test.** The scripted `departure_rule::volunteer_leaves_a_forming_run_that_was_recovered`.
