# Two open members verified a stage of an answer (open)

**Found by:** Independent testing of 61933e7 (leads).

**Symptom:** In an upgraded run of 0.1.0, a stage with only open members served verified answers.

**Cause:** Open members that provisionally count toward quorums also counted as separate operators.

**Fix:** Tried and undone. Counting them as one operator refuses every answer and probe of such a run, so the stored
clusters of 0.1.0 no longer opened whole (`released_data`). That stops runs with honest members, whereas the bug needs
two modified nodes in one stage, which could also falsify its saves. It ends once the stage has enough vetted replicas.

**Test:** `lanes::tests::known_issue_provisional_members_count_as_one_operator` is expected to fail.
