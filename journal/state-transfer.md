# The bytes and the time of a join

## Problem

A joiner of the `wide` stage needs 250 MB of f32 weights, the frozen exit matrix and bf16 momentum: 373 MB, or 29.8 s
at 100 Mbit/s. It must end bit-identical to its peers, so nothing may be rounded.

## Options

| Option | Outcome |
| --- | --- |
| Omit the momentum, or send weights as bf16 | Not built: the digest would differ, so the joiner could never become a holder |
| Zstandard on four byte planes of each 256 KiB chunk | Chosen. 373 MB become 306 MB on the wire, with packet headers. The sign-and-exponent planes are what shrinks |
| Fetch the next update while the snapshot is decoded | Kept. It should save under a second, which the runs below cannot resolve |
| Orthogonalize the update while the weights still arrive | Not built. Muon's direction needs only momentum and gradient, so this could hide about 10 s, but the state would have to be fetched and verified in parts |

Chunks are compressed on the wire only, so digests, the resumable log and the files on disk are unchanged.

## Measurements

`benchmarks/join.py` on an idle 32-core AMD EPYC, with two threads a node. All runs have compression; the figure
without it is computed, not measured.

| Early fetch | Joiner | Replayed | Received | Time | Over link time |
| --- | --- | --- | --- | --- | --- |
| No | Undisturbed | nothing | 306 MB | 29.2 s | 1.19 |
| No | Loses a source, restarts | a step and a fold | 366 MB | 44.0 s | 1.51 |
| Yes | Undisturbed | a step and a fold | 365 MB | 42.4 s | 1.45 |
| Yes | Loses a source, restarts | a step and a fold | 366 MB | 44.2 s | 1.51 |

The first row finished within one step, so it did not test a moving stage. The benchmark now starts in the middle of a
step.

The disturbed join misses the target of 1.5 by 0.3 s. A lost source and a restart cost only about 1 MB and 1 s. The
time beyond the link's is 2 to 3 s of admission and about 10 s of Muon on two threads. Compression shortens the join,
but makes the ratio worse, because the computation stays.
