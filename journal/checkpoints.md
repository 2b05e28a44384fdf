# Checkpoints, rollbacks and divergence

## Problem

A run whose loss went from 2.4 to 41 overwrote its only good version and exited with 0. A volunteer's backup was useless,
because the other stages had deleted that step. A run that reached `max_activation_rms` treated every replica as faulty.

## Which epoch a checkpoint is in

| Option | Verdict |
| --- | --- |
| Fold every checkpoint at every rotation | Multiplies the work of a rotation, and changes the digests, so a backup is outdated after one rotation |
| Store only the interior, and attach the present boundary bases at a rollback | Exposes no old epoch, but a stage that has lost its newest version has lost those bases too |
| **Keep the file as it was, among vetted members only** | Chosen. A coalition of vetted members in every stage saves the alignment, which the audit already grants it. Open identities, against which rotation is paced, get nothing |

## How a rollback commits

Making the checkpoint the saved version when the proposal executes would trust reports that may be hours old. With one
damaged file, the other stages would then delete the only complete version. So the replicas first verify and load it.
The simulator then found a rollback whose only copy was damaged, which stopped training for good. The ledger now cancels it.
It also found a replica that had missed a rollback and replayed the abandoned updates for ever, because their positions
preceded the saved one. No version from before the timeline's first epoch now counts as an ancestor.

A rollback lowers the step. A timeline number in every position would have changed signed statements, file names and all
step messages. Ordering positions by epoch first gives the same order within a timeline, and a fresh epoch then puts the
rollback after everything. The one place that needed the old order is the chain: an aborted update of the old epoch would
have counted as an ancestor of a later fold, so it now uses the partial order.

The files are not read at a node's start, unlike segments: five of them are 7 GB for a block of the 8B model.

## Divergence

A step's loss describes its parent, so the saved version is already bad when the loss shows it. Refusing the save cannot
help. An automatic rollback would be simpler than serving from a checkpoint, but a false alarm would then lower a
confirmed step without the founders.

The first version served the newest checkpoint before the run of spikes. In a test whose rate rose slowly, the loss went
from 3.9 at step 20 to 6.1 at step 30, and five spikes in a row began only at step 37. The lowest smoothed loss now decides.
The thresholds, a factor of 1.5 and one nat for five steps, are not tuned on large runs.

A receiver cannot tell a faulty sender from a model that has outgrown a limit, but the ledger can: a sibling redoes the
work and is refused too. Requiring two reporters was not enough, because one machine that corrupts both its inputs and its
outputs is reported by others and reports them. The rule is that no single member explains all refusals.
