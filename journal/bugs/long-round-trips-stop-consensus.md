# Round trips above about 900 ms between voters stop the run (open)

**Found by** the project's fault tests ([fault-tests.md](../fault-tests.md)).

**Cause.** A heartbeat or a pre-vote times out after 1 s, and the leader's lease, which openraft fixes at the start of a session, lasts 1.25 s from the sending of a heartbeat.

**Not fixed.** The timeouts, the lease and the election timer would all have to follow the measured round trip, and the lease changes only with a new session. Longer fixed
values would slow every failover. No attempt was made. Nothing is lost, and the run continues when the delay falls.

**Test.** `replication::known_issue_commands_commit_at_round_trips_of_1300_milliseconds`.
