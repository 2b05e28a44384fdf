# Quorums of vetted replicas

## Problem

Four open joiners outnumbered stage 1's three replicas. While those were paused, the joiners saved steps, and when they
left, the model was gone. Three related faults: a last holder exited with 0 five seconds after SIGTERM; `recover` needed
a majority of every stage but the first; and after four voters shrank to three, one failure stopped certificates for
10 minutes. `crates/cli/tests/cluster/quorums.rs` reproduces all four on the first release.

## Who counts

| Option | Result |
| --- | --- |
| Keep open members a minority of each stage | Rejected. With 3 vetted and 2 open replicas, a majority is one vetted copy |
| Require both a majority of all and a vetted majority | Rejected. Open members could still stop the run by leaving |
| Count vetted replicas only | Chosen. It costs the run one stage of vetted volunteers: 96 instead of 93 nodes at 32 x 3 |

Open members also decided things indirectly, so these now exclude them too: leading a stage (a lead's report evicts),
proposing seeds, witnessing pledges, and the two reporters that evict a sender of bad tensors. A broken link between an
open and a vetted member quarantines the open end.

An open member used to find a newer ledger by becoming its own lead when all the replicas that it knew had left. It now
reports only itself, and the coordinator takes nothing but its signed registration from that report.

## Stored runs

With the first release's defaults, stage 1 has no vetted member at all. Applying the rule at the upgrade would stop
every such run. Instead the open members that exist at the upgrade keep counting until the stage has
`minimum_stage_size` available vetted replicas, later open joiners never count, and `status` asks for volunteers. The
switch needs no intersection of old and new quorums, because the ledger orders all saves.

## Handover

The first guess was that only the 5 s timeout was wrong. The coordinator also released a leaver as soon as the *ledger*
named enough other holders, although those had crashed. Successors must now be heard by the lead. A holder without
successors exits with 1 after 30 s instead of waiting for ever: its disk keeps the copy, and service managers kill it
soon afterwards anyway.

## Recovery

The survey falls back to one vetted witness a stage after 12 s. Requiring a majority of one stage would intersect every
save, but fails when all stages have lost theirs. The recovery does not rewrite the other stages' replica sets, because
it cannot know who holds the saved version. It deactivates their silent replicas, and the ordinary rule evicts them.

## Certificates after the voters shrink

Pledge quorums followed the largest voter set of the last 10 minutes, so two of three voters were no majority of four.
Accepting half of an even set repairs 4 to 3, but not 5 to 3. A majority of the present set, with the witnesses, now
suffices. At first, such a quorum and a strict quorum of the earlier set could share only a lying voter, which with a
partition gave an identity a second stage.

| Option | Result |
| --- | --- |
| The old voters sign a shrink only once the witnesses hold their pledges | Not built. It misses a pledge under the old set that follows the signature, unless every voter also stores that it has signed |
| Any silent voter sends a pledge to the witnesses | Not built. At 20 voters one is often down, and each pledge would reach 620 replicas |
| A floor of a third of the recent peak, and a strict quorum that shares two voters with that floor | Chosen. Up to six voters it is unanimity; at 20 it is 15 |

The larger strict quorum stalled 1 of 1,250 simulator seeds: the voters shrank before any other stage had a replica to act as
a witness. Until the first save, vetted members without a certificate are therefore witnesses too.

## What the simulator found

| Finding | Fix |
| --- | --- |
| A replica without a certificate was needed as a certified witness for its own certificate | A witness may show its vetted invitation instead |
| A surviving voter whose ledger predated all replicas asked no witness, and recovered to before step 0 | The survey asks all active members, and needs one in every stage |
| After a power loss the survivors held only a version that their ledgers did not name yet | The ledger is synced before a segment is deleted |
| Witnesses answered just before the last entry reached them, and the recovery dropped that save | The survey asks everyone again each second, for at least 3 s |
| Restarting the survey for each corrected proposal kept it from ever finishing (a bug in this change) | A new proposal keeps the survey's answers |

Half of the seeds use the default 8-bit codecs. At width 8 the distance from the exact update, relative to its length,
had a median of 0.03, a 99th percentile of 0.26 and a maximum of 0.53 in 7,638 stage updates. Those seeds therefore use a
tolerance of 0.8, and the uncompressed half keeps 0.02. All seeds also [compare gradients](simulator.md#checking-quantized-steps).

## Stalls after a recovery

At 81785a7, 5 of 20,000 simulator seeds stalled after majorities were lost.

| Seeds | Stall | Fix |
| --- | --- | --- |
| 5982, 7471 | The recovery named a survivor whose promotion was in no surviving ledger, and was refused | It may name any member of stage 0 that is not removed |
| 16386, 3565 | A node's ledger named only lost voters, so its reports reached nobody | After 6 s without a reply, a lead also reports to the other members of stage 0 |
| 17598 | A replica restarted with a durable unsaved version. The others' votes then saved it, and the others were lost | The replica reads that version from its disk once it is saved |

With the fixes on that commit, the first four seeds pass with the same lost machines. Seed 17598 takes another course, so
it proves nothing. `crates/simulator/tests/scripted/recovery.rs` therefore scripts each stall, and each test fails without its fix.

A review of the fixes changed two things. A recovery could make an evicted or queued member a voter without access to
stage 0; it now activates its voters. The unsaved versions were matched to segments by name, so a segment that was deleted
and written again could in principle have passed for the old one; they are now dropped when their segment becomes unused.

An unsaved version that begins its own segment is still deleted after the restart. The save does not count that copy,
because the registration has withdrawn its vote.
