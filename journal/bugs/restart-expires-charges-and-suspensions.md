# A restart expired stored charges and ended suspensions

**Found by** an independent tester of restores, on release 0.5.0, by reading.

**Symptom.** After any recovery or upgrade, the reservations of a crashed gateway expired at once, so its stored charges were free. A member that was
suspended for invalid tensors could return at once.

**Cause.** Both lifetimes are counted in ledger indices or epochs, of which a restart skips 2^40 and 1,000,000.

**Fix.** The first ledger moves both by what it skips. It costs nothing.

**Tests.** The ledger's `released_reservations_keep_their_age_across_a_restart` and `suspension_keeps_its_length_across_a_restart`.
