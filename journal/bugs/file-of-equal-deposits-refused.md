# A file of equal deposits could not be submitted again

**Found by** independent testing of cb327ef, the clients' record.

**Symptom.** After an interruption, `submit` refused the file's first proposal, which had committed, because the interrupted one was equal.

**Cause.** The guard against a duplicate of a pending proposal preceded the check for an executed ID.

**Fix.** The guard skips an executed ID.

**Test.** `proposals::file_of_equal_deposits_is_submitted_again_after_an_interruption`.
