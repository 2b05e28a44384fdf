# The list of lost deposits was incomplete, unordered, and had no amounts

**Found by** an independent tester of consensus, on release 0.5.0. The order, the amounts and the full disk were known or found by reading.

**Symptom.** The validators lost power directly after a deposit. After a recovery with `--accept-loss`, no node listed it. The other lost
proposals were listed by ID, so a repeated revocation could precede the key that it had revoked. A treasurer's command stayed listed after its repetition.

**Cause.** The deposit existed only as the validators' locked entry, which the archive ignored. The ledger had no order of its proposals. A failed
write of the archive was not repeated, and did not delay the replacement.

**Fix.** A node archives and lists its locked entry too, and replaces its ledger only once both are durable. The ledger records each proposal in
commit order, with its account, amount and revocation. A treasurer's command counts as repeated once another has had its effect.

**Cost.** About 20 more bytes of the ledger for each proposal, and about 45 for a deposit. A locked entry that never committed is listed too.

**Limits.** Only a node that has a lost entry can list it. Lost revocations are [repeated](accepted-loss-revives-revoked-key.md).

**Tests.** `rival_histories::lost_proposals_are_listed_in_commit_order_up_to_the_locked_one` and `node_keeps_its_ledger_until_it_can_archive_it`; the ledger's
`lost_proposals_name_their_accounts_and_amounts` and `treasurers_lost_revocation_counts_as_repeated_under_another_id`.
