# Every member can read balances (open)

**Found by** the project itself ([account-names.md](../account-names.md)).

**Symptom.** Any member's disk has every balance, quota and API key hash, under opaque IDs.

**Why it stays.** Every node applies every entry, and the rules for reservations, charges and reversals compare amounts with balances and quotas. These options were
examined against the code, and none was built:

| Option | Obstacle |
| --- | --- |
| Add a secret offset to each balance | A node without the offset cannot decide whether a reservation fits, so the copies diverge. Deposits and charges stay in the entries, whose sum is the balance. |
| Omit the accounts from the copies outside stage 0 | The history digest covers each entry's bytes, and a recovery restores confirmed deposits and charges from those copies. |
| Send them there encrypted under a key of stage 0 | A second ledger with its own confirmation, key rotation at each change of the voters, and a recovery that needs the founders' keys on a node. |
| Omit them for open members only | Open members relay entries and snapshots within their stage, and the endorsed digests cover both. |
| Encrypt `ledger.log` with the node's key | The member has that key. The test would pass and nothing would be hidden. |

A former founder keeps whatever it could once decrypt.

**Test.** `known_issues::known_issue_open_member_cannot_read_balances`. The tests of names have [their own file](former-signers-test-names.md).
