# One member of stage 0 can forge the ledger (open)

**Found by** the project itself ([ledger-authentication.md](../ledger-authentication.md)). It needs a modified node.

**Symptom.** Replicas accept a false ledger or term that one voter has signed, and may replace their weights or stall.

**Why it stays.** Raft tolerates crashes only. Even with a majority of signatures on each entry, a lying leader could commit different entries with two majorities of
three voters. A fix needs Byzantine consensus and at least four voters. Refusing evicted members gains nothing, because they may return and vote.

**Test.** `relaying::known_issue_one_voter_cannot_forge_an_entry`.
