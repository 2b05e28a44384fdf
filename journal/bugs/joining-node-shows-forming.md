# A volunteer that waited to join saw a forming run at step 0

**Found by** independent testing of 61933e7, the dashboard.

**Cause.** A node without a ledger published default values.

**Fix.** The overview says that the node is joining, and the page calls the figures unknown. An open applicant that waits for a vacancy is not in the
ledger, so other nodes' join queue still omits it.

**Test.** `test_joining_node_claims_nothing_about_the_run`.
