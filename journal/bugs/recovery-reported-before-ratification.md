# Returning voters could not verify a recovery whose sole voter had crashed

**Found by** the cluster test `forks::lost_voters_follow_a_recovery_whose_sole_voter_has_crashed`, which hung in 3 of 5 runs.

**Cause.** `propose recover` returned after the first commit. If the named voter crashed before it had ratified the new committee, the other
stage kept committing, but no certificate had a signer that the returning voters could authenticate.

**Fix.** The command first waited up to 5 s for the first ratification. The seal now names the first committee, which
[counts as ratified](crashed-voter-stops-admission-after-recovery.md), so that wait is gone.

**Test.** That test then passed 8 of 8 runs. One took 65 s instead of 15 s, which was not traced.
