# A stage that is two voters away from the coordinator stops the run

- **Found by:** the simulation, in one seed of 700.
- **Symptom:** Lasting cut links left the coordinator with one other voter, and stage 1 reached neither. The ledger committed, but no step was saved.
- **Cause:** A voter relays a lead's report only directly to the coordinator. The other voters did not complain about the coordinator, because the one
  that reached it was their lead.
- **Open.** No fix was tried. Voters could complain about their own broken link to the coordinator, but that must not change it without end if every
  voter is cut off from most others.
- **Test:** `known_issue_stage_stays_available_if_its_voters_do_not_reach_the_coordinator`.
  Seed 941 of the default simulation draws the same links, and is an expected failure too.
