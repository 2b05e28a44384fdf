# The coordinator resigned over its own traffic

**Found by** an independent tester of wide runs. With 1,280 nodes, the coordinator changed every 6 s without a fault.

**Symptom.** With 24 validators and 1.5 Mbit/s in stage 0, the coordinator changed 10 and 11 times in 60 s, and 33 steps were saved instead of 65.

**Cause.** Heartbeats waited behind the copies of each block. The lead reported them as late, the coordinator transferred its role, and the
successor inherited the load.

**Fix.** Consensus messages have a later rank than all other control messages, and leave one at a time, so a heartbeat waits for at most one
block. [Relays](../block-relays.md) also shorten the upload. A coordinator that has received its role by a transfer, and is late within 60 s, keeps
the role for as long as that recurs: it was punctual when it was chosen, so the role is the cause. The same run now has no change and 67 steps.

**Cost.** If such a coordinator really becomes slow in that minute, only a failed round, stalls of its event loop or a weak uplink replace it.

**Test.** The scripted `slow_commits::coordinator_stops_changing_on_slow_uplinks`, which orders each uplink by rank. No test isolates the rule for
transferred roles.
