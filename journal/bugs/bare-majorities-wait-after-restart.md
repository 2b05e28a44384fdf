# Bare majorities wait after a restart of every node

**Found by** the project itself.

**Symptom.** If only two of three replicas of every stage return, the run waits for one more node or a recovery.

**Why it stays.** Two of each stage confirm an entry. If one of those two is absent and the other has an old disk, the returning pair looks exactly like one that
has missed nothing, so resuming could lose a confirmed entry. The alternative is to confirm with more than a majority, and then a run with one absent replica in each stage could
report nothing. One of the two must wait, and a restart of everything is the rarer case.

The counterexample needs an old disk in every stage at once, which the [bound](../../docs/design/consensus.md#the-bound) allows. It applies to odd replica counts only: three of
four restarted replicas resume.

**Tried to refute it.** A marker of a clean shutdown, or a count of starts, is in the backup too. Confirming with two only after the ledger has recorded the third as absent moves
the problem to that entry. Asking the lagging replica what it last knew of its peer fails if the backup is from the moment when both stopped.

**Test.** In `simulator/tests/scripted/restarts.rs`, `known_issue_bare_majorities_resume_after_a_restart_of_every_node` and its
counterexample `bare_majorities_with_old_disks_do_not_resume_without_a_confirmed_entry`.

**Independent check.** Another model compared the argument with `control/witnesses.rs`, ran both tests, and found it sound. Resuming needs a weaker bound, such
as one stage without an old disk, and the resumed run would still [confirm nothing](ended-generation-confirms-after-disk-loss.md). The expected failure fails
for the stated reason. Its consensus is scripted, so it asserts only that this wait reason ends, and not that a step is saved.

**Fixed** by [the switch to Tendermint](../ratifications.md), which replaced the tests above.
A majority of each stage is a quorum, and the bound on old disks is now `f` validators.
The test is `restarts::bare_majorities_resume_after_a_restart_of_every_node`.
