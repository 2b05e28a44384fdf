# An obsolete membership let two of three voters exit

**Found by** independent testing of 62b3678 (core).

**Symptom.** Two former voters returned, one with an old disk. Their successors were stopped or revoked and exited before consensus had replaced them, and no leader was elected again.

**Cause.** The survey took the first membership that a majority of its own voters reported. The two returned logs were a majority of the first one, which named neither successor.

**Fix.** A report of another membership than the asker's counts only if its log is newer than the asker's. Of several settled memberships, the newest is taken.

**Rejected.** Accepting only the membership of the newest reported log. One voter could then block its own removal by claiming a newer log.

**Test.** `voter_changes::ignore_obsolete_membership_of_former_voter_and_old_disk` in the consensus tests.
