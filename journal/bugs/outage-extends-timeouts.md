# After an outage of stage 0, its returned majority waited about as long again

- **Found by:** an independent tester of training under faults.
- **Symptom:** In 4 x 3, all of stage 0 was down for 157 s, and two of its three nodes returned. The first save took 69 s, against 4 s after an outage of 5 s.
- **Cause:** The other validators kept committing empty blocks, each of which named another dead voter. Every such height [doubled the timeouts](../adaptive-timeouts.md),
  up to an hour, because an expiry counted as evidence of a delay.
- **Fix:** Beyond 3.5 s, an expiry raises the extension only if its proposer has sent something since the last such rise, its proposal has arrived, or the votes were slow too.
  A slow proposer's messages arrive eventually, so the ledger still commits under any constant delay.
- **Rejected by reading:** No extension at all for a silent proposer, because a validator with cut links receives the blocks only from its peers.
- **Test:** `wait_for_a_returned_majority_of_stage_0_does_not_grow_with_its_outage`.
