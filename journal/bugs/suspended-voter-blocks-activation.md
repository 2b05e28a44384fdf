# A stalled run of 0.2.0 did not activate the version that repairs it

**Found by** independent testing of 61933e7, upgrades.

**Cause.** A replica that was not live counted as version 0. A suspended voter cannot leave a set of three, and its suspension lasts 16 epochs, which a stalled run takes hours to pass.

**Fix.** Every replica whose heartbeats arrive counts with its version.

**Test.** `upgrade::tests::count_the_version_of_a_replica_that_is_heard_but_not_live`.
