# Dropping old committee changes

## Problem

The ledger kept every ratification that changed the committee, and a joiner verified them all on its event loop. 80 validators with 15% churn an hour
have 576 changes a day. A list was also cached for the state digest only from 1,024 elements, so until then each validator encoded and hashed up to 4 MB for every entry.

## Options

| Option | Outcome |
| --- | --- |
| Invitations name a recent committee | Not built. It would protect a newcomer from a former committee, but bounds neither the bytes nor the return of an absent member |
| Skip to a statement that over a third of the trusted committee has signed, as light clients do | Rejected. The stated bound would hold, but a third could forge a ratification alone, which needs a quorum today |
| Require two thirds of the trusted committee | Not built. A statement has exactly two thirds of its own committee, so the ledger would have to collect late signatures, and every node to verify half as many again |
| Require a quorum of the trusted committee | Chosen |

## Why a quorum suffices

A retained statement names its signing committee, and has more than two thirds of that. Its signers also include a quorum of the committee that the verifier trusts.
A quorum exceeds a third, so one of them is correct. It has signed only because the signing committee was the last ratified one of its own ledger, which makes the
statement that committee's one ratified successor. A faulty quorum gains nothing: it could already endorse any snapshot, whose statement the correct validators would then sign.

The signatures do not name the trusted committee, so a statement after a gap must have a later index of the same generation. No gap follows the first voters, whose
quorum is only a majority. Compaction checks every committee in a gap, so a member of any age finds a statement that it can verify. The last 32 changes stay complete.

## Measurements

`measure_ratifications`, 80 validators, with a random two thirds signing. One run each, in the development profile on a loaded machine. The bytes are deterministic.

| Changes | Before: KB | Verification, s | State digest, ms | After: KB | Verification, s | State digest, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 576, one day | 2,263 | 1.8 | 11.4 | 352 | 0.10 | 0.33 |
| 4,032 | 15,837 | 12.9 | 0.4 | 954 | 0.23 | 0.08 |
| 12,096, three weeks | 47,511 | 37.6 | 11.0 | 2,423 | 0.53 | 0.10 |

Compaction gives the factor of 20 in bytes. The rest of the time comes from verifying each statement's signatures as one batch. Every node stores these bytes, and the digest
was timed after an entry without a change.

**The cost still grows,** by about 90 KB a day, so that three weeks cost about what one day did. The departed members weigh more. Each keeps about 400 bytes, so that no identity
draws a second stage, which is about 19 MB after three weeks of 640 nodes. That figure is extrapolated from the ledger of 2,048 members.
