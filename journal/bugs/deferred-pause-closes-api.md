# A deferred pause closed a gateway's API

**Found by** an independent tester of departures.

**Symptom.** Three gateways shared a schedule. The two that kept training refused all connections.

**Cause.** The process stopped the HTTP server before it requested the pause, and nothing started it again.

**Fix.** The state machine asks for the stop before each handover, and the server resumes when one is cancelled. Stopping only once
would not suffice, because gateways with one schedule all start a handover.

**Cost.** A handover that waits for something other than its stage's replicas closes the API for up to 65 s, and is repeated.

**Test.** The cluster test `deferred_pauses::needed_gateway_keeps_answering_during_its_pause_and_after_a_crash`, and the scripted
`unconfirmed_pauses::gateway_hands_over_only_after_its_http_server_has_stopped`.
