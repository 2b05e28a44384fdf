# Voters with empty, old and corrupt disks

## Problem

Raft assumes that a disk never goes backward. Volunteers wipe disks and restore backups. Such a voter can vote twice in a term, acknowledge a deposed leader, or complete a quorum that lacks a committed entry. Yet a restart of the whole cluster must need only a majority, and a bare majority cannot tell an old disk from a current one.

## Options

Only the last was built; the others were rejected by argument.

| Option | Why not |
| --- | --- |
| `allow_log_reversion` alone | Keeps the leader from panicking, but the voter still votes with what it forgot. It stays on only as a backstop. |
| A new Raft ID at every restart | Safe, but a whole-cluster restart would have no voters, and a restarted node could not vote until it was promoted. |
| Always wait for reports that intersect every quorum | Needs both other voters out of three, so a majority is not enough. |
| Inquiry with a timeout, vote floors, and a new ID on evidence | Chosen. With all voters up it adds one round trip to a restart. |

Related decisions:

- **Bootstrap needs every first voter.** With a majority, a wiped voter and one that never started form a second group. All first voters use nonce 0, so their first membership entry is identical without agreeing on random nonces.
- **`sequence.log`.** A corrupt record and a torn tail look alike. Treating both as data loss would disqualify every voter that was writing when the power failed. An unsynced note after each sync separates them without a second sync. If the power loss takes the note too, the disk is handled as an old one.
- **One log file.** Snapshot, vote and entries are replaced by one rename, so no crash can leave them inconsistent with each other.

## Wrong guess: the witnessed index is enough

The first version took only an index from the witnesses. A scripted test showed the gap: an isolated leader keeps appending, so its log becomes longer than the witnessed index while lacking the witnessed entry, and an old disk then completes its quorum. Witnesses now also report the coordinator's term. For that to be a sound floor, a member names a leader only after an entry of its term is committed.

## Does each mechanism matter?

We disabled one mechanism at a time and ran the disk-fault tests and 12 random schedules.

| Disabled | Scripted tests that failed | Random schedules failed |
| --- | --- | --- |
| Sync before acknowledging | 6 | Yes, the first |
| Inquiry | 3 | No |
| Vote floor | 2 | No |
| Sequence numbers in messages | 0, then 2 | No |
| Adopting the reported term | 0, then 1 | No |
| Witnessed term | 1 | No |
| `sequence.log` | 1 | No |
| Bootstrap by all voters | 1 | No |

Two mutants survived at first. One exposed a product bug: a restarted voter reported the role `Learner` for its first 50 ms, which satisfied the test that waited for a rejoin. The other needed a new test, in which an old disk meets a deposed leader.

Random schedules are weak at old disks, because harm needs several faults to coincide. After we made half of the disk faults also restart every node and isolate the leader, disabling the inquiry failed 2 of 100 schedules. The scripted tests carry most of the weight.

With everything enabled, seeds 0 to 1299 (78,000 faults, of which 4,201 wiped, corrupted or rolled back a disk) produced no conflicting commit, lost entry, panic or stall.
