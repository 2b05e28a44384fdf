# The treasurer's key

## Problem

Revoking a leaked API key took two founders' signatures, and revoked all keys of the account. So did every new customer.

## Names

Names are sealed for the founders, and the ledger compares them by tags under keys that two founders share.

| Option | Outcome |
| --- | --- |
| The treasurer seals names with its own key | The ledger cannot compare them with a founder's. A proposal that collects signatures for days could create a second "bob" |
| A further slot in every name | Changes the stored format, and every appointment needs all names sealed again by a majority |
| The appointment carries the proposing founder's tag keys, encrypted for the treasurer | Chosen. Its names equal that founder's byte for byte, so no rule about names changes |

The tag keys test a guessed name but decrypt none. Statements therefore use a second copy of the name, encrypted for the
treasurer, which it stores when it first names an account. A replacement of a founder changes the tag keys, so it ends
the appointment.

## A stolen key

| It can | Bound |
| --- | --- |
| Revoke every API key | The founders remove it and add new keys |
| Add an API key, and so spend a balance | Only in accounts that a treasurer created, whose first key it knew anyway |
| Fill the ledger's 4,096 accounts | Its quota, by default 1,000 keys. They are [reclaimed](bugs/stolen-treasurer-fills-accounts.md) once their keys are revoked |
| Store a name that no founder can decrypt | The founders' commands then create no account until `propose reseal-names`, which renames it to its ID |

## A name that both create

A founders' proposal that created "carol" was applied to the treasurer's account of that name, so one customer could spend another's deposit.
The ledger now refuses a creation if a treasurer has created the name. `propose account` signs a creation whenever its ledger lacks the name.
