# A rollback completed from a dead holder

**Found by** seed 48 with `--operator-machines`.

A stage without available replicas may roll back from one prepared member, because it may have lost the saved version.
That member's report never expired. Here the only holder of the checkpoint reported, and died. When the stage's other replica
was marked unavailable 44 s later, the rollback completed, and no running machine had the new saved version.

**Fix.** The loss of a stage's last available replica clears the stage's preparations. A running member reports again by
itself. Clearing only the preparation of the member that becomes unavailable is not enough: a holder can already be unavailable
when it reports.

**Test.** `outage_of_a_stage_does_not_complete_a_rollback_from_an_earlier_report`, and the seed.

Seed 1610 failed at the same time, through a fault of the checker. It took a rotation seed of an ended generation for an initial
seed, because the recovery had started from a ledger without a save.
