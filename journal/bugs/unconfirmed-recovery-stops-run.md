# The voter of an unconfirmed recovery stopped a healthy run

**Found by** independent testing of e41ee72 (recovery).

**Symptom.** One replica of each stage survived. The recovery's first voter crashed before any peer had its ledger, and the founders
recovered with another voter. When the first returned, the whole run stopped at a fork.

**Cause.** A fork survey adds one old disk a stage to a history's known holders. The abandoned ledger had one witness in each stage, so it
had a quorum without any holder.

**Fix.** The coordinator retires the previous voters' set as soon as it has confirmed a generation's first ledger. Nodes now report nothing
to users before that entry, and the set is recorded even if the voters stay the same. A history that ends before the entry was therefore never
reported, and the survey adds no old disks to its holders. Both rules need protocol version 35.

**Rejected.** Trusting witnesses that have the same incarnation in both ledgers fails after any later restart. Ignoring a history that no
witness holds would discard a deposit that sole survivors had confirmed before they got old disks.

**Cost.** The first confirmation after a recovery takes one more commit and one more round.

**Test.** In `simulator/tests/scripted/recovery.rs`, `voter_of_an_unconfirmed_recovery_from_sole_survivors_follows_another_of_the_same_generation`
and `generation_confirms_nothing_to_users_until_an_entry_records_its_confirmation`.
`confirmed_recovery_from_sole_survivors_with_old_disks_forks_from_another_of_the_same_generation` checks that a real fork still stops the run.
