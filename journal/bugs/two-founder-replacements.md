# Two replacements of founders in a row froze all accounts

**Found by** independent testing of 61933e7, the operator's tools.

**Symptom.** No majority could deposit, revoke a key or reseal the names, because only one present founder could read them.

**Fix.** With `SafetyRules`, a replacement is refused until the names are resealed. A new founder, who cannot read the old names, can sign the
resealing; `sign` lists the names for which only the author vouches. A founder who can read them still refuses a renaming.

The first fix lacked that second part. Independent testing of f8b012b showed that a key that was lost before the resealing could then never be replaced.

**Test.** `proposals::second_replacement_of_a_founder_waits_until_the_names_are_resealed` and
`proposals::new_founder_signs_the_resealing_if_a_second_key_is_lost`.
