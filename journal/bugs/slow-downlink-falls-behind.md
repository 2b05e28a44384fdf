# A replica whose downlink needs seconds for an update keeps falling behind

**Open.** Known from [state transfer](../state-transfer.md#a-nearly-full-downlink). A scripted joiner whose downlink the updates fill to
70%, with steps of about 6 s, is available for about 18 s and then unavailable for about 15 s, again and again.

**Likely cause, not confirmed.** An available replica that misses part of a broadcast fetches the whole update while the next
broadcast arrives, which overloads its link.

**Failed attempt.** Waiting half a step instead of 500 ms for a broadcast, together with extending a source's timeout while earlier
requests to other sources are answered, lengthened the available periods to about 24 s and ended nothing. Neither was kept.

**Test.** `known_issue_stay_available_on_a_downlink_that_needs_seconds_for_an_update` in `simulator/tests/scripted/catching_up.rs`.
