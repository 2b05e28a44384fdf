# The event loop deleted the files for joiners

- **Found by:** the project, by reading.
- **Symptom:** None was seen. A slow disk could block the loop when its stage started, or when it dropped a spooled snapshot.
- **Cause:** `LimitedSpool::open` deleted the previous process's directory, and each file was deleted by the thread that dropped
  it.
- **Fix:** The spool deletes on a thread of its own. The directories of consensus generations no longer exist. The start of stage
  0 still lists its dataset directory on the loop.
- **Test:** `dropping_a_file_does_not_wait_for_the_disk`.
