# The last source of a dataset could leave once one shard was damaged

- **Found by:** independent testing of 33e58c5 (the operator's tools), by reading the code.
- **Symptom:** It exited with 0, and took the only copy of all the intact shards.
- **Cause:** A node with a corrupt or deleted file withdrew its report, and only a reported source waited. The same held for a restarted
  source until it had opened the dataset.
- **Fix:** The ledger remembers a withdrawn report. Such a member does not count as a source for others, but stays a replica and waits
  while the dataset has none. This is part of protocol 35.
- **Rejected:** Keeping the report of a damaged source. The holder of the only whole copy could then leave.
- **Cost:** A former source also waits if it has lost every file.
- **Remainders:** [A copy that was never whole](partial-dataset-holder-leaves.md), and [leavers that kept their votes](former-sources-keep-their-votes.md).
- **Test:** `holders::last_source_with_a_corrupt_shard_leaves_once_a_peer_has_a_whole_copy`.
