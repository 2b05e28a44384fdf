# The ACK frequency extension could crash a node

**Found by** the project's own partition tests ([packet-cost.md](../packet-cost.md#the-panic-in-the-ack-frequency-extension)).

**Symptom.** noq 1.7 panics when it retransmits an ACK_FREQUENCY frame in the second datagram of a batch.

**Cause.** It writes the frame without a size check. The guard, no batching during a connection's first 256 datagrams, only made that unlikely.

**Fix.** The extension is off, and the guard is removed. A node still follows the request of a 0.3.0 peer.

**Cost.** Peers acknowledge every second packet instead of every twelfth, which costs CPU time and upload. [packet-cost.md](../packet-cost.md) has the
extension's gain; it was not measured again.

**Tests.** `endpoint::direct::tests::connection_sends_no_ack_frequency_frame`, `faults::connections_survive_heavy_loss_right_after_their_handshakes`.
