# A member whose copy was never whole left with the only copy of its shards

- **Found by:** a recorded limit of 4d0488d, reproduced on real processes.
- **Symptom:** The only member with `--dataset` lacked one shard. It exited with 0, and training stopped.
- **Cause:** The ledger knew only whole copies, and those that had been whole.
- **Fix:** From protocol 36 a member reports each dataset of which it stores any shard, or whose store it is scanning without an error. A leaver also uses that list
  itself, which covers an evicted member and a report that has not committed.
- **Cost:** While no member has a whole copy, every member with a shard exits with 1, and its revocation waits.
- **Test:** `large_datasets::only_holder_of_a_copy_that_was_never_whole_does_not_leave`.
