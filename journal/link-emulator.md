# The link emulator

## Problem

The emulator must exercise real congestion control across processes, with an error well under 1 ms a hop, while up to
640 processes share 32 cores. Figures are from `link_benchmark` on a shared, overloaded virtual machine. CPU figures
drift by a third between runs, so each pair was measured side by side unless stated.

## Design

The sender computes when each datagram leaves its uplink, and transmits a batch of up to ten at once with that time in a
header. The receiver adds propagation and its downlink, and holds the batch on a `timerfd`. Only one timer contributes
error, and Tokio's millisecond timer is not involved. On one host the header's send time also cancels the time spent in
the socket. QUIC's endpoint task polls the emulator, so it has no thread.

A single message arrives 0.3 to 0.4 ms late (median; the 99th percentile is 3 to 7 ms under this load). The last message
of a burst is 0.2 ms late. The first is 1.5 ms late, mostly because it ends inside a batch.

## CPU time

The expectation was 3 to 5 CPU seconds per GB, as on unshaped loopback (4.7 to 5.1). A shaped link takes 18 to 29. At
100 Mbit/s every batch is a wakeup with cold caches: a pair of nodes made 4,300 context switches a second, 44% of the
profile was in the kernel, and encryption was about 3%.

| Option | CPU s/GB before | After | Decision |
| --- | --- | --- | --- |
| Deliver bare acknowledgements in groups of 4 ms | 30.4, 32.6 | 26.6, 27.4 | Kept. Uplink estimates spread from 1% to about 5%. |
| Take the socket out of the reactor while the timer is about to fire; continuous traffic | 19.6, 21.0 | 18.8, 19.7 | Removed |
| The same, on the chain | 23.5 | 25.4 | |
| `coalescing_delay` of 5 ms | 22.6, 21.5, 25.9 | 17.9, 16.5, 18.8 | Off: it adds 2 to 3 ms to a burst's first message, which can accumulate over a pipeline. |
| Datagrams above 1,472 bytes | | | Not possible: iroh does not expose QUIC's maximum payload size. |
| Fewer acknowledgements through the ACK frequency extension | | | Panics; see [congestion-control.md](congestion-control.md). |

Another wrong guess was that batching would appear by itself on a saturated core. Five pairs pinned to one core still
took 17 CPU seconds per GB.

## Idle CPU

An idle node with 30 connections used 0.9% of a core, or 5.8 cores for 640 nodes. The profile showed hole punching: with
no candidate address, iroh retries it every 100 ms on every outbound connection. Giving the emulated endpoint one
candidate, which it has no transport to probe, cut this to 0.3% (consecutive runs). The rest includes iroh's keep-alive,
whose interval cannot exceed 5 s.
