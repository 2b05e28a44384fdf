# Reconnection, NAT and the relay

Figures are from `tests/python/test_home_networks.py` and `link_benchmark restart`, on a shared machine.

## Finding a restarted peer

iroh draws its stateless-reset key at random, so a restarted process cannot reset its old connections. The sender sees
only silence, and would wait 15 s for the idle timeout. A paused peer is silent too, and closing its connection would
lose the messages in flight.

The node therefore dials a second connection after 200 ms plus two round trips of silence, and keeps the first. Whichever
answers wins. With downtimes from 0 to 7 s, a restarted peer received a message after 0.2 to 1.0 s, and the test of a
paused peer loses nothing.

Two things went wrong.

- Silence was first counted from sent STREAM and PING frames. QUIC's loss probes can hold only IMMEDIATE_ACK, so a single
  lost message went unnoticed until the idle timeout.
- iroh sends a new handshake only on the path that an existing connection uses. Behind NAT that was the dead direct
  path, and the relay was never tried.

| Silent connection to a peer with a relay | Restarted peer usable after |
| --- | --- |
| Kept until the idle timeout | 21.0 s |
| Closed after 1 s (chosen) | 1.3 to 1.6 s |

The price is that such a peer loses its messages in flight when it pauses for more than a second. A shorter path timeout
would keep the connection, and was rejected from reading iroh's source: it could leave the pair on the relay until the
next hole-punching check, up to 60 s later.

After a router's public address changes, messages flow through the relay after 3.6 to 3.9 s. The direct path returns
after 20 to 24 s.

## A new address without a relay

A replica's new IP address stalled the run for 15 s in about half the cases. The suspect was iroh, but the replica did
redial at once. A peer compared the two connections only when the new one said hello. If it had sent nothing lately, the
old one still looked alive, and it kept that until the idle timeout. It now compares them whenever the current one is
unresponsive.

That fix looked complete after seven changes, but about one in ten still stalled. iroh kept selecting the path with the
old local address, for new connections too. The node now closes all such connections at once, which clears the selection,
and only acknowledgements count as replies.

| 3 stages of 3 replicas on a loaded machine | Time until six more saves |
| --- | --- |
| Before | 1.3, 15.8, 11.5, 2.7 and 13.6 s |
| Peers move to the newer connection | Mostly under 5 s; of 34 changes, two took 42 s (with a longer idle timeout), one over 25 s and two 8 s |
| The node also redials everything | 1.3 to 4.2 s in 72 changes |

## The relay without a certificate authority

The relay protocol runs over plain HTTP, since its payload is already encrypted between peers. Address discovery for hole
punching is QUIC and needs a certificate. Requiring a domain and a public certificate would make the relay the hardest
part of founding a run, so it generates its own and clients accept any. A false answer can only make hole punching fail.
For the same reason `https://` relay URLs are refused: they would suggest a verification that does not happen.

## Relay-only nodes

`is_relay_only` is off by default. Symmetric NATs and blocked UDP fall back to the relay without it (0.4 s and 3.1 s), so
its only gain is hiding the node's IP address. It sends every byte through the relay's link, and iroh retries hole
punching every 100 ms on each of the node's outbound connections.

## Throttled UDP

A throttled path [moves to the relay](bugs/throttled-udp.md).
