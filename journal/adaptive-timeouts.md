# Timeouts that adapt across heights

## Problem

Tendermint's timeouts grow within a height, but this ledger's later rounds are empty, so [a slow entry never
committed](bugs/slow-entry-never-commits.md). The [exact rules](details/consensus.md#timeouts) are local, and safety does not depend on them.

## Decision

**Only an expired timer raises the limit of a timeout. Measurements move it within that limit.**

| Option | Result |
| --- | --- |
| Follow measured delays in both directions | Not built: a coordinator that is always just in time would slow the run without a limit, and one slow coordinator would keep its role |
| Halve after fast entries, never after empty blocks | Not built: a paused run has no entries, so every crash would double its failover for good |
| Double on an expiry, and halve after 8 heights, down to the recent need | Chosen |
| That need as the block's duration | 80 validators at 1 Mbit/s changed their proposer again after the decay. It is now twice the duration, or four times the proposal's lateness |
| Nothing but an expiry raises it | With random writes of up to 6 s, it stopped at 3.5 s while blocks took 14 s, and a rare delay changed the coordinator after 25 minutes. Consecutive slow blocks now raise it by up to three further doublings; with two, writes of 2 s still caused a late change |
| Fixed polls and answers | **Collapsed:** 8 validators at 1 Mbit/s committed 2 entries in two hours, because every poll queued another copy of the block. A peer now gets one copy for each timeout, and polls slow down with the blocks |

The wait for a relayed quorum has its own extension. Its expiry fails no round, but makes every validator broadcast its votes, which kept an
overloaded committee overloaded.

An entry has as many saves, registrations and other commands as the uplink sends to the relays in 250 ms, and fewer after failed rounds. The other
commands wait in the coordinator's queue, which now holds one copy of each.

## Measurements

| Case | Before | After |
| --- | --- | --- |
| Real processes, 3 x 3, syncs of 2.5 s in stage 0 | No entry in 100 s, 41 changes | Two steps in 15 to 18 s, one change, in three runs |
| Real processes, 80 validators at 10 Mbit/s, eight pending saves | One step in 75 s, 13 to 15 changes | Six or seven steps in 6 to 8 s, in three runs. The one change is the test's pause |
| Scripted, 3 x 3, writes of up to 4 s in stage 0, changes in eight periods of 160 s | 50 to 57 in each | 5, 1, then none |
| Scripted, 28 validators, 120 kbit/s in stage 0, second minute | No step, 22 changes | About 15 steps, no change |

The first two figures before the change are the testers'.

## Cost in failover time

| State | Failover in the [engine's simulation](block-relays.md#measurements) |
| --- | --- |
| No recent expiry | Unchanged: 2.37 s with 16 validators |
| Within 8 blocks of another failover | 0.5 s more, by the rule |
| Syncs of 2.5 s everywhere, where no entry committed before | 24 s with 12 validators and 30 s with 80, where a block takes 8 and 10 s |
| After an overload | The extension lasts for one to two minutes in a busy run, and up to 20 in an idle one. Entries commit at full speed meanwhile |

## Not solved

Heartbeats and reports still have a margin of at most 10 s, so [longer delays](bugs/false-failures-under-overload.md) still mark live replicas as
failed. The engine itself commits with delays of 30 s.
