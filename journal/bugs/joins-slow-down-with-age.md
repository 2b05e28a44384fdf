# A join after three weeks verified signatures for 38 s

**Found by** a reader of the ledger's code.

**Symptom.** After 12,096 changes of a committee of 80, the ledger had 47 MB of ratifications, and a joiner's event loop stopped for 38 s.

**Cause.** The ledger kept every change, and the joiner verified each signature by itself.

**Fix.** The ledger [drops old changes](../committee-compaction.md), which leaves 2.4 MB and 0.5 s.

**Tests.** `committee::tests::nodes_of_any_age_authenticate_a_compacted_chain` and `gap_needs_a_quorum_of_the_trusted_committee`.
