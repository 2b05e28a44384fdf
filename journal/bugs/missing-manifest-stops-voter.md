# A voter exited at every start without the manifest in its `--dataset`

**Found by** independent testing of 61933e7, the connectors.

**Cause.** Every error of that one file was fatal, although the node's own directory and its peers had it.

**Fix.** Only an intact manifest of another dataset is fatal, and only while the node has no copy of the right one.

**Test.** `corrupt_files::voter_returns_although_the_files_of_its_stored_options_are_unusable`.
