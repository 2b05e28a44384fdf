# A gateway with a hung disk ignored Ctrl-C

**Found by** an independent tester of departures.

**Symptom.** It still ran after 75 s and two further signals, also in release 0.5.0.

**Cause.** The HTTP thread writes the dashboard's curves before it ends, and the departure and the exit joined it without a timeout.

**Fix.** All callers share one deadline of 10 s for that thread.

**Cost.** The last points of the curves may be lost.

**Test.** The cluster test `deferred_pauses::gateway_exits_while_the_write_of_its_curves_hangs`.
