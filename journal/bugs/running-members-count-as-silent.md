# `--accept-loss` discarded the work of running members

**Found by** an independent tester of forks, on release 0.5.0.

**Symptom.** Every node ran, and ten of eighteen reported a newer ledger that the first voter could not verify. After 40 s the recovery continued
from the old one. The ten followed, and deleted 42 steps, a deposit and a pinned checkpoint.

**Cause.** A member that did not supply its ledger counted as silent, so that a false claim could not block a recovery.

**Fix.** Such claims of more than `f` operators, and at least two, refuse the recovery. Fewer cannot block it, but the seal excludes them from the
accepted loss, so they halt with their data.

**Cost.** An excluded member needs a further recovery, which names its ledger or which it does not answer.

**Tests.** `rival_histories::accepted_loss_does_not_cover_running_members_whose_ledger_the_first_voter_lacks` and `sole_running_holder_of_a_newer_ledger_halts`.

**Full disks.** A tester of the operator's tools found that running nodes with full disks counted as silent too, and that the recovery then advised
`--accept-loss`. A node now reports its ledger even while its votes are not synced, and the recovery names the members whose writes it awaits
(`recovery_does_not_advise_a_loss_because_of_full_disks`).
