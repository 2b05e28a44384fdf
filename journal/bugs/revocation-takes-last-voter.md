# A revocation took the last running voter

- **Found by:** an independent tester of the core, on real processes.
- **Symptom:** Two of three voters were down, and the third operator revoked its voting machine in favor of its second one. That committed.
  Nothing committed afterwards, although 9 of 11 validators and the second machine ran.
- **Cause:** The [departure rule](../departure-rule.md) counted validators and holders, but no voter. The vote passes to an operator's other machine
  only by a later entry, which needs a coordinator.
- **Fix:** A removal or a revocation of a voter waits until another voter is present, also if its target is silent.
- **Cost:** The only running voter cannot be revoked, even if it is stolen. The founders then recover with other voters.
- **Rejected:** Passing the vote in the same entry. It changes the replay of stored removals, and the other machine may be down too.
- **Test:** `operators::revocation_of_the_last_running_voter_waits_for_another` in the scripted simulator.
