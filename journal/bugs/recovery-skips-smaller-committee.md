# A recovery without `--accept-loss` gave up the entries of a generation that it skipped

**Found by** a review of the safety argument, with two scripted tests.

**Symptom.** In a run of two stages of three, generation 1 accepted no loss and committed a proposal with two validators. Both then
stopped. The other four were a quorum of generation 0, and began generation 2 without that proposal and without a warning.

**Cause.** A restart regarded a skipped one as possibly continued only if that had accepted a loss. But every restart replaces the
voters and drops silent replicas, so a quorum of the earlier committee need not intersect a quorum of its committee.

**Fix.** Any restart above the base's generation is a possible loss, unless it accepted no loss and all of its possible validators
have answered: the voters that it names, and the replicas of the other validating stages. The two restarts' quorums share a correct
validator, so the later one learns of the earlier.

| Rejected exception | Reason |
| --- | --- |
| Only the skipped restart's first voter is silent | With a committee of two, the other validator may have an old disk |
| That first voter answers without the sealed ledger | It may have the old disk itself |

**Cost.** If a first voter is lost for good after it has requested promises, the next recovery needs `--accept-loss`.

**Tests.** `signed_restarts::restart_without_a_loss_*` in the scripted simulator. The random simulator had not found this in 4,900 seeds.
