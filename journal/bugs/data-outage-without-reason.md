# A run that waited for its dataset gave no reason

**Found by** independent testing of 61933e7 (connectors). During an outage of the object store, up to 45 of 45 scrapes of a
voter had no wait reason, and other voters said that they were quarantined for withholding.

**Cause.** The reason expired 5 s after the last failed read. A voter whose work had moved read nothing, and a read from an
unresponsive server takes longer than that to fail. No other node learned of it.

**Fix.** The reason lasts until the failed read succeeds, and a read that has taken 5 s is a reason too. The coordinator adds a
stage's missing input to its stage metrics, which every node now polls after 5 s without a saved step.

**Tests.** `simulator/tests/scripted/missing_inputs.rs`, and `rotates_and_serves_while_the_http_server_does_not_answer`.
