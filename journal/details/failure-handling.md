# Details of failure handling

The exact rules and measurements behind the [architecture](../../docs/design/architecture.md#failures), as of 0.5.0. Measurements are of earlier builds.

## Heartbeats and reports

Members send a heartbeat to their stage lead in reply to its own, four times a second, and at once when a commit may be
waiting. The lead condenses them into one report, so the coordinator talks to one node a stage. Neither keeps anything
that a successor cannot rebuild from the next reports.

- The lead is the live vetted replica with the lowest rank. A returning replica ranks itself below a working lead. Two
  leads at once are harmless, because acknowledgements are signed.
- A heartbeat carries the new acknowledgements and the oldest unsaved one. One ledger entry saves every step that is ready.
- Outside stage 0, the lead also relays requests for metrics, requests for access and reports of checkpoint files. A member
  whose proposal has had no effect for 4 s sends it to the coordinator itself.
- Nodes find the coordinator by a signed **announcement**, which it renews every 3 s. A certified block proves its term. A member that gets no new
  announcements from its lead, or not the entries that they name, follows another.

## Failures

| Silent node | Timeout | Then |
| --- | --- | --- |
| Replica | The longest of 850 ms, 600 ms plus the round trip, and twice the largest recent gap | One entry moves its work ([local repair](protocol.md#local-repair)) |
| Lead | The same, or 600 ms once another replica has taken over | The next replica in rank leads |
| Coordinator | 2 s after the last block, plus the round trip | The next [block](consensus.md#blocks) names another voter. Leads already report to the two that come first |

Moving a replica's work discards its share of the steps in flight. With steps above 6.8 s, the coordinator therefore first
waits for a **grace period**: an eighth of a step less 850 ms, and at most 60 s. That covers a silent or lagging replica, whose
outages add up within a step, a silent stage and a broken link. A replica that leaves, restarts or reports a failed disk
loses its work at once. Until a coordinator has seen two saves, it predicts the step's duration from the reported speeds.

The first three replicas of each stage stay connected to the coordinator, and every replica to its neighboring stages
if they have at most eight replicas, so a failover needs no handshake.

A replica that is absent for `membership.eviction_timeout` leaves the replica set, provided that a majority of the new set
holds the saved version. A validator stays while its [votes arrive](consensus.md#objections). A member that the ledger does not record as a holder signs that it is one. While a run forms, vetted volunteers beyond its slots stay queued as **spares**. One replaces a
dead replica at once, and a member that never registered after 10 s.

Absent validators are evicted sooner when the committee's margin is small: after a quarter of that timeout, and at least 10 s, if several
of them have used more than half of the third that may be absent; and after 10 s if a departure would exceed that third.

A new coordinator continues these timeouts. Each lead reports for how long it has reached a coordinator but not the member, and the
coordinator believes that for no longer than its ledger has shown the member as not live.

A write that lasts 20 s, plus its size at 5 MB/s, counts as a failed disk until it finishes. The timeout grows to twice the longest recent write.

A stage that has lost its majority **shrinks** to its survivors after a quarter of that timeout, and at least 10 s. Two vetted operators and a
majority of the new set must have signed that they hold the saved version, and the entry aborts the attempt. Replicas that are still reading their
disks count as lost, and return as learners ([journal](../lost-regions.md)).

## Departures and removals

The coordinator evicts a leaving or removed replica once the members that stay are a majority of the new set and hold
the saved version.

A vetted holder exits only on a ledger that shows its own departure and passes a read barrier. It requests that barrier once it has
had a coordinator for 5 s, so that the ledger has the failures of an earlier outage. It then asks the members on which it relies whether they
are present. The coordinator does the same before it evicts a leaving validator or proposes a removal ([journal](../departure-rule.md)).

| Case | Rule |
| --- | --- |
| The set would have fewer than two operators | It keeps as many departing replicas as that takes |
| The running validators would be two thirds or less of the committee without a leaver | It stays and votes |
| A leaver has a checkpoint's last reachable copy | It stays a replica until another member has downloaded it |
| A leaver or the target of a removal or revocation is a dataset's last source | It stays a replica until another member has a whole copy or a URL that serves it. The last source of a further dataset, or one leaver with a partial copy, stays only if the other voters are a majority. |
| A removal or revocation would take the last copy of the saved version or a checkpoint, the validators' quorum, or the two thirds of a committee that counts on the target | The coordinator withholds it, and `status` on the coordinator and on the submitting node says so |
| The target has sent no heartbeat for the eviction timeout | Its copies and its signature are given up. Only the quorum still delays the removal |
| A third of a committee has been absent for the eviction timeout | Admission is stopped with the target too, so it delays no removal. A leaver still waits, because the absent validators may return |
| The target runs, but withholds a dataset | The removal waits until the founders give another member a copy, or replace the dataset for all steps |
| A stage has no available replica | Its vetted learners are sources too, such as a member that returns with the saved version or a backup |

## Broken links

| Cut off from each other | Response |
| --- | --- |
| The coordinator and a lead, or a whole stage | After 800 ms the lead also reports to other voters, two at a time. Any live one **relays** the reports, if necessary through up to two more, and the entries back. Proposals take such a detour too |
| The coordinator and most of stage 0 | After 5 s, the validators [replace](consensus.md#objections) it |
| Two validators | The others relay their votes |
| A lead and part of its stage | Each part has a lead. After every 8 s without a save, a lead ranks itself lower, until a replica that hears both parts leads |
| Two replicas that exchange tensors | After 5 s, the end with more broken links is quarantined, an open member first. If both are the last workers of their stages, a connected pair replaces them |
| A seed's proposer and part of the previous stage | After 2 s, that stage forwards the seed within itself |

`status` on either end names the peer that it cannot reach. A path that carries heartbeats but no datagrams of 1,200 bytes, QUIC's minimum,
counts as [withholding](#quarantine). Until that quarantine, `status` on a waiting replica names the sender of the result that it lacks, once the step
has made no progress for 10 s and has lasted three times as long as recent ones.

## Quarantine

A **quarantined** replica gets no microbatches or shards, but follows the saved version and votes. The ledger records the
cause. `status` on that node explains it, and `status --json` lists it as the member's `quarantine`.

| Cause | Evidence | Ends after the last evidence |
| --- | --- | --- |
| `straggler` | For 1 s and at least a quarter of a step, its round trip exceeds 750 ms or its outages a quarter of the time, and that is three times the stage's median | 5 s for every eight members of its stage, and at least 5 s |
| `straggler` | Its oldest job is older than 2 s and than all steps in flight, while half of its stage is prompt | 30 s |
| `unreachable_member`, `unreachable_peers` | A link to it, or from it, is broken | 30 s |
| `withholding` | Its [results or their proofs](verified-work.md#withheld-work) do not arrive | 150 s, and about four times as long after each recurrence, up to a day |
| `missing_input` | It lacks the training data or the memory for a microbatch, and another vetted replica does not. Such a learner still becomes a replica | At once |
| `verdict` | Its stage has [contradicted](verified-work.md#verdicts) a result | Never; it is removed |

For stragglers and broken links, each recurrence doubles that time, up to 160 s. With steps above 15 s, that limit and the 30 s after a late job grow in
proportion. A straggler keeps its work if the remaining replicas would be no quorum,
or if their measured speeds predict a longer step. An end of a broken link, or a replica whose job is 15 times too old,
keeps it only as the last of its stage.

If no vetted replica of a stage has the data or the memory, only training waits: the replicas stay available for serving,
rotations continue as in a pause, and the `status` of every node names the stage and what it lacks.

A slow lead ranks itself below another replica, but keeps the role if it returns because every link of the stage is slow.
A slow coordinator transfers the leadership to the voter with the best
uplink. After 10 s it also does so if its own uplink is below 25 Mbit/s and that voter's is 2.5 times as fast, or if
its writes of votes take 150 ms and four times as long as that voter's. The disk decides first. One that is quarantined for broken links transfers it at once if its blocks take a second.
A coordinator whose event loop stalls repeatedly for 15 s is slow too. No voter that
has had such stalls in the last 5 min receives it that way.

## Overload

A node whose timers keep waiting for a core derives a **timeout margin** of up to 10 s from their lateness. A long queue
on its uplink gives it one too. A stage shares its lead's margin, or its members' median if that is longer.
The margin extends the timeouts of failures, rounds and
retries, and a quarter of it is added to the interval between heartbeats and reports. While most of a stage has a margin,
no member counts as slow.
