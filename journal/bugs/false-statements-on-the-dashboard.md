# Smaller false statements on the dashboard

**Found by** independent testing of 61933e7, the dashboard.

| Statement | Fix |
| --- | --- |
| "not validated yet" above earlier validations | It says "since the rollback" |
| A quarantined open member "votes" and "does not vote" | Only a vetted member votes |
| A first voter that starts early should "check its network connection" | The hint needs a run that has formed |
| A gap after a clean restart of a paused run | The curves are written at every shutdown |
| "training has ended" during a rollback | The activity names the rollback |
| "2 of 3 voters have lost their consensus log" in a new run | The temporary Raft IDs of bootstrapping voters are ignored, also after the first entry, where a first attempt stopped |

**Test.** `test_page_contradicts_neither_its_chart_nor_itself` covers the first two.
`pending_rollback_is_not_reported_as_the_end_of_training` and `report_no_lost_voter_while_first_voters_bootstrap` cover the last two.
