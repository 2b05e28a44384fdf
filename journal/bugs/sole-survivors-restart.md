# A restart of the sole survivors stops a recovered run

**Found by:** Independent testing of the recovery fixes.

**Symptom:** A run of two stages was recovered with one survivor in each. Both survivors restarted, and the four lost
nodes returned with intact disks. Nothing was saved until a second recovery, although `status` said that the run resumes
when the missing voters return. Release 0.3.0 resumes. If only the voter restarts, the run resumes too.

**Cause:** Since 46675f2 a restarted sole voter needs witnesses to rule out an old disk. The survey tolerates one old
disk in each stage, so a single restarted witness proves nothing. `get_witnesses` omits the replicas that the recovery has
deactivated, and only a coordinator can activate them again.

**Why it stays:** The two survivors confirm entries alone, or no recovery from them could serve. If they confirm one
and each then gets an old disk, which is one a stage, all six disks equal those of the harmless restart. Later
joiners do not help, because the old ledgers do not name them. Any rule that resumes in one case loses a confirmed entry
in the other. The wait loses nothing, and another recovery ends it, which `status` now advises.

**Failed attempt:** Accepting a stage's only witness although it has restarted. The expected failure passed, and the run
with two old disks resumed without its confirmed entry. Requiring the returned replicas as well would change nothing, because
they run in both cases.

Refusing to confirm until a second replica has joined would not help either: the harmless restart and the loss of all
later entries, joins included, still leave the same disks.

**Test:** In `simulator/tests/scripted/restarts.rs`, the expected failure
`known_issue_sole_survivors_resume_after_a_restart_of_every_node`, its counterexample
`sole_survivors_with_old_disks_do_not_resume_without_a_confirmed_entry`, and
`restarted_sole_survivors_advise_the_recovery_that_resumes_them`.

**Fixed** by [the switch to Tendermint](../ratifications.md), which replaced the tests above.
The survivors are the committee, and resume from their vote logs.
The test is `restarts::sole_survivors_resume_after_a_restart_of_every_node`.
