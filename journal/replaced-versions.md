# Tensors of a version that a repair has replaced

## Problem

A replica finishes step 7, sends tensors of step 8, and fails before a peer has its update. Its peers finish step 7 under a
new revision, which rounds the same gradient differently. The neighboring stages keep the tensors, because step, epoch and
attempt agree. Step 8 then mixes two versions, of which one is never saved, and cannot be recomputed.

With whitened reductions the two roundings differ by a large part of an update. The simulator's gradient tolerance had been
raised from 0.05 to 0.5 for such steps, and seed 4374 still exceeded it with 0.515. There a whole stage lost power after
the previous stage had already applied its gradients.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Send tensors only of versions that a quorum holds | Adds a round trip to every step, and a whole stage can still lose an unsaved version |
| Abort after every repair that has later steps in flight | Nearly every repair, although few replace a version |
| Discard the tensors of a failed sender | Later stages may have applied updates from them, so they would have to withdraw votes |
| Name only the sender's version in a tensor | Not transitive: an intermediate replica can forward the result and fail too |
| A checksum of all stages' versions, compared before the save (**kept**) | No further message, and an abort only if a replaced version was really used |

An activation carries the sum of 32 bits of the digests of the versions before its boundary. The last stage adds its own,
and the gradient carries that total back, with the checksum of the activation that it belongs to. A replica whose own
activation has another checksum changes the total. The reduction adds the totals of all microbatches, as it adds their
losses, and the sum enters the signed record of the update. Each stage's sum depends on the version that it really holds,
so equal sums show that all used the same versions. The coordinator needs no earlier digests.

The earlier note in [simulator.md](simulator.md) expected a further round trip at the last stage. The acknowledgements
already make that trip.

## Forged checksums

Any replica can send a false checksum. After such an abort the oldest step runs on saved versions only, so the coordinator
ignores its checksums, and a forger cannot stop the run.

If a second conflict follows without a change of any plan, the coordinator delays the abort for up to 2 s, and asks the workers of
the stages concerned for the totals that they have exchanged with each peer. Those are sums, so a forger contradicts a peer or
itself, or stays silent. The result counts as an incident of [withheld work](withheld-work.md), with the same doubt about the two ends of a link.

| Rejected, on paper | Problem |
| --- | --- |
| Each replica compares its inputs with the saved digests | It would need every stage's digests of all stale versions |
| Ignore a conflict without a repair, and let a diverged replica request the abort | The protection of the saved step would depend on that replica's report |
| Quarantine half of the suspects at a time | An intermittent forger gets the wrong half blamed |

## Result

Every seed has the tolerance of 0.05 again. The simulator also fails a seed whose checksums differ in an attempt without a
replaced version, so the check causes no other abort.

## Before the feature is active

A run in an older protocol version has no checksums. Seed 58 with operators' machines computed such a step before the
activation and saved it afterwards, so the activation now aborts the attempt. Seed 7405 saves one before the activation, with a
gradient error of 0.25. Only an [abort at every repair](bugs/replaced-version-without-checksums.md) prevents that, and a coordinator of 0.2.0
does not do it. The tolerance was not raised for such steps.
