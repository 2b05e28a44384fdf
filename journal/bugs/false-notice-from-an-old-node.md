# `usage` blamed the replicas for a node of 0.2.0

**Found by** independent testing of 61933e7, the leads on upgrades.

**Symptom.** Against a healthy node of 0.2.0, `usage` printed "Too few replicas confirm the ledger".

**Cause.** That release lacks the request for a read barrier, and every error of the request counted as a missing confirmation.

**Fix.** A failed request has its own notice, which gives the error and the release that is needed.

**Test.** `proposals::usage_has_a_notice_for_a_replaced_ledger_and_for_a_node_that_cannot_synchronize`.
