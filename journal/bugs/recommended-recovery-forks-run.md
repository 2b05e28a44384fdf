# The recovery that `status` recommended stopped a healthy run

**Found by** independent testing of bb19b77 (recovery), as a gap in [that fix](recovery-without-holders-replaces-run.md).

**Symptom.** The founders ran the `propose recover` of the warning about a generation without holders. The run stopped at a fork until a further recovery.

**Cause.** The advice was written for an unconfirmed generation. A confirmed one and a second recovery with its number are two confirmed histories.

**Fix.** For a confirmed generation, the warning names only the removal of its voters.

**Test.** The scripted `deferred_recovery::removal_that_the_warning_names_ends_a_deferred_recovery_at_once`.
