# A voter exited at its start after its `--import` directory was deleted

**Found by** independent testing of 61933e7, twice: upgrades, and the connectors.

**Cause.** The node read its stage's file while it asked whether the first save had happened, and a failed read was fatal. With an empty disk the read always won.

**Fix.** It asks first. A file that cannot be read is retried, with a reason in `status`, until the ledger shows a save. Asking first alone would not have helped
an empty disk. A file with the wrong digest is still fatal.

**Test.** `corrupt_files::importing_voter_returns_with_an_empty_disk_after_its_import_directory_is_deleted`.
