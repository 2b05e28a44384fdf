# A node replaces its history only with proof

**Problem.** Testers of release 0.5.0 lost steps, deposits and pinned checkpoints in six ways that no founder had signed. Two defaults caused them. A node
followed any higher generation unless an accepted loss forbade it, and a ledger that preceded the 128 ranges of a lineage counted as an ancestor. Five
functions each had their own answer to "is it an ancestor".

**Decision.** One function, `compare_histories`, says *ancestor*, *conflict* or *unknown*. A node follows a restart in these cases, and otherwise halts and
keeps everything:

1. Its ledger is an ancestor, or a first ledger without any entry whose base is one.
2. The founders have signed a loss that covers it, and it knows of no later restart, which may have returned to its history. It first makes its ledger, its locked entry and the list of lost proposals durable.

The options below were reasoned, except where they have numbers.

## Ancestry

| Option | Verdict |
| --- | --- |
| Keep 128 ranges, and halt on "unknown" | Rejected. Every volunteer that returns after 128 changes of the coordinator would stop |
| Record each restart's base with its 128 ranges | Rejected. It leaves "unknown" within one generation, where a fork with more saves looks like lag |
| Keep all ranges in the lineage | Rejected. Reports and offers carry it, and are bounded |
| Keep the older ranges in the ledger alone, and the base of each restart | **Chosen.** Whoever has the longer ledger decides exactly. A request names a ledger, and the report returns the verdict on it |
| The document proves ancestry, so that a node halts without the new ledger | Rejected. It would have to carry all ranges. A node that the new ledger does not name is no ancestor anyway |

A dishonest coordinator can start a range with each entry, so the ledger keeps at most 262,144. A node that precedes the rest rejects the run's snapshots, and
stops nobody else.

## Ledgers of earlier releases

They have dropped their older ranges, and release 0.1.0 had none, so no proof exists. An upgrade must still take in their stragglers. There are two exceptions,
both only for a converted ledger that has no proposal which the successor lacks. The node archives its ledger in both.

| Case | It follows if |
| --- | --- |
| It precedes the recorded ranges | Its saved version does not contradict the successor's |
| Releases up to 0.4.0 stored entries before they confirmed them | The upgrade accepts no loss, and it exceeds the base by at most 32 entries of the base's own coordinator process. A restore from backups starts another process |

## The simulation

The seeded simulation follows one history, and takes any fork for a violation. `simulate --rival-histories` therefore is a second one. It runs the sides of an
outage in turn, with recoveries of the next, a used or a skipped generation, restores of most disks, wiped disks, removals, and 130 changes of the coordinator. Its
checker records every state of every node, and uses none of the nodes' verdicts:

- A node gives up an entry only for a restart that accepts a loss and is later than every lost save and proposal. It has an archive, and lists the lost proposals in commit order.
- Every halted node conflicts with a history that its own has not superseded, or precedes two.
- Once all nodes have met, at most one history commits.
- After the founders' last recovery, each node has or lists every proposal that it had.

Under the rules of release 0.5.0, 49 of 100 seeds fail: 7 give up entries without a signed loss, and 42 stop earlier, at a list that is out of order.
A seed takes 0.8 s of one core.

It has no network faults, charges or joiners. The scripted tests in `rival_histories` run under the same checker.

## What stays

- A side that a partition hides cannot learn of a recovery, so it answers for revoked keys until then. It has a quorum and sees what it would see if the other
  side had crashed.
- Three first voters that have lost every file, and that the run cannot reach, see what they saw at their first start, until the
  [deadline](bugs/first-voters-form-second-history.md) of the genesis.
- A node that obtains a lost save or proposal only from a peer after the seal, or that restarts again after its registration, halts although the loss
  is signed ([bug](bugs/returning-quorum-halts-despite-signed-loss.md)). A second recovery ends that.
