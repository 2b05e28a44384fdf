# The older of two relay-only processes never exited

**Found by:** Independent testing of 61933e7 (core).

**Symptom:** After a copy of its directory had started elsewhere, it kept running and reported that no coordinator was
reachable. The newer process trained normally.

**Cause:** The relay delivers a key's packets only to its newest connection, so no peer can tell the older process.

**Fix:** A node with a relay that receives nothing dials its own key there, from a temporary key and without a UDP
socket. The relay delivers that dial to the newest connection. If the hello message has a later start time, the node
exits. The handshake proves the secret key, so no witnesses are needed and the relay cannot forge the answer.

**Rejected by reading:** iroh 1.7 only logs the relay's notice of a second connection. That notice also goes to the newer
process if the older reconnects last, and the relay is not trusted. Reconnecting to ask the peers would cut off the newer
process in turn.

**Cost:** During an outage, a node with a relay opens one more short connection to it, at last every 32 s.

**Tests:** `addresses::older_of_two_relay_only_processes_exits`, `relay::older_relay_only_process_learns_that_it_is_superseded`.
