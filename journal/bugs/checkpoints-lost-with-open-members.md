# An upgraded run of 0.1.0 lost its checkpoints when vetted volunteers joined

**Found by:** Independent testing of 61933e7 (upgrades).

**Symptom:** A stage had only open members. Once three vetted replicas were available, no checkpoint had a holder, and a
rollback waited for ever. The open members could also exit with 0 and the only copies.

**Cause:** Their provisional status ended before the newcomers had downloaded anything, and only vetted members
exchanged checkpoints.

**Fix:** Any recorded holder uploads a checkpoint, and waits for its copies before it exits. Only vetted members receive
one, as before, and provisional holders no longer spare them the download. A crash of all open members before then still
loses the stage, because no other copy exists.

**Test:** `holders::former_provisional_members_pass_on_their_checkpoints`.
The expected failure `holders::known_issue_upgraded_run_survives_the_loss_of_its_open_members` shows the crash.
