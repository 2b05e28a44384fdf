# Formats that can evolve

## Problem

Release 0.1.0 used postcard everywhere. Postcard has no tags, so one new field made every stored ledger unreadable. The
run ID hashed the re-serialized genesis, so one new setting changed it. Worst, an entry that did not decode counted as
empty: an old node would have skipped a new command and diverged without a word. Nearly every fix after the release
needed a field, a command or a changed ledger rule.

## Encoding

| Option | Verdict |
| --- | --- |
| Postcard, with a type and a conversion per version | Not built: each change would copy a part of about 70 types |
| Protobuf or hand-numbered CBOR | Not built: a second definition or an attribute for every field |
| MessagePack with structs as arrays | Not built: an older reader rejects a longer array, and a skipped field shifts the later ones |
| MessagePack with names | The serde derives stay. The ledger of 32 x 20 members grows from 87 kB to 235 kB |
| The same, compressed with a dictionary | Chosen |

Mean bytes over 12 simulator seeds, by the Python bindings of zstd at level 5:

| | Names | zstd | zstd with the dictionary |
| --- | --- | --- | --- |
| Heartbeat | 572 | 454 | 146 |
| Stage report | 865 | 408 | 141 |
| Reply to a report | 72 | 81 | 45 |
| Save | 413 | 350 | 280 |

The dictionary has 8 KiB. It was trained on those samples, with keys and digests replaced by random bytes, and at most
300 samples of a frequent shape and 40 of another. The table [below](#sizes-on-the-wire) is from a different,
far larger cluster: heartbeats cost 18% more than with postcard, saves 5% more, and reports, plans and snapshots 21% to
34% less.

The remaining cost is CPU. An endorsement serializes and hashes the whole ledger, which at 32 x 20 took 0.84 ms instead
of 0.24 ms (dev profile, loaded machine, mean of 100). With the full 16,384 receipts, the accounts take
2.7 to 4.7 ms instead of 1.1 to 1.7 ms. The coordinator does that once an entry.

`serde_ignored` was the first attempt at finding unknown fields. It fails on maps whose keys are not strings or numbers,
and the ledger has maps by public key. A decoded value is now encoded again. Equal bytes are the common case; otherwise
the two trees are compared.

## Version 1

Frozen structs read the postcard bytes and write them with names, and today's types read that. No type has a conversion.

- Signatures stay on postcard, so certificates, invitations, proposals and the voter chain needed nothing.
- An endorsement covers the digest of the snapshot's bytes. After an upgrade, a witness would have held a ledger that it
  could not prove, just when a recovery might need it. The transcoder also runs backward, and the witness sends version 1
  bytes until it has a newer endorsement.
- MessagePack writes `None` and `Some(None)` alike. That would have turned "remove the quota" into "keep it" and broken
  the founders' signatures. A one-element tuple separates them without changing the postcard bytes.

## Versions

Features are ordered, so one number describes a build, a run and a handshake, and a build can name a version that it
does not know. Independent flags would have multiplied the combinations to test.

A too-old node cannot read a newer snapshot, so it cannot always learn the run's version from the ledger. The handshake
tells it. Exiting on any peer's word would let one member stop every node, so it believes only voters and its
invitation's contacts.

Activating as soon as a quorum is ready would stop the other volunteers in the middle of a rolling upgrade. Waiting for
all would give each member a veto. The coordinator waits for all, but for at most an hour.

## Surprise

The new run ID changed the placement draw in a recovery test, and both replacement voters landed in the last stage. The
test had passed by luck: right after a restart of all nodes, the draw counted every stage as depleted.

## Sizes on the wire

Control messages and entries are compressed by zstd with a fixed dictionary of field names. Tensors and seeds are not.
Mean bytes at 32 stages of 20 replicas, from `cargo test --workspace --lib control_bytes -- --nocapture`:

| Item | Postcard, without tags | Sent |
| --- | --- | --- |
| Heartbeat | 105 | 124 |
| Stage report | 307 | 214 |
| Reply to a report | 6 | 43 |
| Save entry | 2,530 | 2,646 |
| Plan entry | 970 | 770 |
| Ledger snapshot | 87,429 | 57,861 |
