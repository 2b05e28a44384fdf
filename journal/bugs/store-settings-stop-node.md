# A node with a local dataset could not start without its `s3.toml` or CA certificates

**Found by** independent testing of 61933e7, the connectors.

**Cause.** Stored settings got the checks of a newly given option, and any failure was fatal.

**Fix.** Only an option that differs from the stored one is checked at the start, also for `--dataset`, `--import` and `--tensorboard`. The first fix checked every given
option, and independent testing of f8b012b showed that a service, which repeats them, still failed. Otherwise both failures are errors of a read, which `status` shows if no other source has the file.

**Test.** `corrupt_files::voter_returns_although_the_files_of_its_stored_options_are_unusable`. The missing certificates have no test.
