# Congestion control and priorities

## Problem

A step is 62 sequential hops. On each, a node that has been idle for over a second sends 1 to 7 MB, which takes about as
long as one to seven round trips. A millisecond of delay per hop costs 2% of throughput. Heartbeats time out after about a
second, and share an uplink that may be 10 Mbit/s with tensors for 20 peers.

All figures come from `link_benchmark` on a shared, overloaded machine. The tables of the final comparison are in
[network.md](../docs/design/network.md).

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

### Parity

A node that has lost three isolated packets among its last 10,000 adds an XOR stripe of 1,456 bytes to every 32 KiB of a
`Tensor` message, or of the last 2 MiB of a longer one.
The receiver rebuilds a lost packet from it instead of waiting for the retransmission. This adds 8% to
a 17 KB tensor, so it is skipped while more than 1.25 round trips of tensors are queued.

## The second estimator

The packet-train estimator above was tuned on uniform links, and failed in three ways on others. `link_benchmark mesh`
reproduced each.

- It never measured a link of 1 or 2 Mbit/s. Its bins expired before a deep queue returned their acknowledgements, and an
  unmeasured node sent at least 10 Mbit/s.
- It read a half-loaded 20 Mbit/s uplink as 82 to 95 Mbit/s when the traffic went to several uneven peers. That is
  probably why the planner gave slow replicas so much work.
- A longer route looked like a standing queue until the base round trip expired, after 30 to 60 s. Each reduction was
  relative to the bytes of the last round, so the window fell to its minimum.

The replacement takes the maximum of lower bounds. An acknowledged packet proves that the uplink carried all earlier bytes
of its train, to any peer, by its send time plus its queueing delay. Noise can only lower that, so no sample has to be
judged. A lasting queue on all paths resets the maximum. Because the uplink is first-in first-out, one acknowledgement also
confirms the earlier bytes of all other paths, which gives a node-wide window that a dead peer cannot block.

Emulated links with 5 ms of jitter and 0.5% loss; one run of 10 s each, development builds, a loaded machine:

| `mesh` arguments | Measure | Packet trains | BBRv3 | Lower bounds |
| --- | --- | --- | --- | --- |
| None | Tensor delay, mean and 99th percentile, ms | 46, 553 | 241, 5,272 | 33, 299 |
| `--downlink-ratio 4 --load 0.8` | The same | 97, 1,233 | 174, 1,847 | 56, 871 |
| `--nodes 41 --max-rate 12 --downlink-ratio 4` | The same | 16, 191 | not run | 16, 195 |
| `--nodes 4 --load 1.1 --max-rate 500 --downlink-ratio 4` | Payload, of 370 Mbit/s | 308 | 274 | 339 |
| `--nodes 2 --rates 100 --rtt-increase 90` | Payload, Mbit/s | 12.5 | 96 | 95 |
| `--rates 1,2 --buffer 4000 --load 1.5 --downlink-ratio 10` | Heartbeat delay, mean and maximum, ms | 1,718, 7,827 | 1,675, 7,254 | 53, 718 |

On eight separate machines, in the three alternating runs that [network.md](details/network.md#speed) describes. The
new build also has the changes of [packet-cost.md](packet-cost.md).

| Controller | Mean delay, ms | 99th percentile, ms | Estimates of 20 and of 50 Mbit/s |
| --- | --- | --- | --- |
| Packet trains | 61, 72, 64 | 499, 790, 464 | 29 to 34; 61 to 92 |
| BBRv3 | 534, 315, 499 | 5,516, 3,043, 6,309 | none |
| Lower bounds (**kept**) | 44, 38, 41 | 268, 257, 261 | 19 to 21; 49 to 51 |

With up to 60 Mbit/s a node, an early version tied with the old one in a single run (83 against 78 ms). The price of the
window is a slow start: a process's first burst of 850 KB ends 320 ms late instead of 56, and its second about 30 ms.

What failed:

- **Raising the gain with the time since the last congestion** made every burst after an idle period overshoot: 105 ms of
  queue instead of 60. It now rises with the bytes sent.
- **Draining for a fixed 200 ms** never emptied the queue, so base round trips rose by 80 ms in 200 s of simulation.
- **Paths with only heartbeats** have a base that includes a delayed acknowledgement, so their bounds were not bounds:
  lightly loaded nodes reported up to twice their uplink. Such a path now adds that delay.
- **Pacing each path at 1.3 times its own capacity** was expected to stop the losses at slow downlinks. The mean delay was
  46 against 44 ms with 1.8% loss either way, probably because several senders cause them together.
- **A token bucket** of 250 ms passes every short train at line rate. The estimator ignores short trains once it has
  twice fallen to the same rate. The worst queue at 2 Mbit/s went from 1.2 to 0.8 s, in one run each.
- **Late losses** were blamed for estimates of up to 2.4 times the uplink with 40 peers, and then jitter. Neither
  correction changed them. Ignoring each path's first eight samples, which may all be queued, lowered the worst to 1.45.
- **A queue on the reverse path** shrank the window, although no reduction relieves it: a simulated path carried 29 of
  40 Mbit/s. Delays below 250 ms now leave a window of 70% of the path's peak rate.
- **MTU probes** bypass congestion control, and a jumbo search sends 190 KB. A coordinator on 2 Mbit/s with 32 connections
  saved no step in a minute. With probes admitted only within the node's window, and no growth of that window behind a
  long queue, it saved six.

On real sockets behind `tc tbf`, 16 stages of 2 replicas at 1 Mbit/s with a 4 s queue, one run of two minutes each: 0.2.0
saved 3 steps, filled the queues and changed its coordinator. This build, with its other changes, saved 11 with one
coordinator and at most 0.2 s of queue.

## Reductions and later steps

A separate priority for reductions was rejected without a trial. A replica's input gradients would wait behind its own
reduction, which takes 20 s in a large stage, so the stages would reduce one after another. It would also have needed a new
stream that older nodes refuse. Ordering by step keeps the order within a step and changes nothing on the wire. Its own
gain was not measured.
