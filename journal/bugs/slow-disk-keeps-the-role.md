# A coordinator with a slow disk kept its role

- **Found by:** an independent tester of training under faults.
- **Symptom:** With syncs of 400 to 700 ms on the coordinator, a run of short steps fell to between a fifth and two fifths of its rate, for good. The same disk on another voter cost 15%.
- **Cause:** Every block waits for its proposer's writes, whereas a quorum waits for no single other validator. The writes were too short for a timeout, and the choice of a successor looked only at
  stalls, heartbeats and uplinks.
- **Fix:** Voters report the mean duration of their writes of votes. A coordinator whose writes have taken 150 ms and four times as long as another voter's for 10 s transfers the role. No
  transfer for another reason goes to a disk that is that much slower, so the role does not return.
- **Open:** The tester saw once each that a coordinator also keeps its role with 25% of packet loss, and with 500 ms of added delay (`known_issue_distant_coordinator_passes_its_role`).
  No fix was tried. Voters report only their longest round trip, which is the same at both ends of a slow link.
- **Test:** `role_settles_on_the_only_voter_with_a_fast_disk`.
