# A replica without work was offered every update several times

**Found by** an independent tester of wide clusters.

**Symptom.** 3.5 `state_sent` events a step named one idle replica, which had every update from the broadcast and downloaded 1.78 MB a step instead of 1.4.

**Cause.** After each second without progress it asks a random participant for the update. Each one remembered the request, and offered the update when it had finished.

**Fix.** A participant treats a recipient of the broadcast that contributes nothing like another participant: it offers the update only if
a request arrives after the broadcast is overdue.

**Cost.** An idle replica that misses the broadcast gets the update at its next request, one or two seconds later.

**Tests.** `simulator/tests/scripted/idle_replicas.rs`.
