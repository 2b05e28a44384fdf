# The older of two relay-only processes never exits (open)

**Found by:** Independent testing of 61933e7 (core).

**Symptom:** After a copy of its directory had started elsewhere, it kept running and reported that no coordinator was
reachable. The newer process trained normally.

**Cause:** The relay delivers a key's packets only to its newest connection, so no peer can tell the older process.

**Fix:** None. iroh 1.7 only logs the relay's notice of a second connection. That notice also goes to the newer process
if the older reconnects last, and it comes from a relay that is not trusted. Reconnecting to ask the peers would cut
off the newer process in turn. These options were rejected by reading, not by trial. A fix needs a path that does not
use the identity's key, such as a second endpoint with a temporary key that fetches the ledger.

**Test:** `addresses::known_issue_older_of_two_relay_only_processes_exits` is expected to fail.
