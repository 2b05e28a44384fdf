# Details of checkpoints, rollbacks and divergence

The exact rules behind [operations](../../docs/reference/operations.md#checkpoints), as of protocol 39.

## Checkpoints

A **checkpoint** is a saved version that the ledger retains. The vetted members of each stage keep their own stage of
it, with its optimizer state, so nobody receives a second stage. `status` lists the checkpoints; in JSON they are
`checkpoints: [{step, epoch, kind, is_abandoned, is_unchecked, training_loss, min_holder_count}]`.

| Kind | Taken | Kept |
| --- | --- | --- |
| `periodic` | At step 0 and every `checkpoints.interval_steps`, unless that step's loss is a spike | The last `checkpoints.periodic_count` complete ones, of which two can be older ones with a lower loss |
| `pinned` | By `propose checkpoint` or `publish`; at most four | Until `propose release-checkpoint --step N` makes it periodic |
| `superseded` | By a rollback, of the version that it replaces | Until `checkpoints.periodic_count` periodic ones after the last rollback are complete, or until a later rollback completes with another. If the version had a periodic checkpoint, that one is listed as `superseded`, and is periodic again after the next rollback |

A checkpoint is *complete*, and listed, once two members of every stage have it on disk. Every vetted replica that has
the version writes it. Newcomers download it while their stage has fewer than six available holders, pinned ones before others,
and a leaving node or a removal waits while the node has one of the last copies. A copy is verified
whenever it is read, and a damaged one is replaced. After three read errors a copy no longer counts, and stays until a download replaces it or a read succeeds. The newest replicas download first. If the shortage lasts, as when their disks are
full, 1, 3, 7, ... older ones join them, at intervals of 30 s plus 1 s for each MB of the checkpoint.

`propose checkpoint` prints `Committed` once its checkpoint is complete. Until then every node's `status` warns, and a replica
without the disk space keeps the version in memory. If restarts take it from all replicas of a stage, or the founders release it,
the pin is cancelled: the command and its repetitions fail with the reason. A pin of a step that has a periodic checkpoint
takes that one over, so one periodic checkpoint fewer remains until the next.

If a stage has no holder of a later checkpoint, that one is dropped before an earlier one that every stage holds.

A checkpoint is *abandoned* while the saved version does not descend from it. It then counts as later than no ancestor of
the saved version.

## Rollbacks

1. The ledger refuses the proposal unless every stage has a holder. Otherwise training stops.
2. Each stage verifies and loads the checkpoint, and two of its members write the `superseded` one, which needs the disk space
   of a snapshot. A pinned or periodic checkpoint of that version serves instead. If a stage loses it meanwhile, the ledger
   takes a new one. Until a quorum of every stage is ready, the previous version stays saved,
   `status` names the stage, and `propose resume` cancels the rollback. So does the loss of a stage's last available copy,
   or another rollback. A cancelled rollback leaves the checkpoints as they were, and its command fails with the reason.
   A stage whose only replica holds the saved version, as after a recovery, waits for a second vetted one.
3. One entry saves the checkpoint under a new epoch number and begins a rotation. Training continues unless the run is
   paused.

The steps after the checkpoint repeat their batches. `--skip-steps N` leaves out the next `N` batches instead, each with
the size and datasets that are scheduled for its step. The skip belongs to the new timeline: a further rollback to the same
checkpoint continues after it, and an undo reverts it. To undo a rollback, roll back to the `superseded` checkpoint.

Accounts, charges, work credit, members and the total step count are not rolled back.
Changes from a named step are undone and apply again at that step. A warm-up from
`propose learning-rate` without `--from-step` starts again after a checkpoint that predates it. A run that was paused
before `end-training` is paused again by a rollback.

Answers in progress finish on their version. While they occupy both pinned versions after a rollback or a divergence, new
requests wait, and fail after `serving.progress_timeout`.

After a rollback, several timelines can have a checkpoint of one step. `--step` alone selects the present timeline's.
Add `--epoch N`, as `status` lists it, for another; `release-checkpoint` takes it too. If several checkpoints of the step
are all abandoned, or the present timeline's is incomplete, the proposal is refused without it. `publish` always needs it for an abandoned checkpoint.

## Divergence

The ledger pauses the run in either case:

| Symptom | Rule |
| --- | --- |
| The loss rises | A *spike* exceeds the lowest smoothed loss by `divergence_loss_ratio` and by one nat. The run pauses after `divergence_step_count` consecutive spikes, or if its smoothed loss is that high at the last step |
| Tensors exceed a `[containment]` limit or are not finite | In one step, vetted replicas refuse a quorum of one stage's vetted replicas, or three, and no single member is part of every refusal. Nobody is evicted |

- Steps whose batches have ignored targets, as conversations do, count as one loss until they have 1,024 targets or those of
  a whole batch.
- The first smoothed loss, also after a change of datasets or a `resume` of a diverged run, is the mean of 32 sequences
  or of ten losses. While it covers only `n` sequences, a spike must be higher by a factor of `sqrt(32 / n)`.
- Refusals count only between voting replicas. Once open members or second machines are part of the refusals of two
  senders in a step, the voting replicas take over their work until that step is saved.

`status` then gives the reason, also as `divergence` in JSON, and the best checkpoint answers all requests. It already does so,
with a warning, from the second consecutive spike and while spikes keep the smoothed loss above the limit.
`local` writes its report and fails; with `--keep-running` it waits for the founders.

Two checkpoints never expire, so a slow divergence cannot remove them. They count toward `periodic_count`, and the newest
checkpoint stays in any case.

| Checkpoint | Definition |
| --- | --- |
| Best | The checked one with the lowest smoothed loss on the present datasets. One that every stage holds comes first |
| Last healthy | The last checked one whose `training_loss` is below 1.25 times that of the best. It needs a `periodic_count` of at least 3 |

Roll back and skip the data, lower the rate with `propose learning-rate`, or raise the limit with `propose configure`.
Then `propose resume`. A `resume` without a rollback, during the pause or the warning, accepts the saved version, and its loss
as the new baseline. A `resume` that cancels a pending rollback accepts nothing, so the run stays paused.

## Checked versions

A version answers, and a checkpoint is recommended, only after its weights have given a loss that is no spike. `status --json`
has `served_step`, and `served_step_reason` if that is not the saved step.

| Situation | Check |
| --- | --- |
| Training with up to `n` steps in flight | The loss of step `t + n` checks version `t`. The served version is fewer than `2n` steps old |
| A pause, the end of training, or restarts that have lost the served version | A gateway scores training sequences with the saved version. New answers wait up to 3 s for that. It also passes the checkpoints since the last spike. In a stopped run, `divergence_step_count` failures are a divergence |
| A change of datasets or of the sequence length | A gateway scores the served version on the new data, or a checked checkpoint after a rollback to an unchecked one. An abandoned checkpoint can give that baseline, but does not answer. No later version passes before that baseline exists |

A gateway scores 32 sequences, drawn from the datasets in their proportions. If five standard errors of their loss would make a spike,
it repeats the check with 128 and then 512, within 4,194,304 tokens. A rise that stays below the limit of a spike passes these checks.

If restarts lose the served version before its baseline is measured, a checked checkpoint gives it. Without one, training continues,
but a version passes only if its loss would be no spike on the previous datasets, or after `propose resume`.

If the served version is lost or absent and no check has replaced it within 10 s, as without the training data, the newest checked
checkpoint of the present timeline that every stage holds answers until a later version passes. Once training has ended, `propose resume` then accepts the last
step without a check. If a stage loses the checkpoint that answers, another takes its role.

## Backups

A checkpoint is the file `state/checkpoint-stage-STEP-EPOCH-DIGEST.archive`, in `safetensors` format. It contains the
stage, so protect a copy like the node's directory. If a stage loses every copy of the saved version:

1. Restore one member's directory from a backup that has a listed checkpoint, and start its node.
2. If all members that the backup knows have left, and this member has left too or has a new address, its node cannot find the run.
   Create a new invitation for its key with the `--data-dir` of a running member, and start the node with `--invite`. It keeps its data.
3. If the ledger has lost its majority too, recover it. The recovery waits 40 s
   for a holder of the saved version, and then accepts that node.
4. Roll back to that checkpoint. A stage without available replicas needs only that one holder, even if it had left.

## Limits

- All stages of a checkpoint stay in the bases of one epoch, so vetted members who pool theirs need no alignment, even
  for newer weights. The audit finds no other gain.
  Open members receive no checkpoint, except as the saved version between a rollback and its rotation.
- The disk check counts the periodic checkpoints and what one rollback adds, but no pinned ones. Each takes one
  more snapshot.
- A node writes no checkpoint that would leave less than the space for its stage's segments, about five snapshots, and for a
  superseded checkpoint. The exceptions are those that a pending rollback needs, and a periodic one that makes another expire.
  It keeps one refused checkpoint in memory, and the incomplete ones, and downloads no further ones until a write succeeds.
  Its `status` warns of a refused checkpoint, and that of every node once periodic checkpoints are dropped as incomplete.
- A node with less space than that writes its snapshots more often, which keeps its logs short. One that cannot write its
  segments deletes its incomplete periodic checkpoints.
