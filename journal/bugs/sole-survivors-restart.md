# A restart of the sole survivors stops a recovered run (open)

**Found by:** Independent testing of the recovery fixes.

**Symptom:** A run of two stages was recovered with one survivor in each. Both survivors restarted, and the four lost
nodes returned with intact disks. Nothing was saved until a second recovery, although `status` said that the run resumes
when the missing voters return. Release 0.3.0 resumes. If only the voter restarts, the run resumes too.

**Cause:** Since 46675f2 a restarted sole voter needs witnesses to rule out an old disk. The survey tolerates one old
disk in each stage, so a single restarted witness proves nothing. `get_witnesses` omits the replicas that the recovery has
deactivated, and only a coordinator can activate them again.

**Fix:** None was tried. Counting the returned replicas would be unsafe: entries after the recovery are confirmed
without them, so they cannot show that the survivors' disks are current. The wait loses nothing, and another recovery ends
it. The advice in `status` is still wrong for this case.

**Test:** `known_issues::known_issue_sole_survivors_resume_after_a_restart_of_every_node`, an expected failure.
