# Very many machines in one stage lose the coordinator

**Found by** the project's own runs ([audit-sources.md](../audit-sources.md), [headroom.md](../headroom.md)).

**Symptom.** One operator's 197 further machines lost the coordinator, with 285 processes on one core. A run of 288 nodes whose first voters had 2% of a core each did not form.

**Reproduction.** A run of 3 stages of 3 nodes gets 200 machines of one operator at once. Each row is one run of real processes in the test profile, on a loaded AMD EPYC.

| Stage | Cores | Coordinator | Training | Available replicas |
| --- | --- | --- | --- | --- |
| 1 | One for all 209 processes | Unreachable in 2 of 8 samples | 6 steps in 99 s | 67 after 99 s |
| 1 | One for the run, three for the machines | Kept | No step for over 30 s, then up to 2 a second | 199 after 114 s |
| 0 | The same | Kept, but one `status` took about 20 s | 4 steps in 54 s, then up to 2 a second | 191 after 114 s |

In the scripted simulator, which charges no CPU time, a stage of 200 keeps its coordinator and outlives 199 crashes. With 64, 128 and 192 machines in stage 0, the coordinator
sends about 780, 1,310 and 1,750 messages a second.

**Cause.** The voters starve for CPU time when they share it with the machines. Nothing bounded a stage: its traffic grows with the square of its size, each operator could add
1,024 machines, and by the estimate in `size_limits.rs` the report of two such operators exceeds a control message.

**Fix.** With `LongRunRules`, a stage admits 256 machines beyond each operator's first, and always an operator's second. That is near the largest size that has been run. Active
machines of an upgraded run stay.

**Open.** Voters without CPU time still lose their coordinator, and a surge of joiners still stalls its stage. The first needs hundreds of processes on an overloaded machine, so it has no test.
`operators::known_issue_surge_of_overloaded_machines_does_not_stall_training` models the second: 16 joiners that together handle 300 messages a second stop steps of 0.2 s for 5 s,
and at 1,000 a second for at most 0.4 s. That the real stall has the same cause was not traced.

A trace of that model shows that the joiners could carry the steps. The stall is the exchange of certificates between all pairs at their first plan, and its repetitions.
Two attempts let a learner fetch its probable partners' certificates before its promotion, with a backoff, and were dropped:

| Attempt | Result |
| --- | --- |
| It reports itself as current only afterwards | The test passed, but only because no joiner was promoted within 15 s, even at 500 messages a second |
| It downloads the stage only afterwards ([patch](../patches/learner-certificates.patch)) | No promotion at 300 to 340 messages a second, and a stall of 3 s at 380 |

With five steps a second, a learner's fetches cost more messages than a replica's work, so any delay of the promotion saturates the joiners.

A later trace at 300 messages a second showed only two shard owners. The joiners' queue was 1.3 s long before their first plan, and then filled with the certificates of
the one new owner, repeated requests and checkpoint downloads. Three more attempts were dropped. The figures are the longest stall at 300 to 380 messages a second:

| Attempt | Result |
| --- | --- |
| None | 5.9, 5.5, 2.0, 1.5 and 2.1 s |
| A plan adds at most two shard owners | The same |
| Certificate requests back off | 6.1, 4.1, 2.0, 1.5 and 2.1 s |
| A replica gets no first work while the newest ping that it has answered is older than 0.5 s | 0.4, 0.5, 1.3, 0.5 and 2.0 s. But in the three best cases, at most 7 of 19 replicas were available after a minute. With 0.75 s, only the first two cases changed |

**Test.** `operators::bound_the_further_machines_of_a_stage`.
