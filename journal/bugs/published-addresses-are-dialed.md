# A member chooses where nodes send QUIC packets (open)

**Found by** the project itself ([dial-policy.md](../dial-policy.md)). It needs a hostile member or relay path.

**Symptom.** Nodes send handshakes to any unicast address that a member publishes, private ones included, and hole-punching candidates bypass the filter. A relay's
address discovery accepts any certificate.

**Why it stays.** Only a packet can show who owns an address, and volunteers in one home reach each other at private ones. iroh exchanges the candidates internally. A
relay has no certificate authority and a new certificate at each start; a false answer can only make hole punching fail. No attempt was made.

**Tests.** `dial_policy::tests::known_issue_untrusted_private_address_is_not_dialed`, `relay::tests::known_issue_certificate_of_another_host_is_refused`. Neither sends a packet.
