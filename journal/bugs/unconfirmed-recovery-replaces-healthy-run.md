# An unconfirmed recovery replaced a healthy run

**Found by** independent testing of c625012 (recovery). It repeated in 3 of 3 runs, and also occurs in 17a57dc.

**Symptom.** The founders recovered on a partition's minority, despite the warning. The first voter crashed after the promises, and the promised
replicas were wiped or stayed down. The old generation confirmed further steps and a deposit. When that voter restarted, every member adopted its
generation, whose saved version nobody held. The deposit was lost, and `rollback` and `recover` were refused.

**Cause.** Nodes accepted any higher generation, confirmed or not. That is safe only if the promises have stopped the old one, and a minority's do not.

**Fix.** An unconfirmed recovery replaces no entry that may be confirmed (`participant/deferred_recovery.rs`). No user was told of such a recovery,
so ignoring it loses nothing. Four rules support that:

| Rule | Otherwise |
| --- | --- |
| A promised member follows the old ledger after a warning or a restart, and asks whether it is confirmed | Promised replicas that had kept running would confirm the recovery within seconds of the voter's return |
| Control messages and announcements of a later generation are ignored | The voter may still be one in the old ledger, and its term outranks every coordinator |
| Only a confirmed recovery is proved to a peer that its ledger lacks | The old generation's newcomers would promise and exit |
| A survey counts the sender of an ignored ledger as silent | The old generation's own recovery would wait for that ledger |

A node without a coordinator still follows if the founders recover from the ignored generation. Without that, a run would be lost if only that
generation had a member of stage 0, and only the old one a holder of another stage.

| Rejected option | Reason |
| --- | --- |
| Ignore every unconfirmed recovery that lacks an entry | Lost voters return with entries that nobody has confirmed. The promised members would fetch them and block their own recovery |
| Treat every later generation that lacks entries as a fork | The lost nodes' return would stop a run that the founders have recovered and used |
| Return the voter to the old generation | Its promise, the feed and consensus all rely on an index that never decreases |

**Cost.** After a recovery from minorities, returning nodes with later entries join only once it is confirmed. The voter of an abandoned recovery
stays outside the run until the founders recover or remove it, and its peers fetch its ledger every few seconds. A node whose ledger precedes the
recovery can follow that voter.

**Limit.** A recovery that does get confirmed still [gives up what only the silent nodes have confirmed](recovery-from-minorities.md). That includes
one whose voter restarts before its promised members have reached the old generation. It does so only while [its holders run](recovery-without-holders-replaces-run.md).
A promised replica [stores what it has seen confirmed](promised-replica-forgets-confirmation.md).

**Later finds.** Independent testing of 1ece698 found two more bugs:

| Bug | Fix |
| --- | --- |
| A recovery from the ignored generation was refused although holders of its checkpoint ran | A node with such a checkpoint follows it too |
| The recovery that `status` advises stopped the run at a fork, if the promised replicas had the unconfirmed ledger | A fork survey no longer takes the holders of an unconfirmed recovery for a quorum. A node whose ledger precedes the confirmation holds nothing that was reported. If that recovery is confirmed during a survey, the other side can notice the fork up to 30 s later |

**Test.** `simulator/tests/scripted/deferred_recovery.rs`, with promised replicas that keep running, restart, stay down or lose their disks.
