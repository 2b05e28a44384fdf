# A replica whose downlink needs seconds for an update kept falling behind

**Found by** the project itself ([state transfer](../state-transfer.md#a-nearly-full-downlink)). A scripted joiner whose downlink the updates fill to
70% was available for about 18 s and then unavailable for about 15 s, again and again.

**Cause.** A trace of its link showed that an available replica received every update twice. The shards of the broadcast were 850 ms apart, so it
fetched the update after 500 ms. It also downloaded at once whatever a peer offered in answer to a retry.

**Fix.** While a broadcast is expected, a replica neither asks for that update nor downloads an offer of it until no shard has come for twice the
time that its latest chunks took. The joiner now alternates for about 30 steps and is then available for the remaining 62.

**Failed attempt.** Waiting half a step for a broadcast, with longer timeouts for sources, lengthened the available periods to about 24 s. It
missed the offers.

**Cost.** A replica that has downloaded before repairs a lost broadcast up to two chunk latencies later, and at most 10 s.

**Test.** `stay_available_on_a_downlink_that_needs_seconds_for_an_update` in `simulator/tests/scripted/catching_up.rs`.
