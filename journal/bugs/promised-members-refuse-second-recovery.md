# After an interrupted recovery, no second one could finish

**Found by** the simulator (seed 829 at the time).

**Symptom.** A recovery's voter crashed after the members had promised. The lost voters returned and admitted a member to stage 0. The founders
named it in a second recovery, which waited indefinitely for the other stages.

**Cause.** A member that has promised sends no heartbeats, and so receives no entries. It refused a proposal whose voter its ledger lacked.

**Fix.** Such a member fetches the newer ledger of its own generation while it refuses a survey and serves no other.

**Test.** `recovery::members_that_have_promised_answer_a_recovery_that_names_a_later_joiner` in the scripted simulator.
