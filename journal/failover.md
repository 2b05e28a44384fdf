# Failover on long links

## Problem

With round trips of 80 to 180 ms, a lost lead or coordinator delayed a save by up to 4 s. The target is 2.5 s. Most of
the excess was fixed timeouts in sequence, and handshakes that began only after the failure.

## Changes

- The election timeout follows the gaps between the leader's heartbeats, from 0.7 to 1.5 s.
- Leads also report to the two voters that campaign first, so a new coordinator can save at once.
- Connections that a takeover or a repair needs are opened in advance.
- One entry saves every ready step, so a backlog of ten steps costs one commit. Heartbeats carry only new
  acknowledgements and the oldest unsaved one.

They were not measured separately.

## Measurements

Four replicas a stage on one 8-vCPU VM; three regions with round trips of 80 and 180 ms, 100 Mbit/s, 0.5% loss; 8,192
tokens a step. Every 20 s a replica, a lead or the coordinator is killed, 12 times, and restarts 8 s later.

With 16 stages, each of three VMs ran both versions once:

| | Median save interval | Longest save interval |
| --- | --- | --- |
| 0.2.0, release profile | 1.17, 1.14, 1.24 s | 3.93, 4.04, 3.77 s |
| This version, development profile | 0.32, 0.39, 0.36 s | 1.78, 2.15, 2.17 s |

This version also has more steps in flight, which explains the medians and part of the longest intervals. One earlier
run of it had an interval of 2.58 s after a replica's death, so the target has little margin.

In three more runs, every round trip grew by 180 ms, twice for 15 s. No replica lost its work, no election followed, and
the longest interval was 1.64 s. In one run, one replica began to act as a second lead.

The first step fills the pipeline, takes 4.4 to 5.6 s, and is not counted.

## Failures and wrong guesses

- **The return of a node cost more than its death**: 2.5 to 3.9 s in the first version. It displaced the working lead, got
  work before it had connections, and its peers still used the connection to its previous process. A returning replica
  now ranks itself below the lead and connects when it registers, and a stale connection is probed.
- **A failure timeout of 750 ms** declared paused nodes dead repeatedly. It stays at 850 ms.
