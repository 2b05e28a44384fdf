# Bare majorities wait after a restart of every node (open)

**Found by** the project itself ([the restart rule](../../docs/consensus.md#the-restart-rule)).

**Symptom.** If only two of three replicas of every stage return, the run waits for one more node or a recovery.

**Why it stays.** Two of each stage confirm an entry. If one of those two is absent and the other has an old disk, the returning pair looks exactly like one that
has missed nothing, so resuming could lose a confirmed entry. The alternative is to confirm with more than a majority, and then a run with one absent replica in each stage could
report nothing. One of the two must wait, and a restart of everything is the rarer case.

**Test.** In `simulator/tests/scripted/restarts.rs`, `known_issue_bare_majorities_resume_after_a_restart_of_every_node` and its
counterexample `bare_majorities_with_old_disks_do_not_resume_without_a_confirmed_entry`.
