# A gateway's first answer waited for the dataset

**Found by** independent testing of 61933e7 (connectors). With an unresponsive or slow dataset server, the first request got a
503 after 120 s.

**Cause.** It waited for the drafter's n-gram model, which reads up to 512 excerpts. An HTTP response had a timeout for each
chunk but none in total, so a slow server never gave way to a peer.

**Fix.** The first request starts the build, and requests draft without the model until it is ready. A range must arrive within
10 s plus a second for each 4 KiB.

**Test.** `rotates_and_serves_while_the_http_server_does_not_answer` sends its first request during the outage.
