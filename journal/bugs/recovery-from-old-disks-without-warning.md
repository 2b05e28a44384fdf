# A recovery from old disks lost a confirmed entry without a warning

**Found by** a review of the argument in [recovery-from-minorities.md](recovery-from-minorities.md).

**Symptom.** Restarted bare majorities [waited](bare-majorities-wait-after-restart.md), because one disk a stage could be old, and `status`
advised a recovery. The recovery gave up the confirmed entry that the wait had protected, and printed no warning.

**Cause.** The survey counted only silent members as possible holders of a later entry.

**Fix.** A member says whether its process has registered. One that has not counts as a possible holder in each stage. Such a
recovery takes 12 s instead of 5 s.

**Test.** `restarts::bare_majorities_with_old_disks_do_not_resume_without_a_confirmed_entry` in the scripted simulator.
