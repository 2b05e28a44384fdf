# Election timing

## Problem

A killed coordinator must be replaced in about 2.5 s with up to 64 voters on 80 to 120 ms links, and load must not cause elections. openraft's follower waits for its lease (`election_timeout_max`) plus a uniform draw from `election_timeout_min..election_timeout_max`, so one pair of settings fixes both the tolerated stall and the spread between candidates.

## Options

`cargo run -p shapeshift-consensus --example measure_consensus`, virtual time, 50 leader crashes under load. Failover in ms, median / maximum. The first two rows set `enable_elect` and turned our timer off.

| Timer | Lease | 3 voters | 20 voters | 64 voters |
| --- | --- | --- | --- | --- |
| openraft, 750 to 1250 ms | 1250 ms | 2509 / 3956 | 2337 / 3255 | 2299 / 3309 |
| openraft, 500 to 1000 ms | 1000 ms | 2007 / 3433 | 1837 / 2755 | 1802 / 2569 |
| Ranked, 1500 ms + 250 ms × log2(1 + rank) | 1250 ms | 1787 / 1857 | 1743 / 1855 | 1745 / 1850 |

We chose the ranked timer. Its worst case is 0.7 to 2.1 s better, and it counts ticks, so a stalled process does not campaign when it wakes. It is also the one place that can check the vote floor before a member votes for itself (see `consensus-disk-recovery.md`).

It costs time when a small cluster restarts: 2070 ms against 1197 to 1380 ms with 3 voters, because the former leader may no longer campaign at once. We did not measure the ranks and the pre-vote tie-break separately.

Wrong guess: we expected split votes to make 64 voters the worst case for uniform timeouts. Three voters were worse, presumably because the earliest of two draws is later than the earliest of 63.

Not built: openraft's default leader IDs let a higher node ID take over within a term. That avoids split votes, but a term could then have several leaders and would be useless for fencing.

## Slow disks

A vote waits for two syncs in sequence, the candidate's and the voter's. Three voters, real time on a shared machine, 1,200 ms per sync (`measure_consensus 1200`), 5 samples:

| Version | Failover in ms |
| --- | --- |
| 1 s vote timeout, fixed retry delay | No leader after 42 terms |
| 3 s vote timeout, retry delay doubles per leaderless term | 8710 / 15973 |
| Also no wait for the sync that marks a saved vote as committed | 4455 / 10749 |

The last change removes a sync between winning and the first heartbeat, during which the followers' timers kept running. It is safe because the vote itself is already durable.
