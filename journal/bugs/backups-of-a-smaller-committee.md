# Three restored first voters forked a run that tolerates three old disks (partly open)

**Found by** an independent tester of recoveries.

**Symptom.** The first voters of 2 x 4 were restored from backups of their setup, and started 2 s before the other five. They committed a deposit at once, on a fork.

**Cause.** The bound applies to the committee in the backup. That had three validators, so all of it had answered, and nothing waited.

**Fix.** The contacts file records the committee's fault tolerance, and the durable index since which it holds. A first voter has a copy beside its key. A node whose
ledger precedes that index, and whose committee tolerates less, counts as one that has [lost its votes](../lost-votes.md).

| Option, all reasoned | Verdict |
| --- | --- |
| The file has the latest index | Rejected. It needs a write with each entry, or a period that is as arbitrary as the 30 s |
| A forming run waits 30 s after a restart | Rejected. It slows every restart of a first voter, and helps only if the others start in that time |
| The node never votes below the index | Rejected. One file would stop a forming run, where it now takes three |

**Cost.** One more small write whenever `f` changes.

**Still open.** Images of whole machines restore that file too, and other validators have none beside their keys
(`known_issue_first_voters_with_images_from_the_formation_commit_nothing_alone`). Such nodes see exactly what they saw at the time of the backup.

**Test.** `rejoining::first_voters_with_directories_from_the_formation_commit_nothing_alone`, on real processes.
