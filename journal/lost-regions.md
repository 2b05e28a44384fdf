# Continuing after the loss of a region

## Problem

A region with 40% of the nodes held half of a fifth of all stages, because the draw balanced a region's capacity and not its votes.
A stage that lost its majority then stopped the run for the whole eviction timeout of 60 s.

## Shrinking a stage

The ledger could already replace a set if a majority of the *new* set held the saved version. That is safe because the ledger, not a stage's
quorum, decides what is saved: two sets can never both save. `ShrinkStage` adds the rules that make it acceptable to do so early:

- The stage has no available quorum.
- Two vetted operators and a majority of the new set have signed the saved version in their present processes. The validators check that
  as for any replica set, and refuse to evict one whose votes they receive.
- The attempt is aborted, so no acknowledgement under the old set counts.

The coordinator proposes it once the absent replicas have been silent for a quarter of the eviction timeout, and at least 10 s.

| Option | Result |
| --- | --- |
| A shorter eviction timeout for everybody | Not built. A stage with a majority loses nothing by waiting, and an evicted replica must pass the join queue again |
| The new rules in `SetReplicas` | Not built. Stored entries replay under the present rules, and orderly departures of a majority would abort the attempt |
| A setting for the timeout | Not built. Founders who have chosen a long eviction timeout would get early evictions |
| The attempt in the command | Rejected. The first shrink of an entry would make those of all other stages outdated |

It costs durability: a stage of 20 can continue with two copies until joiners arrive. The validators need their quorum, so the first four
stages can shrink only while enough of their other replicas run.

`simulate --lost-stage-majorities` ends each seed with two replicas in as many stages as that allows, and an eviction timeout beyond the
liveness deadline. A checker reads the saved version from the new set's disks after each shrink.

## The draw

A region's limit in a stage is 40% of it, or the region's share of all machines if that is more. The first voters claim no region, so
they count toward the largest. While the run forms, a joiner skips the stages at its limit, and exchanges lower the squared excess. Later the limit
only ranks the two samples, so a false claim still at most doubles a stage's probability.

The table counts the stages of 32 x 20 that would lose their majority with a region of 40%, out of 640 in 20 seeds, and the seeds in which the
validators would lose their quorum. It assumes that all first voters are in that region.

| Arrivals | Stages, without the limit | With it | Validators, without | With it |
| --- | --- | --- | --- | --- |
| One draw | 134 | 0 | 1 | 0 |
| Draws of 8 | 114 | 0 | 5 | 0 |
| One draw, then 640 random replacements | 118 | 102 | 0 | 0 |

What failed on the way:

- The counts first covered only working members, like the capacities. The first voters are not live during the first draw, so stage 0
  still failed in 12 of 20 seeds.
- A linear excess left stages with 10 of 20, because moving a machine from there to a stage at its limit gained nothing.
- Ranking by the limit before everything else lowered the weakest stage's capacity under churn to that of a draw without claims. So
  beyond the validators' stages, only a stage at its target size applies the limit, and only against an actual half.

The draw cannot choose who leaves, so after heavy churn the limit gains almost nothing. Such stages shrink
(`known_issue_largest_region_holds_no_majority_after_heavy_churn`). No rule can prevent it: departures alone can leave a region with half of a stage, and no member may move to another stage.

In one run of `scenarios/region-outage.toml` at 32 x 20, before the switch to Tendermint, the run saved again after 8.8 s and no stage had to shrink.
