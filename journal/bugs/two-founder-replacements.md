# Two replacements of founders in a row froze all accounts

**Found by** independent testing of 61933e7, the operator's tools.

**Symptom.** No majority could deposit, revoke a key or reseal the names, because only one present founder could read them.

**Fix.** With `SafetyRules`, a replacement is refused until the names are resealed. A run that is already in that state needs the remaining
founder's key and another in one `propose reseal-names`. Letting a signer skip the old name would have let one founder rename accounts.

**Test.** `proposals::second_replacement_of_a_founder_waits_until_the_names_are_resealed`.
