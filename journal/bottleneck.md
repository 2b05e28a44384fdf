# Naming the bottleneck

## Problem

The dashboard named the stage with the largest planned load, and was wrong in five of seven slow runs. The plan knows neither
downlinks, disks nor round trips, and it never saw the measured step.

## Design

Each replica measures for how long each resource is busy, over whole steps and at least 3 s:

| Resource | Busy while |
| --- | --- |
| Compute | A job that a step may wait for is queued or running |
| Disk | A storage request is unanswered |
| Uplink | The scheduler has granted the link to tensors, at its pacing rate |
| Downlink | A tensor has arrived in part |
| Latency | Not a busy time: the mean round trip to the same and the neighboring stages |

A lead reports its slowest replica, or the median for disks and round trips. The coordinator converts each resource to its part of a
step: round trips add up over the stages and are divided by the depth, and any other resource counts in full only in its slowest stage.

| Option | Result |
| --- | --- |
| The resource with the highest utilization | Not built. In a synchronous pipeline of 32 stages nothing is busy, although compute can be most of the step |
| A trace of the critical path, as in `trace_steps.py` | Not built. It needs every node's events, and cannot tell an uplink from a downlink |
| Reception time alone as the downlink | A slow sender prolongs it too, so it counts only beyond 1.5 times the senders' uplink time |
| `status` polls the coordinator | Not built. The coordinator instead sends its result through the leads every 3 s, so `status` adds no connection or wait |

## Results

`cluster/bottlenecks.rs` slows each resource of one stage in turn. In four stages with steps of about 1.3 s, one run each:

| Stage 2 has | Result over 25 s |
| --- | --- |
| Nothing slowed; steps of 0.23 s | Latency, 177 ms |
| An uplink of 1.5 Mbit/s, declared or not | Uplink of stage 2, 957 to 1,151 ms |
| `--max-upload 2mbit` | Uplink of stage 2, 763 to 788 ms |
| A downlink of 1.5 Mbit/s | Downlink of stage 2, 894 to 1,226 ms |
| An uplink of 1.5 Mbit/s, declared as 100 | **Wrong:** downlink of stage 2, once of stage 1 |

The last case is [fixed](bugs/overstated-uplink-hides-bottleneck.md) by reception times for each sender's stage. A tensor of one packet has no reception time, and the CPU time of the network thread is in no resource.

The plan still carries `StageLoad`, which nothing reads now.
