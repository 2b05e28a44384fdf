# A deferred pause closed a gateway's API

**Found by** an independent tester of departures.

**Symptom.** Three gateways shared a schedule. The two that kept training refused all connections.

**Cause.** The process stopped the HTTP server before it requested the pause, and nothing started it again.

**Fix.** The state machine asks for the stop before each handover, and the server resumes when one is cancelled. Stopping only once
would not suffice, because gateways with one schedule all start a handover.

A handover that waited for a dataset, a checkpoint or the quorum still closed the API for up to 65 s, and was repeated. It now starts only once the ledger
shows no such shortage. New limits used to wait for the end of a deferred pause. They now restart the node, whose next process continues the handover.

**Cost.** A shortage that the ledger does not show yet, such as a crash within its timeout, closes the API once.

**Test.** The cluster test `deferred_pauses::needed_gateway_keeps_answering_during_its_pause_and_after_a_crash`, and the scripted
`unconfirmed_pauses::gateway_hands_over_only_after_its_http_server_has_stopped`. For the later fixes, `gateway_that_the_run_needs_for_a_dataset_starts_no_handover`
and `deferred_pauses::needed_node_applies_new_limits_and_keeps_working_during_its_pause`.
