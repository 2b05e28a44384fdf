# A removal took the last copy of the saved step

**Found by** an independent tester of forks and recoveries.

**Symptom.** A new replica held the saved step, but no checkpoint, when its three peers lost their disks. `revoke-machine` and
`propose remove` committed within seconds, and the model was lost.

**Cause.** The check counted the reported holders of all stages. It also forgot a target that had restarted or was silent for a
second.

**Fix.** The [departure rule](../departure-rule.md) counts the target's stage only, and only holders that answer after the
submission. A vetted target counts as a holder unless its report says otherwise. A target with a full disk no longer counts as
silent.

**Cost.** One round trip and one sync for each removal.

**Test.** The scripted `departure_rule::removal_and_revocation_wait_for_the_last_copy_of_the_saved_step` and
`removal_waits_for_a_last_holder_that_restarts_and_reads_its_disk`.
