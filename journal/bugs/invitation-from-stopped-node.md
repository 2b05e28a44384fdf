# An invitation from a stopped node named voters that had left

**Found by** independent testing of 967a107 (the founders' commands).

**Symptom.** After the first voters had left, `invite --data-dir DIR` ran while that node restarted. It succeeded without a warning, but its tokens named
the first voters, so the volunteer never joined.

**Cause.** The command discarded the error of its ledger request, and took the contacts from the genesis.

**Fix.** It warns, and takes them from the stored ledger. Only without a readable one does it name the first voters, and the warning says so.

**Cost.** None.

**Test.** `rejoining::invitation_from_a_stopped_node_names_the_voters_of_its_stored_ledger`.
