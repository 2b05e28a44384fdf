# A voter with a full disk made a recovery stop a working run

- **Found by:** an independent tester of recoveries.
- **Symptom:** `propose recover` named a voter whose disk was full. The others ended the generation, the recovery never finished, and nothing committed.
- **Cause:** That voter answered the first round, but could not write `promise.log` in the second.
- **Fix:** The log has a [reserve](full-disks-stop-the-ledger.md), which is allocated at the start because the first write may find the disk full.
- **Rejected, by reasoning:** Counting such a member as silent. With half of the disks full, the founders would have to accept a loss although every node runs.
- **Cost:** 128 KiB for each node, and more after a recovery with large documents.
- **What stays:** Where the reserve cannot be written, as on a file system that copies on write, the recovery still waits for space on that disk.
- **Test:** `verified_restarts::recovery_commits_although_a_named_voter_has_a_full_disk`.
