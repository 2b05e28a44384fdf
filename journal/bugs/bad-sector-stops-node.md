# One unreadable file in `state/` stopped the node at its start

**Found by** independent testing of 61933e7, durability.

**Cause.** The scan of the directory failed as a whole on `EIO`.

**Fix.** A file that fails three reads with `EIO` reads as zeros, so it is repaired like any corrupt file. Other errors, such as a missing permission, stay fatal,
because the data is intact. One read was not enough: a transient error would have discarded a log.

**Test.** `file_with_a_bad_sector_is_corrupt_and_a_transient_error_loses_nothing` in the storage crate.
