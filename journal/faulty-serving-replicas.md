# Replicas that compute NaN

## Problem

A stream whose result was not finite was retried, but nothing changed its route: the faulty replica dropped its streams
and so reported the least load. `tests/python/test_faulty_replica.py` overwrites four weights in the memory of running
nodes. On the first release a request then failed after 30 s while healthy replicas were idle.

## Options

Only the last was built.

| Option | Weakness |
| --- | --- |
| The replica refuses work for a while | One prompt that overflows on every replica stops the stage for everyone |
| The replica reports a high load | Does not cover a replica that sends NaN without noticing, where its successor fails |
| The ledger quarantines it | Any member could take training work from its predecessor by reporting a failure |
| The gateway counts failures, and each stream carries the counts | Each gateway loses one traversal per faulty replica every two minutes |

I first counted a replica and its predecessor equally, because a huge finite input also causes NaN. With 8 of 12
replicas faulty, 20 simulated answers took 22 failovers, and I blamed the healthy replicas' share of their neighbors'
failures. Weighting the replica with the first non-finite output 16 times as much gave 20: most failovers came from
penalties that expired during the test. The weights stay, and the test now requires at most one failover for each faulty
replica within two minutes.
Counts only order the replicas. Silence ranks before them: otherwise a dead replica, which has no failures, would cost
every request a timeout. A gateway computes stage 0 itself, so a suspect gateway routes its tokens within stage 0.

With two of three replicas corrupted in each of three stages, the gateway among them, all 36 answers and a probe had
the bits of the healthy cluster. My first unit test expected no failover after the first answer. That was wrong: a
faulty replica is found only when the load first sends a stream to it.
