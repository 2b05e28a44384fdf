# Two recoveries on the sides of a partition confirmed deposits without a warning

**Found by** independent testing of cb327ef (recovery).

**Symptom.** Each side had a majority of one stage and a minority of another. Both recovered without a warning, and the second lacked a
deposit that the first had confirmed.

**Cause.** The survey asked only whether the silent members were a confirmation quorum of the old sets. A recovery shrinks the sets, so fewer
members can have recovered and confirmed.

**Fix.** A recovery warns whenever some stage lacks a majority of answers, as the manual says. Two recoveries without a warning therefore share a
member of every stage but the first.

**Test.** `recovery::recovery_without_a_majority_of_one_stage_warns` in the scripted simulator.
