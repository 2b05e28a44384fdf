# Full disks stopped the ledger

- **Found by:** the project itself, at the switch to Tendermint.
- **Symptom:** With the three disks of one of two stages full, nothing committed: no lease, and no proposal that could have freed space.
- **Cause:** A vote must be synced, and both the vote log and the ledger's log needed free space.
- **Fix:** Each has two preallocated files. If a replacement of the log finds no space, or exceeds `--max-disk`, it overwrites the older file, and appends follow
  it there. Both writers already replace their log after a failed append. The next replacement that finds space releases the files.
- **Rejected, by reasoning:** Deleting a spare file when the disk fills, because the stage's writes or another program take that space first. A reserve for the
  votes alone, which lasts for only 256 entries. Votes without a sync, which would count as lost ones after a crash.
- **Cost:** Each file has 256 KiB, and 1 to 1.5 times the size of its log's last replacement.
- **What stays:** A file system that copies on write, such as Btrfs or ZFS, may refuse the overwrite too. So does a reserve that the ledger has outgrown.
- **Tests:** `evictions::ledger_commits_while_half_of_the_validators_have_full_disks`, the store's
  `reserved_log_is_writable_on_a_full_disk_and_keeps_its_synced_records` with random power losses, and `simulate --log-reserves`.
