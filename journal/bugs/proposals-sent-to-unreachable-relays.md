# A gateway that reached one voter lost most lease updates

- **Found by:** independent testing of cb327ef (the record of requests).
- **Symptom:** A gateway that was cut from three of four other voters lost its lease and two charges.
- **Cause:** Without a link to the coordinator, a proposal went through a random live voter, whether or not that was
  reachable. Each miss cost a second. In some runs the ledger listed the reachable voter as unavailable, and no update
  committed during the whole cut. The charges were lost by the [expiry](charge-lost-with-gateway.md).
- **Fix:** The relay is chosen first by the state of its link, and only then by its availability.
- **Attempts:** Preferring the reachable among the live voters left the stall in two of six runs on real processes. The final
  rule had none in four runs, three of which had an unavailable relay.
- **Test:** `reachability::relay_each_lease_update_through_the_only_reachable_voter`.
