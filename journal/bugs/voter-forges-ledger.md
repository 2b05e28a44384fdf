# One member of stage 0 can forge the ledger

**Found by** the project itself ([ledger-authentication.md](../ledger-authentication.md)). It needs a modified node.

**Symptom.** Replicas accept a false ledger or term that one voter has signed, and may replace their weights or stall.

**Why it stays.** Raft tolerates crashes only. Even with a majority of signatures on each entry, a lying leader could commit different entries with two majorities of
three voters. A fix needs Byzantine consensus and at least four voters. Refusing evicted members gains nothing, because they may return and vote.

**Narrower fixes that were examined, not built.**

| Change | Why the forger still succeeds |
| --- | --- |
| Accept only the announced coordinator's endorsement | It signs the announcement too |
| Require two voters' endorsements | It claims a higher term and sends its ledger through consensus. An honest voter endorses whatever consensus delivers, as `TestCluster::forge_ledger` shows. Every save would wait for one more round trip |
| Bound an announced term | It announces the bound, again after each election |

**Test.** `relaying::known_issue_one_voter_cannot_forge_an_entry`.

**Fixed** by [the switch to Tendermint](../ratifications.md), which replaced the tests above.
Every entry and snapshot needs the precommits of a quorum.
The test is `relaying::all_voters_of_stage_0_cannot_forge_an_entry`.
