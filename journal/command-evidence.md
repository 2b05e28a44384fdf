# Commands carry evidence

## Problem

`Save`, `Register`, `SetReplicas`, admissions, leases and members' reports reached the ledger without signatures. Only the
coordinator had checked them, so Byzantine agreement alone would have made honest validators sign a liar's commands. With
the check planted out, all 20 simulated runs with a lying coordinator committed a forgery, three of them a save that no disk held.

[security.md](details/security.md#evidence) lists each command, its evidence and the harm without it.

## Where the evidence travels

| Option | Cost at 32 x 20, one save a second | Result |
| --- | --- | --- |
| In the command, verified by every node | 640 x 5.5 ms: 3.5 of 32 cores, and 11 times the bytes in every relay and `ledger.log` | Rejected on these figures, not built |
| Beside the entry, verified by the voters | 20 x 5.5 ms: 0.11 cores. With 80 validators, 0.44 cores, or 1.4% | **Chosen** |

`Ledger::check_evidence` reads only the ledger before the entry. Raft cannot refuse a proposal, so each voter's copy of the
ledger removes the false commands after the commit, and passes on the rest. All voters have the same state there, so they
derive the same entry. The simulator makes that check once for all voters.

## Which signatures

One save of 32 x 11 signatures, on one core of a loaded AMD EPYC. Medians of three alternating runs, in ms, from a program
outside this repository with `ed25519-dalek` 2, `ed25519-zebra` 4 and `blst` 0.3.17.

| Scheme | Verify a save | Sign | A lead's aggregation | Bytes of signatures |
| --- | --- | --- | --- | --- |
| Ed25519, singly | 14.3-15.1 | 0.015 | | 22,528 |
| Ed25519, a batch for each 12 | 6.8-7.1 | 0.015 | | 22,528 |
| **Ed25519, one batch** | 5.5-5.6 | 0.015 | | 22,528 |
| BLS, short keys, one aggregate | 11.1-11.7 | 0.31-0.34 | 0.28 | 96 |
| BLS, short signatures, one aggregate | 8.0-8.4 | 0.13 | 0.14 | 48 |

We expected aggregates to be cheaper to verify. They are not, because the 32 stages sign different messages, and each
takes a pairing. BLS would also need a second key with a proof of possession, and a check of one signature takes 0.85 ms
instead of 0.04, which the simulator would pay at each acknowledgement. It saves only bytes.

`cargo run -p shapeshift-simulator --example measure_evidence 32 20` measures the product's encoding and check:

| Stages x replicas | Entry | With evidence | Decoding and check, at `opt-level = 2` on shared cores |
| --- | --- | --- | --- |
| 32 x 4 | 2.4 KB | 9.7 KB | 3.0-4.0 ms |
| 32 x 20 | 2.7 KB | 28.6 KB | 8.4-19.7 ms |

The leader sends that to 19 voters: 4.3 Mbit/s at a save a second. With 80 validators it would be 18 Mbit/s, so proposals
must then go through the stage leads. The effect on the rate of a whole cluster has not been measured.

## Choices and wrong guesses

- **A save is derived from its certificates,** by one function that the coordinator and the check share. A new field of
  `Save` is thereby covered. The coordinator's memory of each step's plan went, because a validator cannot check it.
- **A stale command is no lie.** After a commit timeout, an honest proposal can follow a later ledger. Such commands are
  removed without a warning, so a liar can avoid the warning, but not the removal.
- **Commands are removed singly.** With two entries in flight, each is stale when it commits, so refusing whole entries, or
  requiring the exact ledger index, could have stalled the run for good. This was reasoned, not observed.
- **The remaining entry is not compressed.** Its bytes enter the hash chain, and two versions of zstd may differ.
- **A holder's signature names the attempt.** After an abort, a replica deletes versions that it had acknowledged, and a
  repeated step can give the same digest.
- **Members always send it** while the ledger does not record them as holders. A request would take a round trip, in which
  short steps save another version. The coordinator verifies it only when a replica set changes.
- **One signature covers every command that is a member's own statement,** instead of a field in each. Reports have no
  sequence numbers, so their signatures expire after 1,024 indices.

## What no evidence in the ledger can show

| Lie | Why | Remedy with the Tendermint engine |
| --- | --- | --- |
| A replica is absent | A quorum of the old set cannot be required, because one surviving holder may rebuild its stage | Validators object to the eviction of a peer that they reach. An eviction follows the eviction timeout in block time, during which the member can register through any validator |
| A proposal has not expired | The ledger has no time | Block time |
| A customer has asked; a version has a certain loss | Only the gateway knows | None |
