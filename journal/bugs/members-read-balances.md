# Every member can read balances (open)

**Found by** the project itself ([account-names.md](../account-names.md)).

**Symptom.** Any member's disk has every balance, quota and API key hash, under opaque IDs. A replaced founder's key can still test names.

**Why it stays.** Every node applies every charge, and an endorsement covers the whole ledger. Hiding amounts needs a second ledger for stage 0 alone, which
witnesses could no longer restore in a recovery. A former founder keeps whatever it could once decrypt. No attempt was made.

**Test.** `known_issues::known_issue_open_member_cannot_read_balances`. The replaced key has no test.
