# A vote did not pass to a new machine while another voter was dead

**Found by:** Independent testing of 61933e7 (durability and admission).

**Symptom:** One of three voters had been dead for longer than `membership.eviction_timeout`. Another operator started a
new machine and stopped or revoked the old one. The vote stayed with the old machine, and the ledger lost its majority.

**Cause:** The coordinator tried only two replica sets: without every departing replica, which had two operators, and
without none.

**Fix:** It keeps just the departing replicas that the minimum size needs (`retain_required_replicas`). A revocation [waits](removals-take-majority.md) until the vote has passed.

**Test:** `departures::vote_passes_to_new_machine_while_another_voter_is_dead`.

A lower minimum for the two voters that a recovery can leave did not help, because both must remain to sign. Their votes
move only once a third operator has joined, and a revocation waits for that.
