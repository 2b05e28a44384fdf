# Folding only the boundary

## Problem

A fold rewrote every matrix, the momentum and the whitening state. No seed may reach the disk, so it also wrote a snapshot.
Rotating a 220M-parameter stage every 30 s would have written 4 TB a day, so the 8B configuration rotated every five hours.

## Design

The matrices stay in a private basis. Two orthogonal matrices of the boundary's width, the *bases*, lie outside them, and a
fold multiplies only those. Versions share the interior's memory, packed copies and GPU copy. The digest is a hash of two
digests, the interior's and the bases'.

The existing `entry` and `exit` could not serve as the bases. With a narrow boundary the first attention reads the boundary
and the last `down` writes it, past both. Separate bases leave the layout, the codecs and the optimizer unchanged.

The first rotation of any run, new, imported or stored, is one full fold into the private basis. I first planned to do that
at initialization, but migration would then have been a path that only upgrades exercise. The private seed comes from both
boundary seeds and the stage's data seed, so stale versions get the same one. The last stage has only one boundary seed,
which its neighbor knows, so the fold replaces the data seed: a later copy then lacks an input. The full fold remains as
`FoldKind::Full`, for runs of protocol version 11 or lower.

| Rejected | Why |
| --- | --- |
| A basis that is only the newest transform, stored as its few factors | No drift and almost no bytes, but any copy can remove it, and all interiors then fit together |
| The bases in the segment's log or snapshot | The disk would hold up to 64 past epochs, and so their transforms. They are in a file that is deleted with its epoch |
| f32 bases | An earlier experiment drifted by 1.2e-3 in 100,000 rotations |
| f64 bases | Twice the bytes of 32-bit fixed point, which is precise enough |
| Dense bases at width 4,096 | 134 MB a rotation, 387 GB a day. Groups of 1,024 channels take 97 GB. An attacker's Procrustes fit then needs 1,024 known tokens instead of 4,096 |
| A new private basis at every snapshot | Procrustes on two copies undoes it as it undid the full fold, and stale versions would need full folds again. Not built |

## Speed and disk

`state_benchmark` on an otherwise idle Zen 5 VM; medians of at least three folds, with the digest and without the write.
File sizes are computed from the shapes.

| Stage | Threads | Full fold | Its file | Boundary fold | Its file |
| --- | --- | --- | --- | --- | --- |
| Width 128 | 1 | 4.9 ms | 1.3 MB | **0.6 ms** | 0.13 MB |
| Width 2,048, 59M parameters | 2 | 524 ms | 380 MB | **22 ms** | 17 MB |
| Width 4,096, 218M | 4 | 1.9 s | 1.4 GB | **43 ms** | 34 MB |
| Boundary 512, 223M | 4 | 1.7 s | 1.4 GB | **2.8 ms** | 2.1 MB |

The bases add four products to a microbatch. At full width both sides get the same private transform, so `exit` stays the
identity and the passes skip its two. The other two are 4% of the stand-in's operations. Six alternating runs of
`time_passes '{}' 1 16 best 1 4` cannot resolve that:

| Fold | Thousand tokens/s on one core | Mean |
| --- | --- | --- |
| Full | 225, 223, 248, 208, 197, 240 | 224 |
| Boundary | 227, 220, 230, 202, 225, 226 | 222 |

A stored run whose `exit` was already rotated keeps all six products. That case was not timed.

## Drift

The largest change of a log-probability after 100,000 rotations is 3.8e-6 in the test model. In SmolLM2-135M in 8 stages
(`rotation_drift`, 1,023 tokens) it is 7.0e-5 after one rotation, 6.5e-5 after 10,000 and 7.5e-5 after 100,000.

## Audit

The share of four open identities, with the command in [audit.md](../docs/design/audit.md#results). The controls ran for seed 1 and passed.

| Fold | Seeds 1 to 6 | Mean |
| --- | --- | --- |
| Full (0.2.0) | 86%, 88%, 85%, 81%, 85%, 81% | 84% |
| Boundary | 84%, 85%, 86%, 82%, 86%, 82% | 84% |

Equal shares were to be expected: the audit multiplies the bases into the matrices, which gives what a full fold would have. A
unit test checks that bare interiors do not fit together. The audit's model is frozen, so it cannot show the one loss: two
copies of a stage now give the transform between them exactly, where training used to blur it.

## One rotation a step

The ledger held one pending rotation. With `n` steps in flight the next `n` have started when a fold is saved, so the 8B
model would have rotated about once a minute. The ledger now queues rotations. Scheduling them for the running step and the
next gave one a step at depth 2, but 10 in 20 steps at depth 4. They are now scheduled for all steps in flight.
