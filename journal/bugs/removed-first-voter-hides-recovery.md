# Two histories kept committing if one had removed the other's first voter

**Found by** an independent tester of forks, on release 0.5.0.

**Symptom.** An operator revoked an unreachable machine, which then carried out a recovery on the other side. With all nodes in contact, both
generations confirmed deposits and sold answers from the same balance.

**Cause.** A node dropped a document whose first voter it had removed, because that machine could seal a proposal that the run had refused.

**Fix.** Such a document counts if a vetted member that is not removed relays it. The node still does not trust the sealed ledger, so it halts.

**Cost.** A removed machine with an unused signed recovery can stop the run once, through a member that has missed its removal.

**Test.** `rival_histories::history_that_has_removed_the_first_voter_of_a_recovery_halts`.
