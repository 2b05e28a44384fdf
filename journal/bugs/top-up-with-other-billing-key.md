# A retry with another billing key was told to use another ID

**Found by** independent testing of cb327ef, the clients' record.

**Symptom.** A credited top-up that was repeated with a second billing key "has not been applied and needs another --id". Following that advice credited it twice.

**Cause.** The recorded digest of the action covered the billing key. The advice after an unknown outcome also named `propose --id`, which is another action.

**Fix.** With `LongRunRules` the digest omits the key, and so does the comparison with a pending proposal. The advice names the command that was run. A record from
protocol version 34, which no release has, still matches only its own key.

**Test.** `proposals::retry_of_a_top_up_with_another_billing_key_is_the_same_payment`.
