# With a full disk, the monthly traffic cap never bound

**Found by** an independent tester of a collective's life cycle.

**Symptom.** A node with a cap of 8 MB moved 146 MB in a minute. It restarted at the cap, and rejoined each time.

**Cause.** The next process reads the count from `traffic.json`, whose atomic replacement needs a free block.

**Fix.** A capped node writes the file at its start, and overwrites it in place if it cannot replace it.

**Not covered.** A copy-on-write file system needs free space for an overwrite too. `pause` still fails on a full disk, with an error.

**Cost.** One synced write at a start, if the count has no file yet.

**Test.** `count_of_a_capped_node_is_stored_although_no_file_can_be_created` in `node/src/controls/traffic.rs`.
