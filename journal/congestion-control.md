# Congestion control and priorities

## Problem

A step is 62 sequential hops. On each, a node that has been idle for over a second sends 1 to 7 MB, which takes about as
long as one to seven round trips. A millisecond of delay per hop costs 2% of throughput. Heartbeats time out after about a
second, and share an uplink that may be 10 Mbit/s with tensors for 20 peers.

All figures come from `link_benchmark` on a shared, overloaded machine. The tables of the final comparison are in
[docs/network.md](../docs/network.md).

## Options

| Option | 50 messages, one peer | 400 messages, two peers | 0.5% loss | 10 Mbit/s, 20 peers |
| --- | --- | --- | --- | --- |
| CUBIC, 256 KB initial window | +26 ms | +10 to 12 ms | 2.4 Mbit/s | 52% loss |
| BBRv3, 256 KB initial window | +0.5 to 1.6 ms | +64 to 73 ms, 11% loss | 32 to 83 Mbit/s | 73% loss |
| One estimate per uplink (chosen) | +0.5 to 1.8 ms | +0.4 to 1.1 ms | 95 Mbit/s | 8 to 14% loss |

The guess that BBR would lose on the simple chain through app-limited samples was wrong: after its first burst it ties.
It loses when connections share the uplink, because each believes that it owns the link. No per-connection controller
can order traffic across connections either, since the queue forms in the modem.

So the queue was moved into the process. A scheduler releases slices by priority at the estimated uplink rate. The
estimate comes from packet-train dispersion: packets of all connections are binned by send time, and the growth of
queueing delay between bins gives the delivery rate. That works for a burst shorter than a round trip, and for paths
with different round-trip times.

CUBIC remains better on a 20 ms buffer (88 to 95 against 78 to 86 Mbit/s). The likely cause is that the scheduler runs
15 ms ahead, to ride out a descheduled process; that was not isolated.

## Changes, each against the version before

| Change | Before | After |
| --- | --- | --- |
| Limit an unmeasured uplink to 320 KB, and lower the gain from 1.15 to 1.1. Worst heartbeat in the first 2 s at 10 Mbit/s with 20 peers | 1,900 ms | 170 ms |
| The cost of that limit: a node's first burst at 100 Mbit/s | +3 ms | +73 ms |
| Let acknowledgements replenish the limit, so that light traffic on a fast link is not throttled: the first burst | +73 ms | +65 ms |
| The cost of that: the worst heartbeat above | 170 ms | 640 ms (480 to 1,380 in later runs) |
| Ignore delay and loss of paths known to be slow. Worst hop while a 10 Mbit/s peer downloads state | +207 ms | +31 ms (+134 in a later run) |
| Grow on spare capacity, and raise older samples. Mean hop on a 500 Mbit/s link | +67 ms (6 steps) | +42 ms (10 steps) |
| Keep packets with one send time in one bin. The same hop | +135 ms | +18 ms, median +2 |

The unmeasured limit costs about 2 s once per 32-stage run. An active probe at startup would avoid it, and was rejected
without a trial: every node's first connection goes to the same few contacts, so it would measure their downlinks.

## Failures

- **Keeping only samples near or above the estimate** reported 2,800 Mbit/s on a 1,000 Mbit/s link. Selecting by send
  rate instead removed the selection bias, but not this error (3,200): a sample at that rate spans 4 ms, no more than
  the scheduling noise. Longer samples would slow the ramp on loopback, so the error stays.
- **Bins split within a batch.** Acknowledgements find their bin by send time, so part of each batch was credited to the
  next bin. This was harmless until a fix for another 5% bias counted it as loss: the estimate fell to 92% of the link
  and stopped growing, which is the +135 ms above.
- **One history for all paths** would let a slow receiver lower the rate to every peer, so samples are kept per path.
- **Low samples on an overloaded machine** were the suspected cause of first bursts that were up to 730 ms late. A
  sample without signs of congestion now counts as at least 95% of the estimate. The worst first burst in the next three
  runs was 171 ms, but a side-by-side run at lower noise showed no difference, so the gain is not established.
- **The ACK frequency extension** made noq 1.7 panic during a partition, while it wrote a frame past the end of a
  packet. A second loss probe is limited to the size of the first, and the ACK_FREQUENCY frame is written without a size
  check. The extension is off; 24 runs of the random fault test then had no panic.

## Random loss

At 0.2% loss a hop was 40 ms late with every controller, because a loss in the last round trip of a burst costs a
retransmission. A simulation of `uneven` put that at 0.4 to 0.6 s of a 3 s step, without the reduction's two rounds.

| Option | Verdict |
| --- | --- |
| One stream a message | Not built. The lost message is still a round trip late, and a step waits for its last message. |
| Parity in QUIC datagrams | Not built. A datagram is smaller than a packet's stream data, and can share a packet with the data that it protects. |
| Parity below QUIC | Not built. It would work only where this crate owns the socket. |
| An XOR stripe in the stream, read out of order (**kept**) | One lost packet is one contiguous range, so it is repairable wherever it falls. |

`chain --loss 0.2 --nodes 6 --steps 16 --stage-peers 0`, three runs of each side by side, in the development profile on a
loaded machine. BBRv3 never sends parity and tied with the default before, so it is the control.

| Delay of a burst's last message, ms | Mean | Median | Maximum |
| --- | --- | --- | --- |
| BBRv3, no parity | 42, 36, 48 | 41-52 | 87-361 |
| Parity | 11, 12, 12 | 7 | 82-86 |
| No loss | 0.7, 0.7, 1.5 | 0.5-1.0 | 4-7 |

Of the remaining 11 ms, 6 are the parity's own bytes. The rest is probably blocks with two losses and bursts sent before
the third loss was seen. The gain of parity alone in `uneven` was not measured.

## The resulting controller

The node estimates its uplink from the spacing of acknowledgements on all connections, and keeps the estimate while
idle. A burst therefore starts at the link's rate, to any peer. Pacing falls when queueing delay exceeds 10 ms or loss
exceeds 2%. Each path also has a window that shrinks for a slow downlink or a relay. Until the first measurement, 320 KB
may be unacknowledged.

The same estimate is reported to the planner. It needs one burst of about 20 ms at the link's rate. It is too low while
a node's only heavy traffic goes to one congested receiver, and too high at gigabit rates.

### Parity

A node that has lost three isolated packets among its last 10,000 adds an XOR stripe of 1,456 bytes to every 32 KiB of a
`Tensor` message, or of the last 2 MiB of a longer one.
The receiver rebuilds a lost packet from it instead of waiting for the retransmission. This adds 8% to
a 17 KB tensor, so it is skipped while more than 1.25 round trips of tensors are queued.
