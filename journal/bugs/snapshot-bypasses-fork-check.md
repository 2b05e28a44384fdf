# A snapshot bypassed the check for forks

- **Found by:** a reading of 61933e7.
- **Symptom:** A voter with a long lost history received a snapshot of a higher term at or below its commit index, which
  fails an assertion of openraft.
- **Cause:** Only appended entries were compared with the committed one.
- **Fix:** The same comparison covers a snapshot's last entry.
- **Test:** `refuse_snapshot_that_contradicts_a_committed_entry` in `consensus/tests/cluster/disk_faults.rs`.
