# The CPU cost of a packet

## Problem

With eight steps in flight, one-core nodes were bound by CPU time at 27 Mbit/s each way: 27% of the core went to the network
thread, 28% to the test bed's tunnel and 13% to passes. The profile of the network thread is flat, with encryption at 3%.
The cost follows packets and wakeups.

## Options

`link_benchmark mesh --sizes 17 17 --max-rate 40` on eight one-core virtual machines, development build. One run each; a
repetition of the third row differed by 1%. Each row includes the previous ones.

| Change | Packets sent a second | Machine busy | Process, CPU s/GB | Mean delay, ms |
| --- | --- | --- | --- | --- |
| None | 3,322 | 59.6% | 44.6 | 15 |
| One acknowledgement per 12 packets or 12 ms (**kept**) | 2,954 | 54.8% | 42.6 | 13 |
| Read a train every 2 ms instead of per packet (**kept**) | 2,928 | 52.6% | 40.4 | 12 |
| One acknowledgement per 40 packets or 24 ms | 2,836 | 50.0% | 39.3 | 12 |

The last row was rejected because its delay exceeds the congestion threshold: one node estimated 71 of 100 Mbit/s.
Reading every 4 ms saved another 3% of the process's time and added 1 ms.

The guess was that acknowledgements were a third of all packets. They were about a fifth, because packets arrive in
batches. What remains is the cost of each data packet, over half of it outside the process.

On emulated links, on a loaded machine, two runs side by side:

| Change | Before, CPU s/GB | After |
| --- | --- | --- |
| The emulator delivers a train in groups of 2 ms; 17 KB messages | 22.3, 19.5 | 20.4, 17.1 |

The second uplink estimator had made `chain` costlier, 22.8 against 18.9, because its smaller windows made QUIC's pacer
split the scheduler's writes. An explicit pacing rate gave 20.5 and 21.5, and the emulator's groups 19.2 and 17.7.

## The panic in the ACK frequency extension

noq 1.7 still [panics](congestion-control.md#failures) when it retransmits the frame in the second datagram of a batch.

| Option | Verdict |
| --- | --- |
| Fork noq | A large dependency for one size check |
| Never batch datagrams | Ten times the system calls |
| Batch only once the frame must have been acknowledged (**chosen**) | Needs the socket, so it excludes iroh |

`connections_survive_heavy_loss_right_after_their_handshakes` aborted without this rule. The rule was a heuristic, and the extension
has since been [turned off](bugs/ack-frequency-panic.md).
