# Details of the network

The exact rules and measurements behind the [network's design](../../docs/design/network.md), as of 0.5.0. Measurements are of earlier builds.

`shapeshift-network` carries messages between nodes over QUIC. A node's Ed25519 key is its identity, and all traffic is
encrypted and authenticated end to end.

A node without a relay that has `--advertise`, or an IP address in `--listen`, uses plain QUIC, which costs less CPU time
([journal](../plain-quic.md)) and sends datagrams of up to 21,800 bytes where the route allows and the uplink has 10 Mbit/s. Any other node on
a real network uses [iroh](https://docs.rs/iroh/1.7.0), which traverses NAT and follows address changes. Its public
relays, discovery services, fallback DNS servers and router port mapping are off. The two kinds dial each other.

## Addresses

| Form | Meaning |
| --- | --- |
| `HOST:PORT` | UDP. A host name is resolved by the system's resolver at each dial. |
| `http://HOST:PORT` | The relay at which the node can be reached. Its host name is cached until the record expires, or the network, `/etc/resolv.conf` or `/etc/hosts` changes. |
| `emulated://HOST:PORT` | A node behind the link emulator. Only emulated nodes can dial it. |

A node binds a port on IPv4 and on IPv6, or on loopback if all its contacts are there. The port lies between 16384 and
32767 and follows from the identity, so a restart keeps it; if it is in use, the node takes a free one. `--listen [::]:PORT`
fixes the port for both families, and any other `--listen` address selects one.

Members publish their own addresses in the ledger, so a node dials only these:

| A peer's address | Dialed |
| --- | --- |
| A relay | If the genesis, the node's invitation, `--relay` or `--allow-relay` names it. `invite` copies only the genesis's relays from the ledger |
| A public UDP address | Yes, unless the node is relay-only |
| A private address: RFC 1918, RFC 6598 or unique local | By a node with plain QUIC, under the next row's condition. By any other node, like a public one |
| A loopback or link-local address | If the genesis, the invitation, `--listen` or `--advertise` has an address of that kind |
| A multicast or broadcast address | No |

A node with a public `--advertise` address whose peers are in its private network therefore needs `--listen PRIVATE_IP:PORT`.

This filter does not cover hole punching, whose candidates travel inside iroh. On a node that uses iroh or dials through a relay, a connected
peer can name any IP address and UDP port, loopback and link-local ones included, and the node sends QUIC path probes
there. The peer also learns the node's own candidates, which include its private addresses. A relay-only node has no
UDP socket, so it neither probes nor has candidates.

### Finding the run again

An address reaches the ledger only through a quorum of the validators, and a node's ledger can be old or lost. A member
that reaches any running member, or is dialed by one, still finds the voters:

| Situation | The node |
| --- | --- |
| No coordinator for 5 s | Every 2 s, exchanges introductions with a voter, another replica, a stored contact and a peer that has dialed it. They carry the signed, uncommitted addresses of the sender and of stage 0, which it dials besides the ledger's |
| An introduction names other voters and a newer ledger | Copies that ledger, and verifies it against its own ratifications |
| No ledger, and the invitation's contacts fail for 10 s | Asks the voters in `contacts.json` and the peers that have dialed it. The latter cannot make it exit |
| A first voter publishes other addresses than the genesis has | Dials both |

`contacts.json` names its run ID. A node of another run ignores and replaces it.

Nobody dials an evicted member, except former members of stage 0, and after a [recovery](consensus.md#signed-restarts) all former vetted members. If its invitation's contacts and those in `contacts.json` have all left, it needs a new
invitation for the same key. A member that still has its ledger keeps it, and asks the voters to record the new invitation. If they refuse, it continues
with a warning in `status`. A vetted member's earlier invitations stay valid for it, so its older backups do too.

## Home networks and the relay

A node with a relay needs no open port. A connection starts through the relay and moves to a direct path when hole
punching succeeds.

```sh
shapeshift relay --listen [::]:3340         # open TCP and UDP port 3340, for IPv4 and IPv6
shapeshift node --invite TOKEN --data-dir DIR --relay http://relay.example.org:3340 --max-upload 20mbit
```

The relay needs no domain name or TLS certificate. It sees public keys, IP addresses and packet sizes, but no content. It
accepts any client, and can limit each client's rate. A relay-only node opens no UDP socket, resolves no peer's host name
and publishes only its relay, so only the operators of its allowed relays learn its IP address.
The upload limit covers messages and their packet headers, but not acknowledgements.

`status` names an unreachable relay, a missing IPv4 or IPv6 route, and a loss of over 10% on direct paths. A throttled path
[moves to the relay](../bugs/throttled-udp.md) after about 10 s, and returns if that does not help.

Two port-preserving NATs get a direct path. Two symmetric NATs, or a network that blocks UDP, stay on the relay. After a
restart or an address change, messages flowed again within 4 s in `pytest -s tests/python/test_home_networks.py`, which
puts peers behind nftables routers without added delay.

## Delivery

Messages are ordered and reliable per peer, priority and phase of a step while a connection lasts. They are never duplicated. Messages
in flight are lost when a connection is replaced, and the protocol retries.

| Priority | Traffic | Share of a saturated uplink |
| --- | --- | --- |
| `Control` | heartbeats, consensus, ledger | first |
| `Serving` | inference | second |
| `Tensor` | activations, gradients | the rest |
| `Bulk` | state and dataset transfer | half of what `Control` leaves |

Priorities hold across peers, because one scheduler paces all connections at the measured uplink rate. Within a
priority the oldest step goes first, and within a step activations, then gradients, then the reduction. Among equals the
oldest message goes first, and messages above 64 KiB to different peers alternate. A peer whose path has 400 ms of the uplink
waiting yields to the others.

| Event | Behavior |
| --- | --- |
| No acknowledgement for 200 ms plus two round trips | The peer is reported as unreachable, new messages wait, and a second connection is dialed. The first connection stays, so a paused peer loses nothing. |
| No reply, and the peer has dialed a newer connection, as after a change of its IP address | The newer connection takes over. |
| No reply for 1 s plus two round trips, and the peer has a relay or several addresses | The connection is closed, so that the dial tries every address. |
| No reply for 3 s plus two round trips on any other connection that uses iroh | The same. |
| The node loses one of its detected IP addresses | It closes and redials every connection without a relay. |
| No packet for 48 s, or no message for 120 s (10 s after a first contact with only control traffic) | The connection is closed. |
| A peer is unreachable for 10 s | Its queued messages expire. |
| A dial gets no answer | It starts again after 1 to 5 s, or after 4 to 8 s if the peer has never been connected. |
| A handshake with a peer that has a relay fails, or takes 500 ms | The dial adds a handshake that is answered only through the relay. Another node may have the peer's private address, or a firewall may drop UDP replies. |
| Two processes use one key | Messages go to the process that started later. The other is told so, also when it reconnects, and exits. |
| A node with a relay has an unreachable peer, and has received nothing for 2 s | It dials its own key at the relay from a temporary key, at intervals that double up to 32 s. If a newer process answers, it exits. |
| The run or the [protocol version](formats.md) differs | Both sides close the connection, and report the version or run that the other requires. |

| Limit | Value |
| --- | --- |
| Message | 32 MiB. For `Tensor`, five bytes for each value of the run's microbatch, plus 1 MiB |
| Send queue | For `Tensor`, the peer's [send credit](#send-credits-and-large-tensors). Otherwise 128 MiB per peer and priority, and 512 MiB per priority |
| Received bytes beyond each message's first 64 KiB that the node has not taken | 128 MiB and one message per priority. Senders then wait |
| QUIC buffers | 8 MiB per stream and direction, five streams per connection, allocated on use. A stream with parity may hold 32 MiB of received data behind a gap |
| Connections | 4 per peer; inbound ones are refused from 2,048 for peers without a known address, and from 4,096 for all |
| Inbound handshakes | 64 at once, and more slowly on a busy thread; newest first, after at most 1.5 s in a queue. An address that the node is dialing bypasses the queue |
| Known peers | 16,384, with 16 addresses each |

## Send credits and large tensors

A slow link or receiver delays tensors and never drops them.

Each peer has 16 MiB of *send credit*, which a tensor spends until it leaves the send queue. Without credit, tensors for that
peer wait, and are withdrawn if they become obsolete. Forward passes wait with them; backward passes always run, because
they free memory. A message above 1 MiB travels in chunks ([journal](../send-credits.md)).

A replica retains the tensors of its microbatches until their step is saved, so its memory grows with its share of the
batch. `init` and `local` refuse a run that exceeds a remaining limit, and name the setting to change:

| Quantity | Limit |
| --- | --- |
| Activations of one microbatch; boundary width | 2^32 values; 131,072 |
| Parameters of a stage, whose snapshot is offered in one message | 5.4 billion |
| Parts of a stage's gradient: stripes times replicas | 2^22 |
| Members at formation | 16,384, and about 1,700 a stage |
| A save and a plan in one ledger entry | 512 KiB, which is about 300 replicas in each of 32 stages |

## Congestion control

A node estimates its uplink from the acknowledgements on all connections and keeps the estimate while idle, so a burst
starts at the link's rate. The estimate is the highest rate that the uplink has recently carried. The planner gets it only after an
overload, or after three trains of at least 200 ms have queued without raising it by a tenth. That confirmation ends if the estimate soon grows by half,
or after an idle time of 100 times the link's busy time, and at least a minute. `--uplink` and `--max-upload` are always reported as upper limits. A working
replica without a report counts as four times faster than the median report, and at least 100 Mbit/s ([journal](../uplink-evidence.md)).

| Condition | Response |
| --- | --- |
| A process starts | It has 32 KB in flight over all connections, and doubles that every round trip while no queue forms. With `--uplink`, it starts at that rate, with up to 100 ms of it in flight. |
| An unconfirmed estimate grows by a quarter, or has paced long trains for 1 s | It is discarded, and only the bytes in flight are limited until the link is measured again. |
| All paths are delayed by over 22 ms plus four packets, or loss exceeds 3% | It sends below the estimate until the queue is empty. |
| That lasts for 0.6 s | The estimate falls to the delivered rate. Timeouts grow with the delay, so overload causes no dials or resends. |
| The node receives at over a fifth of its uplink's rate, so acknowledgements may wait in its downlink | It keeps its highest estimate. A further 200 ms of delay only holds it at 92% of that ([journal](../rehearsal.md#symmetric-links)). |
| One peer's downlink is slow | After heavy loss or a standing queue, that path's window follows its measured rate, until the rate grows by a quarter ([journal](../path-windows.md)). |
| Several senders collide at one downlink | For 30 s after heavy loss or a standing queue, a path's window is at most the uplink's rate times its round trip plus 8 ms, or times 80 ms if that is more ([journal](../full-links.md)). |
| A path's round trip rises and stays level for about a second | It counts as a longer route, and the reductions are undone. |

On a link with random loss, tensors carry *parity*, from which the receiver rebuilds lost packets without a retransmission.
Every 32 KiB gets one stripe of 1,456 bytes, or two on a fast, long and lossy path, or none behind a backlog of over 1.25 round
trips ([journal](../double-parity.md)).

## Link emulator

`--link` and [scenarios](scenarios.md#nodes) put each node behind an emulated link. It sits under QUIC, so congestion
control runs as on a real link, and it tunnels through UDP, so it works across machines, whose real delay is added.
Rates include IP and UDP headers, buffers are drop-tail, and jitter never reorders a sender's datagrams.

It never delivers early. A single message is late by a median of 0.3 to 0.4 ms. Within a burst, datagrams arrive in
groups of up to 3.25 ms, and acknowledgements of up to 4 ms. A `coalescing_delay` of 5 ms saves more wakeups,
and delays a burst's first message.

## Speed

`cargo run -p shapeshift-network --example link_benchmark -- ARGUMENTS` measures the transport alone.

`mesh --max-rate 40` sends tensors of 16 to 300 KB between 8 nodes. These are three alternating runs on one-core virtual
machines (`--node-index`, `--addresses`), with links of 20 to 200 Mbit/s each way at up to half load, 20 to 180 ms, 5 ms of
jitter and 0.5% loss. A delay is the time beyond propagation and an ideal uplink.

| Controller | Mean delay | 99th percentile, averaged over receivers | CPU seconds per GB, both ends |
| --- | --- | --- | --- |
| Default | 38 to 44 ms | 257 to 268 ms | 32 to 33 |
| `--controller bbr` | 315 to 534 ms | 3.0 to 6.3 s | 44 to 45 |

These are single runs on emulated links, by default of 100 Mbit/s and 80 ms, on a loaded AMD EPYC:

| Arguments | Result |
| --- | --- |
| `chain --stage-peers 0 --steps 10` | After an idle second, a burst of 50 tensors ends a median of 1.2 ms later than the link allows; a node's first burst, 320 ms |
| `saturate --loss 0.5` | 95 Mbit/s of payload |
| `saturate --buffer 20` | 85 Mbit/s |
| `saturate --uplink 10 --receivers 20` | Heartbeats take 64 ms on average, and up to 0.4 s at first; 7% of packets are lost |
| `mesh --nodes 4 --load 1.1 --max-rate 500 --downlink-ratio 4 --jitter 5 --loss 0.5` | Each uplink is 95% to 97% busy, and carries 91% payload in all |
| `mesh --nodes 2 --rates 100 --rtt-increase 90 --jitter 5 --loss 0.5` | The half load is still carried in full |
| `idle` | 30 connections take 0.3% of a core and 4.4 MB |

## Limits

- Parity repairs at most two lost packets in 32 KiB of a tensor, and no jumbo frame. Any other loss delays the later messages of
  its peer and priority by a round trip.
- A shaper that passes bursts of a quarter second makes the estimate too high at times, and queues of up to a second form.
- Connections acknowledge every second packet. Those that use iroh also wake for each one, so they cost more CPU time
  ([journal](../packet-cost.md)).
- QUIC buffers are bounded per connection, not by a smaller total.
- Competition with TCP on the same uplink, real routers and IPv6 firewalls have not been measured.
