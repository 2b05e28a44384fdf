# A stored `--tensorboard` directory that had become unwritable stopped the node

**Found by** independent testing of 61933e7, the connectors.

**Cause.** The first event file was created outside the writer's retry loop.

**Fix.** The loop creates every file. A directory that is given on the command line is still checked.

**Test.** `corrupt_files::voter_returns_although_the_files_of_its_stored_options_are_unusable`.
