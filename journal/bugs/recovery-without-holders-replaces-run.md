# A confirmed recovery without holders replaced a healthy run

**Found by** independent testing of c625012 (recovery), as a variant of [the unconfirmed case](unconfirmed-recovery-replaces-healthy-run.md).

**Symptom.** A recovery on a partition's minority printed `Committed`. Its nodes were then shut down, its replicas wiped, and the majority continued.
When its voter restarted, every member adopted a saved version that nobody held, and no command could continue the run.

**Cause.** Only the survey checked for holders, at the time of the recovery.

**Fix.** A node that would give up an entry asks the live replicas of the other generation for their ledger index. It
follows once one of each stage has answered from that generation, or that generation saves again. A voter proves its recovery to a non-member only
while it has a coordinator and a live replica in every stage.

**Failed attempt.** At first every such node waited for answers. If the waiting nodes were themselves the holders, through the files that the survey had
archived, neither generation continued. A node with that file now follows at once.

**Cost.** A returning node with such entries follows one round trip later, and dials up to two replicas of each stage. While a recovered generation lacks
a stage, the earlier one keeps confirming, with a warning in `status`. If a holder returns, it still
[replaces those entries](recovery-from-minorities.md), unless the founders have removed its voters.

**Later find.** An index shows a replica's generation, not its data, so a holder now [attests the version](wiped-replicas-count-as-holders.md).

**Test.** The scripted `deferred_recovery::confirmed_recovery_replaces_a_healthy_run_only_once_its_holders_run`.
