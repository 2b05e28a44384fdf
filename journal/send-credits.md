# Send credits and chunked tensors

A tensor had to fit one 32 MiB message, and a queue dropped whatever exceeded 128 MiB a peer. One sequence of 4,096 tokens
at width 4,096 and 16 bits is just above 32 MiB, so that run formed and never saved a step. Figures are from
four cores of a shared machine at a load average of 40 to 70, with development builds except for the released binary.

## Where a message waits

| Option | Verdict, without building the rejected ones |
| --- | --- |
| Larger queues | They hold encoded copies, and cannot withdraw the messages of an aborted step. |
| A send that blocks the event loop | One slow peer would stop heartbeats. |
| Credit messages from the receiver | They need recovery after every lost connection. QUIC's flow control already carries the receiver's state. |
| Credit from the local transport (chosen) | It cannot be lost. A waiting message shares the buffer that the step retains for repairs. |

Credit returns once per 4 MiB, so a 17 KB tensor costs map lookups and no extra input. It returns when a message starts
to be written, so the next large tensor is queued before the link goes idle.

## Receiving

Reserving a message's announced length let four headers block the whole receive budget. Accounting bytes as they arrive
can deadlock instead, when incomplete messages fill the budget. One message at a time may therefore exceed it. Capacity
grows by factors of four toward the exact length.

## Results

| Case | Before | After |
| --- | --- | --- |
| Width 2,048, sequence 4,096, f32 | No step in 30 s; 25 messages dropped | Trains |
| Width 4,096, sequence 4,096, 16 bits; two stages, one block with FFN 32 | Not run | 2 steps of 3 sequences in 33 s, loss 5.55 to 4.08, peak 1.7 GB |
| `link_benchmark saturate --plain`, CPU s/GB, alternating runs | 1.74, 1.71, 1.66, 2.09 | 1.68, 1.63, 2.06, 1.82 |
| One step with 256 MiB of activations a replica at 100 Mbit/s; one run each, side by side | 61.3 s, 1,086 bytes a token, 3.49 GB | 60.1 s, 1,087 bytes a token, 3.49 GB |

The last row was expected to improve and did not. Where the old queue dropped messages, receivers could request them
again long before 128 MiB had drained. Peak memory is not set by the queue either: a replica still retains its tapes and
every tensor of its share until the save.

## A second way to lose a backlog

Queued messages expired if they were 10 s old at a moment when the peer was unresponsive. On a slow link most of a backlog
is that old, so a pause of a few hundred milliseconds discarded it. The 10 s now start with the outage.
