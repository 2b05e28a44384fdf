# An existing `--data-dir` stayed writable for everybody

**Found by** independent testing of 61933e7, from reading the code.

**Cause.** Only a new directory got mode 0700. In one with mode 0777, any user could replace the node's files.

**Fix.** Locking a directory removes the write access of group and others.

**Test.** `data_directory::tests::only_the_owner_can_write_to_a_directory_that_existed`.
