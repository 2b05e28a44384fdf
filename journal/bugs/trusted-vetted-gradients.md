# A modified vetted replica can get a wrong gradient saved (open)

**Found by** the project itself ([check-at-use.md](../check-at-use.md), [verified-work.md](../verified-work.md)). It needs a modified node.

**Symptom.** One vetted replica's offered update is adopted with any gradient. A producer can decline to prove a small share of its results.

**Why it stays.** After a repair, one replica may be the only one that has finished a step, so requiring two offers deadlocks. A missing proof cannot be told from a lost
message, so only a high rate of them can be punished.

**Failed attempts.**

| Change | Result |
| --- | --- |
| Adopt no unsaved update from any replica | The false gradient is refused. But an honest repair in which one replica has finished the step now aborts the attempt (`adopt_a_step_that_only_a_vetted_machine_without_a_vote_has_finished`), and the same replica can still falsify its own contribution |
| An answer cancels 0.05 of an omission instead of at least 0.25 | A producer that declines a tenth of its proofs still keeps its work for 300 steps, and a silent checker gets a replica quarantined (`quarantine_nobody_for_a_silent_checker`) |

**Rejected, on paper.** With the owners' signatures on every sum, an offer could still falsify its sender's own shards. Repeating an unanswered challenge for the same
result needs the step's tensors for longer, at 2.3 GB a step in an 8B stage.

**Tests.** `false_offers::known_issue_vetted_replicas_false_gradient_is_refused`, `known_issues::known_issue_replica_that_declines_some_proofs_is_quarantined`.
