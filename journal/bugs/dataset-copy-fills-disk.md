# A background copy of a dataset filled the disk

- **Found by:** independent testing of 967a107 (datasets).
- **Symptom:** Two of three voters copied a scheduled dataset until their disks were full, and training and rotation stopped.
- **Cause:** The free space was measured only at the node's start. Datasets of up to 256 MiB were copied without any check.
- **Fix:** The node measures it when it plans a copy and before each shard. A copy of any size leaves the stage's working space, or is given up
  until it fits again.
- **Cost:** A node on a nearly full disk reads even a small dataset from its peers, and is no source.
- **Test:** `dataset::tests::node_without_disk_space_copies_nothing_and_is_a_source_once_it_is_given_every_shard`.
