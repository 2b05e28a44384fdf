# Two open members verified a stage of an answer (open)

**Found by:** Independent testing of 61933e7 (leads).

**Symptom:** In an upgraded run of 0.1.0, a stage with only open members served verified answers.

**Cause:** Open members that provisionally count toward quorums also counted as separate operators.

**Fix:** Tried and undone. Counting them as one operator refuses every answer and probe of such a run, so the stored
clusters of 0.1.0 no longer opened whole (`released_data`). That stops runs with honest members, whereas the bug needs
two modified nodes in one stage, which could also falsify its saves.

**Partial fix:** From protocol 35 they count as one operator as soon as the stage has one vetted replica, which then computes
every answer. While that replica is down and not yet evicted, answers wait. Without any, no second operator can be known.

**Tests:** `lanes::tests::provisional_members_count_as_one_operator_beside_a_vetted_replica`, and the expected failure
`known_issue_provisional_members_count_as_one_operator_without_a_vetted_replica`.
