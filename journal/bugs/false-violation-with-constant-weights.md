# `check-history` reported false P2 violations at a learning rate of 0

**Found by** independent testing of 61933e7, the operator's tools.

**Cause.** It took every derivation with a saved digest for the saved one. With constant weights, an aborted attempt reaches that digest from another parent.

**Fix.** A derivation is exempt if a later attempt has derived the same version from the saved parent. Accepting any valid derivation would have hidden a wrong one on a single node.

**Test.** `history::tests::accepts_another_parent_of_a_saved_digest_only_in_an_earlier_attempt`.
