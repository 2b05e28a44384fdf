# Smaller false statements on the dashboard

**Found by** independent testing of 61933e7, the dashboard.

| Statement | Fix |
| --- | --- |
| "not validated yet" above earlier validations | It says "since the rollback" |
| A quarantined open member "votes" and "does not vote" | Only a vetted member votes |
| A first voter that starts early should "check its network connection" | The hint needs a run that has formed |
| A gap after a clean restart of a paused run | The curves are written at every shutdown |

**Test.** `test_page_contradicts_neither_its_chart_nor_itself` covers the first two.
