# A restored validator with a full disk forgot that it had lost its votes

- **Found by:** an independent tester of recoveries, in unreleased code.
- **Symptom:** Two of six validators were restored onto disks that then filled. After a restart they formed a quorum with two lagging ones, which lost a deposit and 12 steps.
- **Cause:** `ledger.log` advanced in its [reserve](full-disks-stop-the-ledger.md), while `lost-votes.log` could not be created. The next process saw no sign of a backup.
- **Fix:** The marker has a reserve too. It is allocated at the start, and so before the ledger's.
- **Cost:** Two files of 1 KiB.
- **Test:** `vote_logs::restored_validator_with_a_full_disk_remembers_its_lost_votes`.
