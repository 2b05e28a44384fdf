# Both halves of a 0.4.0 run passed the upgrade

**Found by** an independent tester of validators.

**Symptom.** In a stopped run of two stages of four, each half passed `propose upgrade` without `--accept-loss`, and confirmed deposits.
Release 0.5.0 refused both.

**Cause.** [Half of every stage](upgrade-needs-both-last-replicas.md) intersects every commit of release 0.4.0, but not the other half.

**Fix.** One stage needs more than half. Any two sets of members that may upgrade then share a member of that stage.

**Cost.** Exactly half of every stage needs one more member, or `--accept-loss`.

**Test.** `committee::tests::disjoint_members_cannot_both_upgrade_from_raft` tries every division of the members.
