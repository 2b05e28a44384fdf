# The surge test failed on an overloaded machine

**Found by** the project's own runs: `surge_of_dials_beyond_the_handshake_window_connects_each_peer_once` failed 9 of 40.

**Reproduction.** 12 copies on one core all failed with "no message arrived".

**Cause.** The test was wrong. An overloaded server admits dials slowly by design, and needed about 20 s instead of 1.5 s. Meanwhile two documented
timeouts of 10 s passed: the clients' only messages expired, and the first connections were closed as unused. Repeating only the expired messages
delivered all 200, but the server never had 200 connections at once.

**Replacement.** The surge, the check for duplicates and the count of connections are the same. Only after 10 s, and only if the server has measured
an overload, clients reconnect and repeat a message that they have counted as dropped. The whole surge now has the 40 s that each message had.
12 of 12 copies on one core pass. Its author also judged it, and no second reviewer has.
