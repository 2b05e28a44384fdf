# Why single transfers took seconds

## Problem

In `uneven`, single transfers took 5 to 16 s while processors and uplinks were mostly idle. A temporary patch logged every
tensor's send and receive time, and each path's window four times a second. The run had 96 nodes with emulated passes on six
cores of a loaded machine.

The slowest transfers were all reductions between replicas of one stage. One between two 200 Mbit/s nodes took 27 s. Its path
had a window of 6 KB and an estimated capacity of 0.2 Mbit/s, and had never seen congestion.

## Cause

A path's capacity is the highest lower bound, once three faster trains have failed to raise it. A train counts as faster if it
was sent 30 ms sooner than the bound allows. Any burst whose acknowledgement is 30 ms late meets that test, however short it is,
and a new path's delay includes 25 ms for a delayed acknowledgement. A few kilobytes of control traffic therefore fixed the
capacity at 0.2 Mbit/s. The window then allowed only short trains, so it took 5 s of continuous sending to reach 30 KB. A path that
carries one reduction a step recovered only over several steps, and a step waits for the worst of its hundreds of paths.

The node's own estimate had the same fault at startup. A 200 Mbit/s uplink counted as 4 Mbit/s, and recovered within 4 s.

## Options

| Option | Verdict |
| --- | --- |
| No capacity for a path | Removes the waits: the worst path's 90th percentile fell from 27 to 4 s, on 12 stages. A slow downlink would overflow about once a second |
| Use the capacity only after heavy loss or a standing queue, for 20 s | A standing queue takes two rounds to detect. Behind a deep buffer, a simulated 10 Mbit/s peer held 3 MB for seconds |
| Also after any delay above 250 ms, until the bound grows by a quarter, and never below 64 KB (**kept**) | A false limit ends with the first full window, so it needs no timeout |

A declared `--uplink` is now also the first estimate, which removes the slow start of each process.
