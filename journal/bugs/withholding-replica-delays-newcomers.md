# A stage's only running replica delays its newcomers

- **Found by:** seed 720 with `--byzantine-member` at 99ea4459. It passes at 14cd8ae8, where the faults fall differently.
- **Symptom:** After a recovery, stage 1 had only the member that withholds the ledger. None of its five joiners was a replica at the deadline, 40 s later.
- **Likely cause:** A learner follows that lead for 12 s before it suspects it, which exceeds the seed's eviction timeout. All five learners expired
  before they registered, and had to request access again. They were following the ledger and electing a lead when the run ended.
- **Not fixed.** It appears to be a delay, but the seed was not run beyond its deadline.
- **Test:** `newcomer_restores_a_stage_whose_only_running_replica_withholds_the_ledger` has the same conditions with one joiner, and passes within 90 s without any change.
  That joiner needs 23 s, against 8 s beside an honest replica (`known_issue_only_running_replica_cannot_delay_a_newcomer_by_withholding_the_ledger`).
