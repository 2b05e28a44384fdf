# One unreadable file in `state/` stopped the node at its start

**Found by** independent testing of 61933e7, durability.

**Cause.** The scan of the directory failed as a whole on `EIO`.

**Fix.** A file that fails with `EIO` for 2 s, while every other file of its directory is readable, reads as zeros and is repaired like any corrupt file. All other
errors stay fatal, because the data may be intact.

**A first fix lost data.** It gave up after three reads without a delay, for any number of files. Independent testing of f8b012b showed that 3 ms of `EIO` on storage that all nodes
share then made them discard their logs and form the run again. Omitting the file instead would not have helped: a segment without its snapshot is deleted too.

**Test.** `file_with_a_bad_sector_is_corrupt_and_a_transient_error_loses_nothing` in the storage crate.
