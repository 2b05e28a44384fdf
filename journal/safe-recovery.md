# A recovery must not destroy the model

## Problem

Two of three voters committed an entry while every witness was down, and one of them then got its old disk back. The run
restarted without the other, trained, and stopped at a fork when that voter returned. A recovery that named it first
continued its ledger, whose saved version stages 1 and 2 had long deleted, and stage 0 deleted the newer one. No complete
version remained.

Reading the code showed three more paths to the same end:

- A recovery of a run that still trains. The old voters save another step while the new ledger spreads, and the stages
  delete the version that it names.
- The first voter fails with the new ledger on its disk, the old voters return and train, and then it returns.
- Two recoveries with different first voters both finish.

## Options

| Option | Verdict |
| --- | --- |
| Ask who holds the version | Stops the observed sequence only. The answer can be outdated a moment later, and a damaged file counts |
| Refuse a recovery while a coordinator is reachable | A Byzantine coordinator could then block its own removal |
| Pin the version's segment in memory | Lost at a restart. A process also could not read its disk after its start, so it could not have loaded the segment again |
| **Verify the version, write it to a file of its own, and suspend the old generation while asked** | Chosen. It costs one snapshot a replica. The file stays until the new generation saves, or for good if that recovery is abandoned |

The suspension is a lease of 4 s. It keeps confirmed saves from being overtaken; the model's survival depends only on
the file.

## Resolving a fork without the founders

No node stores what it has confirmed, and any node may have confirmed an entry. The evidence is therefore who holds the
entries now. A history is set aside only if its holders, the silent replicas and one old disk a stage together are no
confirmation quorum, while the other history's holders are one.

Stopping every node first and resuming after the survey was rejected: all N nodes would survey all N, and one returning
volunteer would interrupt the run. Only nodes that see both ledgers ask, and they keep working until they learn that they
are on the losing side.

The lost entries and the new ones could have the same Raft term and index, because a term without witnesses is forgotten
too. Raft would have joined the two logs. A restart on the evidence of witnesses now skips 65,536 terms.

## Testing

The simulator used to end a seed when a restart lost entries, so it had never run a fork. It now truncates its log and
continues. Its consensus model ends the old generation at the moment of a recovery, so the races above are scripted tests.

## An overtaken recovery

In seed 3464 the founders submitted a second recovery as the first one finished. Its survey could never finish, but its
requests kept the other stages suspended for 60 s, so they did not fetch the new generation. A survey now ends when its
node's generation changes.
