# An unconfirmed recovery that kept growing stopped a healthy run

**Found by** independent testing of 17a57dc (recovery).

**Symptom.** The first voter of an unconfirmed recovery was cut off and committed entries alone, and the founders recovered with another
voter. The run stopped at a fork if the first returned during a commit, or after a replica with an earlier part of its history.

**Cause.** The [earlier fix](unconfirmed-recovery-stops-run.md) assumed old disks as soon as a holder's lineage was longer than the surveyed
ledger, because the further entries might record a confirmation. Old disks alone are a quorum of sole survivors. The lagging replica made the
same assumption about its own ledger.

**Fix.** The survey requests the ledgers of those holders and defers the verdict `BothConfirmed` until one arrives. It does not replace the
surveyed ledger with an unconfirmed ancestor.

**Safety.** The rules for every verdict are unchanged, so a node sets its history aside only on evidence that sufficed before. While the
verdict is deferred, the survey cannot expire and a recovery cannot name the node first. If no longer ledger arrives for 10 s, old disks are
assumed and the fork is recorded.

**Limit.** The run still stops if that ledger does not arrive in time: its holder fails right after sending its lineage, the transfer takes
over 10 s, or the only such holder is in a stage from which the node accepts no snapshots. The later entries may then be confirmed for all the node knows.
The expected failure `known_issue_unconfirmed_recovery_whose_ledger_does_not_arrive_records_no_fork` shows the first case.

**Cost.** A real fork whose surveyed ledger precedes its confirmation is recorded one poll later, or 10 s later if the holder does not answer.

**Test.** In `simulator/tests/scripted/confirmation.rs`, `unconfirmed_recovery_that_is_longer_than_its_surveyed_ledger_does_not_stop_the_run`
and `lagging_holder_of_an_unconfirmed_recovery_fetches_its_own_history_and_records_no_fork`.
`confirmed_recovery_forks_although_its_surveyed_ledger_precedes_the_confirmation` checks that a real fork still stops the run, with and without
the holder's ledger.
