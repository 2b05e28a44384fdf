# Plain QUIC beside iroh

## Problem

On separate machines a step of 1,048,576 tokens took 7.9 s, against 3.8 s for its bytes and hops, and no experiment had
found the cause. The figures here come from a slice with the same load on each node: 8 stages of 4 replicas on 32 VMs
with two AMD EPYC vCPUs, links shaped outside the product to 100 Mbit/s and 80 ms, and 416 microbatches a replica (64
for the `peer` load). Its propagation is 0.56 s a step, and its limit about 1.8 s. Each figure is the median step of one
run of 5 to 19 steps. Repeated runs differ by about 10%.

A profile of whole machines showed that the step was bound by CPU time, in four places:

| Consumer | CPU seconds a step | Cause |
| --- | --- | --- |
| The test bed's tunnel | 1.35 | About 50 microseconds for each of 26,000 packets |
| The network thread | 0.6 | The same packets |
| Clearing pages | Up to 0.8 | Tapes and messages were returned to the system between steps |
| Passes | 0.55 | |

The guest's scheduler also packs light tasks on one vCPU, so these mostly ran in sequence. The test bed's MTU is 60,000
bytes, which PyTorch's TCP uses, but iroh does not expose QUIC's maximum payload size.

## Options

| Option | Verdict |
| --- | --- |
| Patch iroh | A fork of a large dependency for one setting |
| TCP for peers with an open port | Loses the shared uplink estimate, the priorities across peers and the emulator |
| Bundle datagrams in a custom transport of iroh | Needs a second port, and leaves the cost per QUIC packet. Tried through the emulator's tunnel: 3.37 s to 2.91 s |
| noq, on which iroh is built, for nodes that need no NAT traversal (**chosen**) | Same streams, congestion controller and TLS handshake. It also removed the use of iroh's unstable API |

A first design gave every node both endpoints, with iroh on a free port. That would have kept a peer behind a symmetric
NAT from reaching a forwarded port. It was dropped when the two libraries turned out to accept each other's connections.

## Results

| Change, each on top of the previous | Large batch, s | `peer` load, s |
| --- | --- | --- |
| Start | 3.81, 3.89 | 1.03 |
| The allocator keeps freed memory | 3.37 | 1.09 |
| Plain QUIC with 6,500-byte datagrams, own timers, fused passes | 2.56 | 0.88, 0.99 |
| The last stage holds its gradients ([step-latency.md](step-latency.md)) | 2.59 | 0.94, 0.96 |
| The same with the allocator's default again | 3.01 | |
| 18,000-byte datagrams | 2.29 | 0.94 |
| The same without holding gradients | 2.95 | |

The limit is 21,800 bytes, the most of which three fit one system call. Home links keep 1,452 bytes, so **this gain is
the test bed's and a data centre's, not a volunteer's**. The emulator also keeps 1,452 bytes.

What did not help:

| Variant | Large batch, s | `peer` load, s |
| --- | --- | --- |
| A fixed pacing rate, to rule out the congestion controller | 2.42 | 0.93, 0.94 |
| That with 32,000-byte datagrams | 2.52 | |
| The node pinned to one vCPU (6,500 bytes) | 2.59 | 0.97 |
| Compute threads at nice 0 | | 0.97 |

The search for the path MTU is a bisection that loses three probes for each size that is too large. From 21,800 it would
hold an ordinary link at 1,200 bytes for a dozen round trips or more, so it starts that high only if the kernel's route
has a larger MTU than Ethernet.
