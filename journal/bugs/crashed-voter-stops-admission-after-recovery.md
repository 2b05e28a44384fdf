# One crash just after a recovery stopped admission

- **Found by:** the project itself, from the design.
- **Symptom:** One of two named voters crashed before the generation's first ratification. The other five validators committed, but ratified no newcomer.
- **Cause:** That ratification needed more than two thirds of the named voters, which is all of up to three.
- **Fix:** The committee that the seal names is the generation's first ratified one. The seal already covered the members and their stages.
- **Inherent:** If a third of that committee dies after its answer, admission stops as at any later time.
- **Rejected, by reasoning:** Accepting either set of signers, because two such sets need not intersect.
- **Test:** `old_disks::late_member_and_newcomer_join_a_recovery_whose_named_voter_has_crashed_before_the_first_ratification`.
