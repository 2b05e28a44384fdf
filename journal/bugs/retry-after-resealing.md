# The retry of a deposit counted twice after the names were resealed

**Found by** independent testing of 61933e7, the operator's tools.

**Cause.** The pending record held a name that the replaced founder had sealed. It shares no tag with the resealed name, so the command drew a new ID.

**Fix.** A record also matches if the ledger has executed its ID with this effect on this account. A record that was not executed can no longer
commit. Comparing decrypted names would have failed for the new founder.

**Test.** `proposals::retry_of_a_deposit_applies_nothing_after_the_names_were_resealed`.
