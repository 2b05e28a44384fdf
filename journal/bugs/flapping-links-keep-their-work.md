# A replica with flapping links keeps its work (open)

- **Found by:** an independent tester of the core.
- **Symptom:** The links between one replica and the other stages were down for 3.5 of every 4 s. The run saved 0.16 instead of 6 steps a second, and `status` named no cause. With
  the links down all the time, the replica was quarantined, and the run saved 2.2. A packet loss of 50% on those links had the same effect as the outages, in one run.
- **Cause,** by reading: `BrokenLinks` needs 5 s without an interruption, and a straggler is judged only by its jobs and by its heartbeats, which stay within its stage.
- **Why it is open:** Adding up interrupted outages changes when honest replicas on lossy links lose their work, which has not been measured.
- **Tests:** `known_issue_replica_with_flapping_links_does_not_set_the_pace`, and its control `replica_that_is_cut_off_from_the_other_stages_does_not_set_the_pace`.
