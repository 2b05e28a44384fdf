# Slow nodes must not set the pace

## Problem

A replica that ran half of each second, or answered 5 s late, looked healthy. The failure detector adapted to its gaps,
the planner read the lower quartile of its job times, and no job was a step late. A delayed node also made handshakes
time out, so the rule for broken links quarantined 28 to 40 nodes where 16 were slow.

## Options

Only the last was built.

| Signal | Verdict |
| --- | --- |
| Lateness of tensors | One slow replica makes its whole route late, and an excluded replica yields no more evidence |
| QUIC's smoothed round trip | Its first sample arrives 5 s late, and it averages pauses away |
| Heartbeats: an echoed clock, their gaps, and each node's own pauses (**kept**) | It continues without work, so no trial readmission is needed |

## Result

16 x 4 nodes on an 8-vCPU VM, development profile, 100 Mbit/s and 80 ms, 8,192 tokens a step, synchronous steps of 1.5 s.
Latency binds, so three replicas are as fast as four. A run that is bound by compute or uplinks would lose a quarter.
The figures are throughput from 15 to 50 s after the fault began, against the steps before it. Lists are alternating runs.

| One replica in every stage | Before | After | After, first 15 s |
| --- | --- | --- | --- |
| Leads and coordinator, paused half of each second | 51, 48, 50% | 98, 101, 101% | 82, 78, 86% |
| The same, 2.5 s of delay each way | 3, 8%; 18% on another VM | 101, 100, 101% | 79, 81, 65% |
| The same, 5 s on receiving | 17% | 102% | 88% |
| The same, 5 s on sending | 5% | 101% | 90% |
| Random replicas, paused | 54% | 98% | 80% |
| Random replicas, delayed | 11% | 97% | 86% |

Each run had 16 quarantines, or 32 when the paused coordinator's successor repeated them. Where the timeline was read,
delayed replicas were available 5 to 7 s after the fault ended, and paused ones after 12 to 15 s.

The transfer away from a weak uplink is tested only in the simulator.

## Failures and wrong guesses

- **Followers returned to a delayed lead** when its old heartbeats arrived. Its old reports then accused them: 37
  quarantines, and 38% in the first 15 s. A lead that has timed out now leads again only once it is available, and a lead
  whose links are all slow accuses nobody. Together these gave 16 quarantines and 78%.
- **Hysteresis at half the threshold** was removed without a measurement. By calculation it turned any single outage
  into a quarantine. The quarantine's growing duration does that job.
- **A consensus leader that sends but does not receive** would prevent elections. openraft's `quorum_loss_probe_interval`
  was not tried, because it goes quiet whenever the lease expires, which long round trips cause in every cycle.

## Joiners

One run each, with 100 Mbit/s donors.

| Joiner's link | Stage width; step | Result |
| --- | --- | --- |
| 100 Mbit/s, 700 ms | 128; 0.29 s | Caught up in 16.5 s |
| 8 Mbit/s, 80 ms | 128; 0.29 s | Caught up in 5.6 s |
| 20 Mbit/s, 80 ms | 512; 0.52 s | Caught up in 39.6 s, on a full link |
| 3; 8 and 2 Mbit/s, 80 ms | 128; 512 | A full link for a minute without catching up. The step rate stayed the same |

A donor that sends only 0.8 Mbit/s **was not reproduced**, so the uplink estimator is unchanged. A simulator seed showed
another cause of slow transfers, after these runs. A pushed chunk could overtake its offer, which used the control
stream. It was dropped, and then awaited for 4 s. That learner stalled 18 times in 87 s and never caught up. Pushed
offers now share the stream of their chunks.

## 64 processes a core

This attempt failed. [overload.md](overload.md) continues it.

With 8 x 64 nodes on 8 vCPUs, in the development profile, a node's main thread used 1.2% of a core, or three quarters of
the machine in all. The median wait for a core was about 12 ms, and rose to 90 to 150 ms in the collapse. Leads then time
out, dozens of replicas take over, and each dials its stage and the previous one.

The profile is flat: kernel 17 to 24%, QUIC 11 to 16%, allocation 10%, TLS 10%, zstd 4%. The ledger's serialization was
a suspect, but all of serde is 2% of the machine. The coordinator was not profiled alone.

Failure timeouts now grow by up to 10 s with the lateness of a node's own timers. One run each:

| Nodes, vCPUs | Fixed timeouts | With the margin |
| --- | --- | --- |
| 32 x 64, 32 (Zen 3, release) | In 110 s: 16,775 takeovers, 3 elections, no seed proposed | In 170 s: 6,430 takeovers, 9 elections, 463 quarantines, seeds proposed; three steps not finished |
| 8 x 64, 8 | In 150 s: 7 to 9 elections in three runs; one of them saved a step | In 150 s: 3 elections, no step |
| 32 x 16, 8 | Formed in 23.5 s; four steps in 23.7 s | Formed in 17.4 s; four steps in 33.8 s, with 8 quarantines |

The margin damps the collapse, but does not prevent it. At this load, healthy nodes are also reported as slow. Untried:
sending seeds through the previous stage's lead, fewer heartbeats under load, and a higher priority for leads.
