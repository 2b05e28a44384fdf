# A node that was behind denied a committed proposal

**Found by** independent testing of cb327ef, the clients' record.

**Symptom.** A payout and a top-up had committed. Their retries through a partitioned node printed `cannot ...`, which means that they have not taken effect.

**Cause.** The command checked the proposal against the node's ledger, which it had not synchronized. So did its two checks against pending proposals.

**Fix.** Before it refuses a proposal whose ID an earlier attempt may have had, the command synchronizes the ledger and checks again. If that fails, the outcome is
unknown, and the message includes the refusal. Such a refusal costs one commit, or 6 s without a coordinator.

**Test.** `proposals::node_that_is_behind_does_not_deny_a_committed_proposal` and `pending_proposal_does_not_deny_one_that_another_node_has_committed`.
