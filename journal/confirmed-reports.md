# Reporting only what a restart cannot lose

## Problem

The restart rule loses an entry that only an absent voter and an old disk ever had. Such an entry could be reported: with
stages 1 and 2 and one voter stopped, a deposit of 5,000 printed `Committed`, and was gone after a restart with one old
disk. The simulator avoided the case, because it replaced such an old disk with an empty one.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Wait at a restart if witnesses hold unsaved versions | A training run nearly always has some, and deposits leave none. |
| Apply an entry only once all three voters, or the witnesses, hold it | Covers every output at once, but each commit waits for the slowest voter, and the ledger could not record a lost stage. |
| Gather durable indices in heartbeats, and show a second, lagging ledger | Costs bytes in every heartbeat, and the lag is the sync delay of 1 s plus four heartbeats. |
| A read barrier on demand | Chosen. Nothing in training waits for it, and it sends nothing until somebody asks. |

The first design asked the voters and fell back to all witnesses, which is 620 connections at 32 x 20. But a restart consults
a majority of *every* stage, so enough replicas of *any one* stage suffice, and a node is already connected to its own.

A request names the history digest as well as the index. Otherwise the peers of a forked history would confirm lost entries.

## The ledger's log

A confirmation needs to know what is durable, and the log did not. Under a backlog it skipped entries and rewrote them only
at the next entry. After a failed append it kept appending records that a reader ignores. In both cases the sync before the
deletion of a segment covered nothing. The writer now follows the result of each write, and a deletion waits for it. The
price: a node whose disk is too full for the ledger frees nothing by itself.

## Previous replica sets

A cluster test once trained for 30 s without confirming anything. Only a confirmation retired a stage's previous replica
set, and confirmations ran on demand. A voter that had never been asked therefore still required a majority of a set from
long ago. A scripted test reproduces such a stall. Nodes of stage 0 now confirm each change at once. Doing so on all 640
nodes would cost about 25,000 messages a change, so the others keep the old behavior: with only bare majorities in every
stage, their `status` can warn and their `submit` can report an unknown outcome.

## Confirmed is not current

`usage` printed outdated totals without a notice in 15 of 8,638 reports, just as a partition ended. Peers confirm any
recent ancestor of their ledger, and did so before the node had caught up.

Their replies could carry their own index, but an entry that another stage has confirmed need not have reached this
one. Only consensus orders a read after every commit. The node therefore registers its own incarnation again, which changes
nothing else and needs no new message, and reads once that entry has arrived. It costs one entry for each report.
