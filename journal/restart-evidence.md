# Evidence for a restart, and forks

## Problem

With three stages of three nodes, C is down in every stage while A and B train. All are killed, B gets an old copy of its disk, and B and C start. After 5 s the inquiry accepted this bare majority, and probes went from step 43 back to 15. When A returned, whichever ledger had the higher index replaced the other, so A lost its weights, or B and C exited as replaced. The simulator missed it, because its model told every damaged voter that it was damaged.

To B and C, this is identical to a restart in which both disks are current and A is dead. No rule can resume in the second case and be safe in the first.

## Options

Only the last was built; the others were rejected by argument.

| Option | Why not |
| --- | --- |
| A longer timeout | Moves the fault. |
| Always require voters that intersect every majority | With three voters and one down, a restart of another stops a running cluster. |
| Also wait if any witness has an unsaved version on disk | Exact for saves, but while a run trains some replica nearly always has one. |
| Report a save only after a majority of each stage has synced its entry | Exact, but adds a round trip and a sync to every entry, and the ledger could not record the failure of a stage. |
| Voters, or else witnesses with one old disk a stage subtracted | Chosen. It leaves one gap: an entry that only absent voters and the old disk ever had. [Confirmation](confirmed-reports.md) keeps such an entry from users. |

Two more timeouts guarded safety, and both are gone:

- A member refused logs older than the newest reported entry for only 8 s. Now only a quorum of witnesses lifts that limit.
- Reports counted only after 3 s, so that a campaign with a forgotten vote had expired. That never covered a forgotten acknowledgement. Responses now carry notices of restarts. The first version made a leader step down at every old disk, which failed the test that expects one term; it now does so only if the lost reply is part of an unfinished quorum.

## Wrong guess: three of four voters always intersect a commit

Once the random consensus schedules no longer gave the damaged node an endless timeout, schedule 28 lost entries in one of eight runs. openraft skips the joint membership when the old and new majorities intersect, so two of four voters had removed the other two on their own. One of them got an old disk and formed a majority with the removed pair. Asking for all four voters would have been safe too, but sends every such restart to the witnesses. The leader now always commits a joint membership first.

## Detecting a fork

| Option | Why not |
| --- | --- |
| Compare saved positions | Fails once the second history has trained past the first. Kept for ledgers older than the lineage. |
| Look for a registration that the older ledger should have and lacks | Needs no new state, but misses a fork of one or two entries, which is the likeliest one. |
| Keep every history digest | Unbounded. |
| Keep the ranges of consecutive indices | Chosen. A fork needs an election, and an election takes an index. |

A stopped node stays up instead of exiting, because it must show the proof, answer `status` and take part in the recovery.

## Results

On the previous release, the real-process test of the scenario resumed below saved step 54, and with two corrupt voter logs `status` never suggested a recovery.

| Check | Result |
| --- | --- |
| 2,000 simulator seeds | No violation; 121 restarts relied on witnesses |
| 1,000 seeds with 15 times as many rollback sequences | No violation; 150 such restarts |
| The previous rule as a planted bug | Caught in 6 of 60 seeds |
| 600 consensus schedules, with 1,923 damaged disks | No violation |
| Without restart notices, or without the joint membership | Its scripted test fails |

## The voting limits after a restart

The member then abstains in every term up to the highest reported one. It refuses to vote for a log, its own included, that is older than a reported commit, than the witnessed index and term, or than the newest reported entry. That entry may be uncommitted and its only holder may fail, so a quorum of witnesses lifts this last limit.

A quorum can form while one of its members restarts. A voter that has answered an inquiry therefore attaches a notice of that restart to its responses. A leader or candidate that is still counting a reply which the restarted disk has lost steps down.
