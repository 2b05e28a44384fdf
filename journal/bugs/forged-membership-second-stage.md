# A lying coordinator with a partition can give an identity a second stage

**Found by** the project itself ([certificates.md](../certificates.md)). It needs a modified voter, and control of the network or a second modified voter.

**Symptom.** Two separated groups of voters that are shown different evictions each certify a stage, once the forgery has outlasted 10 minutes or a restart.

**Why it stays.** Quorums must follow real evictions eventually, or admission would stop for good, and a cut-off voter cannot tell a real one from a forged one. Storing
the former sizes would only make a restart take the same 10 minutes. Two liars among three voters are a majority. A fix needs Byzantine consensus on the membership.

**Narrower fixes that were examined, not built.** Stored sizes would pass the first test below, but the second shows the same result without a restart, and the attacker
controls the wait, unlike the restart. Shrinking only once a strict quorum of voters reports the same ledger would stop admission for good when one of three voters
and half of the witnesses are lost, since replacing them needs admission.

**Test.** In `equivocation`, `known_issue_forged_membership_and_a_restart_give_no_second_stage` and `known_issue_lasting_forged_membership_gives_no_second_stage`.

**Fixed** by [the switch to Tendermint](../ratifications.md), which replaced the tests above.
A stage needs a ratification by more than two thirds of the last ratified committee.
The test is `equivocation::forged_membership_gives_no_stage_even_after_a_restart_or_ten_minutes`.
