# The dashboard

## Design

The gateway receives a typed `Overview`, not the node's whole status. The first plan was to serve the status as JSON,
but then any field added later, such as an address, would become public by default. A browser test checks that the
only long hexadecimal strings in the public data are the nodes' identities.

The curves are recorded by the node that serves them, in at most 512 points, because the ledger must not grow with the
step count. They restart with that node. The page polls once a second: at 192 nodes the overview is 77 KB and took
1.3 ms to serve.

## What the screenshots changed

| Screenshot | Finding | Change |
| --- | --- | --- |
| 640 processes, forming | The epoch's age read "92 s of 30 s" before any weights existed. | A Forming state; history starts at the first save. |
| 192 processes, stage 17 killed | The bottleneck named stage 16, the first stage without a majority. | It names the most depleted stage. |
| the same | 25 s after the kill, throughput still read 957 tokens/s, because the rate decayed as 1/t. | It reaches zero one window after a save is overdue. |
| the same | Four live replicas of stages 16 and 18 were marked unavailable. | A failure detector problem, not the dashboard's. |

The grid at 32 x 20 was checked with generated data and with a real cluster during formation. Limited to 6 cores of a
shared machine, 640 processes did not finish joining in about 3 minutes, in two attempts. With the whole machine they
formed and trained within a minute, and the grid read well both healthy and with stage 17 killed.

## Faults from a second test

| Finding | Cause and change |
| --- | --- |
| A volunteer's page showed "Waiting" for 52 s after a restart of `local`. | The restart had reset the coordinator's rotation clock, which the ledger's epoch start has fixed. The page now takes the epoch's age from there too. The same restart then showed no wait in 70 s. |
| Missed steps looked like a collapse of throughput. | They are a gap now. The first version passed its test, but a screenshot after SIGSTOP still fell to zero: the resumed node applied one step before the jump. No rate is drawn for 2 s after an interruption. |
| A volunteer without a network blamed stage 0. | Connections stay open for 40 s, so their count says nothing. Five seconds without a received byte now name the node's own network. |
| Customers read about stages and ledgers. | Rewording each cause would lose it for the founders. A 503 has one plain `message`, and the cause in `detail`. |
