# The advised retry applied a proposal twice

**Found by** independent testing of 61933e7, four times: the operator's tools, the clients, their record, and the leads.

**Symptom.** After an unknown outcome, the repeated command confirmed the first attempt and then submitted a second proposal. That
deleted another timeline's pin, doubled a billing key's allowance, or revoked a key that had been added in between.

**Cause.** `submit_action` applied every action that was not `is_cumulative` again, in case a later proposal had reverted it. Few actions
are idempotent once others intervene: even `resume` cancels a later rollback. Extending the list would have left that.

**Fix.** `propose` never signs a second proposal. It says `Nothing new was applied`, for every kind of action. So after `pause`
(unknown, then committed) and `resume`, the next `pause` only confirms the first, says so, and has to be repeated. `local` still
applies a setting again, because it has just read that the ledger lacks it.

**Tests.** `proposals::retry_applies_nothing_after_a_later_proposal_and_says_so`, and the seeded test in the same file.
