# Round trips above about 900 ms between voters stopped the run

**Found by** the project's fault tests ([fault-tests.md](../fault-tests.md)). With `local --stages 2 --link 100mbit,1300ms`, no node joined in 200 s.

**Cause.** A heartbeat or a pre-vote timed out after 1 s, and the leader's lease lasted 1.25 s from the sending of a heartbeat. A new campaign
discarded the answers to the previous one, and a learner counted as responding only within 1.5 s of a request's sending.

**Fix.** Every answer counts for 3 s. An unanswered heartbeat is repeated after 1 s instead of abandoned. Campaigns are two measured round trips
apart, and a response's age counts from its arrival. openraft's lease is 3.75 s.

**Wrong guess.** That a longer lease would slow every failover. A follower's election timer already ended the lease early, and no read uses it.

**A second bug** then showed: a lead whose links all exceed 750 ms passes its role on, so six nodes became lead 43 times in 100 s. A replica to which
the role returns within five minutes now keeps it.

**Cost.** A leader that is cut off accepts commands, which cannot commit, for 3 s instead of 1.1 s. The limit is now just below 3 s. A failover takes
6 to 8 s at round trips of 1.3 s, and 10 to 18 s at 2.5 s.

**Tests.** `replication::commands_commit_at_round_trips_of_1300_milliseconds`, `elect_keep_and_replace_leaders_and_voters_at_long_round_trips`, and
`control_timing::leads_stop_changing_when_every_round_trip_is_long`.
