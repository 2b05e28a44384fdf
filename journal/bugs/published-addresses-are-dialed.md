# A member chooses where nodes send QUIC packets (partly open)

**Found by** the project itself ([dial-policy.md](../dial-policy.md)). It needs a hostile member or relay path.

**Symptom.** Nodes sent handshakes to any unicast address that a member published, private ones included. Hole-punching candidates bypass the filter, and a relay's
address discovery accepts any certificate.

**Fix.** A node with plain QUIC, which is a server with a fixed address, dials a private address only if the genesis, its invitation, `--listen` or `--advertise` has one.
In a run without a relay, no member can then direct its packets into its private network.

**Cost.** Such a node no longer dials a member in its own private network, unless it listens on its private address. That member still dials it.

**Not fixed.** These options were rejected by reading iroh 1.7, not by trial:

| Option | Why not |
| --- | --- |
| The same rule on nodes that use iroh | Two volunteers in one home without a relay would lose their only path, and a connected peer could still name the address as a candidate |
| Filter the candidates | iroh's address filter covers only what a node publishes. Its hooks and its path selector do not see a candidate before the probe |
| Pin the relay's certificate | A relay's URL has no key, so every genesis and invitation would change. Whoever can answer in the relay's place is on the path, and can instead rewrite the query's source address, for which the real relay then gives the same false answer |

A second reading of iroh's sending code found no filter either. It ignores a limit below eight candidates, and noq probes them before iroh's hooks or selector run. Its routes by prefix need a local
address within the prefix, so no socket can absorb the private ranges. Filtering only the published addresses would pass the test and stop no attacker. A fix needs a change in iroh.

Pinning the certificate would gain little. Only a party on the path can answer a QUIC handshake, and it can get the real relay to report another address by rewriting the source, as every router in
`test_home_networks.py` does without any key. The node then publishes a false address, which a member can do anyway. A pin would only confine that party to addresses at which it receives. It needs a stored key for the relay and a new form of its URL, and was not built.

**Tests.** `dial_policy::tests::node_with_plain_quic_dials_private_addresses_only_if_one_is_trusted`. Expected to fail: `dial_policy::tests::known_issue_untrusted_private_address_is_not_dialed` and
`relay::tests::known_issue_certificate_of_another_host_is_refused`. None sends a packet.
