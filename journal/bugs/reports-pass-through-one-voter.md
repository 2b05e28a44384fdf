# A stage that was two voters away from the coordinator stopped the run

- **Found by:** the simulation, in one seed of 700.
- **Symptom:** Lasting cut links left the coordinator with one other voter, and stage 1 reached neither. The ledger committed, but no step was saved.
- **Cause:** A voter relayed a lead's report only directly to the coordinator. The other voters did not complain about the coordinator, because the one
  that reached it was their lead.
- **Fix:** A voter whose relayed reports get no direct answer also sends them, and relayed proposals, along the path of its own reports: to stage 0's lead, and from there to that lead's relay.
  The message lists the voters that it has passed, at most three, and the answer returns through them. So a stage needs one link to any live voter.
- **Rejected by reading:** Complaints of voters about their own link, or a transfer of the role. Either changes the coordinator without end if every voter is cut off from most others.
- **Cost:** One more copy of a relayed report until the first direct answer, and none while stage 0's lead has no contact either, as during a failover.
- **Test:** `stage_stays_available_if_its_voters_do_not_reach_the_coordinator`, which fails with one relay. A test in which the stage reached only one voter passed with one relay too, and was dropped.
  Seed 941 of the default simulation, which had drawn such links, passes again.
