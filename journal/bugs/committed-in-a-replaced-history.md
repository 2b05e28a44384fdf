# `Committed` for a deposit that a fork had set aside

**Found by** independent testing of 61933e7, the clients' record.

**Symptom.** With one old disk and one partition, `submit` printed `Committed` and deleted its record, and the deposit was gone.

**Cause.** The command saw its proposal at a ledger index, and waited until the node had confirmed that index. The node confirmed it in
the longer history that had replaced the first. `usage` and `statement` had the same mistake, and printed the abandoned ledger without
a notice.

**Fix.** `confirm_ledger` reads the ledger again after the confirmation, and accepts only a descendant in the same generation.
Otherwise the command submits its proposal again. This costs one more read of the ledger, and also works against an older node.
`status` still compares indices, because it reports only a step, and the confirmed history has reached that step too.

**Tests.** `proposals::deposit_that_a_fork_sets_aside_is_submitted_again` and
`proposals::usage_has_a_notice_for_a_replaced_ledger_and_for_a_node_that_cannot_synchronize`.
