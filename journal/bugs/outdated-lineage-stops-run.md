# A lineage that its holder had set aside stopped a healthy run

**Found by** repeating the reproduction of [an earlier bug](growing-unconfirmed-recovery-stops-run.md) on a loaded machine. The cause was inferred
from the timing, and then reproduced in the scripted cluster.

**Symptom.** The voter of an unconfirmed recovery returned and set its history aside. The run stopped at a fork all the same.

**Cause.** A fork survey never asked a known holder again. If the voter changed sides between sending its lineage and being asked for its ledger,
that ledger could not arrive, and after 10 s the survey assumed old disks.

**Fix.** While it waits for a holder's ledger, the survey also repeats the request for its lineage. That costs one message a second.

**Test.** The scripted `confirmation::unconfirmed_recovery_that_is_set_aside_before_its_ledger_is_fetched_does_not_stop_the_run`.
