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
refuse near-duplicates. A name takes 144 bytes plus 136 for each founder, before field names.

The first sketch let a signer check only its own tag. One founder could then have shown "alice" and addressed another account
through a different tag, which defeats the majority. The ciphertext therefore includes all tag keys, so that a signer seals
the name again and compares every byte.

The first cipher was an own SIV over keyed BLAKE3, with keys wrapped by XOR. It is now `crypto_box`'s sealed box, with the
founders' Ed25519 keys converted to X25519: one box for the name and the keys, and one for each founder with the key to
that. A box of everything for each founder would grow quadratically. The ephemeral keys derive from the secret plaintext,
because nodes must convert a ledger identically. No library compares encrypted names, so the tags remain keyed BLAKE3. No
cryptographer has reviewed the combination.

Near-duplicates are refused, not merged, because a version 1 run can hold both `alice` and `Alice`. Creation still needs no
flag, because the documented command has none: it needs a new key and no revocation. A misspelled name with a new key thus
creates an account, but the command says so, and its deposit is spendable by that key.

## Upgraded runs

All nodes must convert identically and hold no founder's key. They seal with a key derived from the history digest and the
list of names, which later members do not have. That author is not in the genesis, so an offline proposer shares no tag with
it. The ledger refuses a name that matches nothing unless the proposer has looked it up.

Amounts stay readable under opaque IDs, because every node applies charges and checks balances.
