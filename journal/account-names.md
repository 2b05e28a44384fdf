# Account names that only founders can read

## Problem

Every member holds the whole ledger, and version 1 keyed accounts by name, so any volunteer's `usage` printed the customers
and their balances. Founders must still work by name, including `propose account` on a machine that has only the genesis
and one key. A second fault had the same root: any name created an account, so `Alice --revoke-keys` succeeded and left
`alice`'s key valid.

## Options

These were compared on paper; only the last was built.

| Option | Why not |
| --- | --- |
| A salted hash of the name | The salt is in the genesis, so a list of likely names reveals the customers. |
| A name file on the founders' machines | It has to be synchronized, and losing it loses the books. |
| A random ID and a name encrypted to each founder | Every proposal needs the ledger, and two concurrent proposals can create one name twice. |
| One shared secret, encrypted to the founders in the genesis | A version 1 genesis cannot get one. The ledger's conversion could derive it, but then every member of that time could read all future names. |
| Tags under pairwise Diffie-Hellman keys | Chosen. |

An author tags the name under the key that it shares with each founder, itself included. Two authors have one key in common,
so the ledger finds an account by a common tag without any secret. A second tag over the normalized name lets the ledger
refuse near-duplicates. A name takes 96 bytes plus 56 for each founder, before field names.

The first sketch let a signer check only its own tag. One founder could then have shown "alice" and addressed another account
through a different tag, which defeats the majority. Each slot therefore holds the XOR of its key and the first one, so
that a signer recovers all keys, seals the name again and compares every byte. The construction is SIV over keyed BLAKE3
with the founders' Ed25519 keys converted to X25519. No cryptographer has reviewed it.

Near-duplicates are refused, not merged, because a version 1 run can hold both `alice` and `Alice`. Creation still needs no
flag, because the documented command has none: it needs a new key and no revocation. A misspelled name with a new key thus
creates an account, but the command says so, and its deposit is spendable by that key.

## Upgraded runs

All nodes must convert identically and hold no founder's key. They seal with a key derived from the history digest and the
list of names, which later members do not have. That author is not in the genesis, so an offline proposer shares no tag with
it. The ledger refuses a name that matches nothing unless the proposer has looked it up.

Amounts stay readable under opaque IDs, because every node applies charges and checks balances.
