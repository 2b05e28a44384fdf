# Wiped former members confirmed deposits on a fork

**Found by** an independent tester of recoveries and forks.

**Symptom.** In 2 x 3, a crashed first voter and four former members without data started before the run. They committed a deposit at the voter's
old height, which the run never received.

**Cause.** The voter gave them its old ledger, in whose committee they were a quorum. A validator's catch-up asks only that committee, and an empty
disk answered like an intact one. Past committees accumulate empty disks for ever, so the bound of `f` did not hold in ordinary use.

**Fix.** A node [records that it has lost its votes](../lost-votes.md), and a catch-up or a recovery counts at most `f` such validators.

**Cost.** If a quorum needs more than `f` wiped validators, the run waits for one with its data, or for the founders. `status` says so.

**Test.** The scripted `old_disks::wiped_former_members_commit_nothing_in_any_number`.
