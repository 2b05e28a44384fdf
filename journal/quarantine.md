# Who gets no work

## Problem

Three rules excluded a replica independently: late heartbeats, a late job, and a broken link. Each marked it as
unavailable, which also removed its vote. None asked what the stage would do without it. Successive stragglers could
therefore take a stage's majority, and the run stopped although every process was alive. Excluding the fastest machine
of an uneven stage made the others late in turn.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Limit each rule to a minority | Three minorities are a majority, and a minority can hold most of a stage's capacity |
| Let the planner give a straggler no microbatches | A plan takes effect steps later, and cannot unblock the step that waits |
| The rules only name suspects; one component selects among them (**kept**) | It sees the whole stage, so it can check the quorum and predict the step time |

`Member::quarantine` separates "gets no work" from "is dead". A quarantined replica catches up, acknowledges and votes.
Because the cause is in the ledger, the node can explain its state, and a new coordinator continues the quarantine
instead of repeating the stall.

## The prediction

A straggler loses its work if the others are a quorum, and their measured compute and upload times fit into the present
save interval. A single late save counts only up to twice the stage's busy time, because a takeover causes one too. A
broken link or a hung job blocks the step entirely, so any remaining replica is a gain.

The prediction ignores latency and the reduction. It can therefore exclude a replica for no gain, but it does not keep
one whose removal would clearly help.

A job is late when it is older than all steps in flight. The earlier limit of one step would accuse every replica of a
deep pipeline, whose queues hold the jobs of several steps.

## Result

`uneven` with 8 stages on 8 vCPUs saved 128 steps in 200 s without a quarantine (one run, development profile).
Successive stragglers in one stage are tested in the simulator only.

## Long steps

The [rehearsal](rehearsal.md) had steps of 82 s and timeouts of about 1 s. Healthy replicas were excluded for silence, for a
lag of 2 s after a save, and for late heartbeats. Most were available again within a second, but their shares stayed inactive
in the running plan. That probably also explains the run's one abort. Stage 2 had lost ten members that way, and the abort came
0.6 s after the last returned, which is the planner's settling time. A plan with fewer than half of the available replicas is replaced
from the oldest step, which restarts the pipeline. The histories do not record plans, so this is an inference.

| Option | Verdict |
| --- | --- |
| Add the step's duration to every node's timeout margin | It also slows heartbeats, elections and takeovers, which cost little when they are false |
| Give a returning replica its share back | Its peers' sums already contain some of those microbatches, and a sum cannot be split |
| The coordinator delays the exclusion (**kept**) | One place covers silence, lag, silent stages and broken links, and needs no new message |

The grace period is an eighth of a step. That fraction is a judgment: a real crash costs that much more, and the rehearsal's
outages were shorter than an eighth of its fastest step. Outages add up within a step, because a replica that is heard for a moment
every few seconds would otherwise keep its work. A lead's report of split votes aborts nothing while an available replica is unheard.

In scripted steps of two minutes, a silence of 4 s, an update that was 5 s late and a link that was broken for 9 s each
excluded a replica without the grace period, and none with it. The effect on a rehearsal's step time was not measured separately.

## Failures

The simulator found these:

- A quarantined replica missed the seed of a fold, because seeds went only to available replicas.
- Broken links are reported one by one, so the healthy end is sometimes quarantined. That could leave the two faulty
  ends as the last workers of their stages, for good. A pair without a broken link now replaces them.
- A suspect that kept its work as the last of its stage still counted as excluded, so the other end was never suspected.
- When a job was late on every replica, the last to finish it counted as a straggler. Its peers' delays are now their
  maxima over 2 s.
