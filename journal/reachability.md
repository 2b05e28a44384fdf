# Training across a lasting partial partition

## Problem

A coordinator that could not reach one stage kept its consensus majority, so no election followed. It received no
acknowledgements from that stage, and the run stopped for as long as the partition lasted. A volunteer that died while
the run formed blocked the formation in the same silent way.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| The coordinator resigns when a stage is silent | A dead stage causes endless elections, and the successor may be cut off from another stage |
| Voters report which stages they reach, and the leadership moves to the best | It fails if no voter reaches every stage, and needs a connection from every lead to every voter |
| A lead also reports to other voters, which relay both ways (**kept**) | It needs only one voter that reaches both ends, and costs nothing while links work |

Acknowledgements are signed and ledger entries are authenticated, so a relay cannot forge a save.

For the formation, vetted volunteers beyond the slots stay queued as spares, and replace members that die or never
register.

## What the simulator found

It now cuts arbitrary pairs and groups of nodes for the rest of a run, and still requires progress.

- A partition inside a stage leaves two leads. With groups of equal size, the coordinator alternated between their reports.
- The lead of a minority kept its rank, and blocked every save. A lead now ranks itself lower while the coordinator
  reports a second lead and nothing is saved.
- The first version of that rule demoted any lead without a quorum. It defeated the check for a lead that withholds
  ledger entries, and was replaced.
- Members that were placed during the formation did not find each other if their stage's only replica was dead.
- A former coordinator that had been evicted kept accepting reports, so a lead that reached only it was never replaced.
- A learner left its stage while its promotion was being committed.

Partitions that leave a stage without a connected majority still stop the run. `status` names the broken links.
