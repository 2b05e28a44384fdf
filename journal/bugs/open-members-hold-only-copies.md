# Open members had the only copies of a saved step in an upgraded run (partly open)

- **Found by:** the design of vetted quorums ([vetted-quorums.md](../vetted-quorums.md)), as a known limit.
- **Symptom:** In an upgraded run of 0.1.0, open members could save a step alone until the stage had `placement.minimum_stage_size`
  vetted replicas, and lose it with their disks.
- **Cause:** They provisionally count toward quorums.
- **Fix:** The coordinator saves a step only with a vetted holder, once the stage has one available vetted replica.
- **Cost:** Until the stage has more, saves go at that replica's pace.
- **Open:** A stage without any vetted member. Its weights are only on open disks before the upgrade already, so refusing saves would stop
  the run and protect nothing. Every other member has another stage, and may not receive a second. `status` asks for volunteers.
- **Tests:** `holders::first_vetted_replica_of_an_upgraded_stage_holds_every_save`, and the expected failure
  `holders::known_issue_upgraded_run_survives_the_loss_of_its_open_members`.
