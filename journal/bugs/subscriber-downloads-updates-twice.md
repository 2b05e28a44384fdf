# With short steps, a joiner needs a downlink of about twice the updates' rate (open)

**Found by** independent testing of 62b3678 (churn). At 0.5 Mbit/s and 600 ms, three of five joiners were no replicas after 120 s.

**Symptom.** At 2.7 steps a second, the updates of two stages needed 300 and 480 kbit/s. The second does not fit beside the ledger and packet headers. The first does,
but two of its three joiners fell behind, and one applied 4 updates in 64 s. Their `status` said that they cannot catch up. The run continued.

**Cause,** from the code and not from a trace. If a step is shorter than two round trips, one source pushes the updates. The joiner also requests them from its other
sources, and each request for operations rewinds the publisher's position, so updates cross the link twice. Longer steps need no subscription, and
[94% of a downlink](../state-transfer.md#one-sources-uplink) may then be updates.

**Failed attempts.** The time until a scripted joiner with a round trip of 600 ms is a replica, by the share of its downlink that the updates need. A dash is over 120 s.

| Subscription | 40% | 59% | 71% | 83% |
| --- | --- | --- | --- | --- |
| As it is | 12 s | - | - | - |
| Only while no chunk request is older than 1 s plus two round trips | 12 s | 62 s | - | - |
| Only within 1.5 times that duration of the saved version | 12 s | - | - | - |
| Never | - | - | - | - |

None was kept. Suppressing a subscriber's requests had [failed before](../state-transfer.md#a-nearly-full-downlink).

**Tests.** `known_issue_join_over_a_long_downlink_that_short_steps_fill_to_70_percent` in `simulator/tests/scripted/catching_up.rs`, beside the one that passes at 40%.
