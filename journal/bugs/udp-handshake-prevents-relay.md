# A useless answer over UDP kept a dial from using the relay

- **Found by:** independent testing of f175d61 (home networks), as two bugs. 0.3.0 has at least the second.
- **Symptom:** Two nodes never connected if each one's neighbor had the other's private address and port, and the run stopped. A volunteer whose
  firewall dropped only inbound UDP never joined.
- **Cause:** One handshake goes to all of a peer's addresses, and the first copy to arrive decides its path. The neighbor answered with its own key,
  or the peer answered over UDP.
- **Fix:** If that handshake fails or takes 500 ms, the dial adds one with a second ALPN value. Every node ignores such a handshake over UDP. The first
  connection of the two is used, so a relay's outage delays no direct dial.
- **Rejected,** by reading iroh 1.7: dialing only the relay's address, because iroh also uses every address that it remembers. A second endpoint
  with the node's key would displace the first at the relay.
- **Cost:** A slow or unanswered dial to a peer with a relay sends two handshakes. A neighbor or peer of an earlier release still answers both over UDP.
- **Tests:** `relay::dial_uses_the_relay_if_another_node_answers_at_the_udp_address` and `relay::dial_uses_the_relay_if_udp_replies_are_dropped`.
- **An untraced failure:** With this change, `test_peer_reconnects_after_sleeping_beyond_the_idle_timeout` once saw no echo for 90 s, on a machine
  with a load average of 8 a core. Nothing recorded the state of its server or relay. It then passed 230 of 230 runs, and 220 of 220 without the
  change, which neither implicates nor clears it.
