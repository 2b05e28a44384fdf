# A node with a local dataset could not start without its `s3.toml` or CA certificates

**Found by** independent testing of 61933e7, the connectors.

**Cause.** Stored settings got the checks of a newly given option, and any failure was fatal.

**Fix.** Only an option on the command line is checked at the start. Otherwise both failures are errors of a read, which `status` shows if no other source has the file.

**Test.** `corrupt_files::voter_returns_although_the_files_of_its_stored_options_are_unusable`. The missing certificates have no test.
