# A save's event counted its holders by a later quorum

**Found by** `vetted_joiners_take_over_the_open_stage_of_a_version_1_run`, once under load: `check-history` reported a save with one vetted holder.

**Probable cause,** read from the code. Events were built after the whole entry. If the entry of a save also ended the provisional members' votes, the
event listed them as open, although they had counted when the validators checked that save.

**Fix.** Each command is observed right after it is applied. No test forces that entry.
