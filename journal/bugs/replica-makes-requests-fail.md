# One replica could make requests fail

- **Found by:** the project itself, from the design.
- **Symptom:** A replica that acknowledged chunks and dropped them, altered an earlier stage's attestation, or reported false failures, stayed on every retry's route.
  The request ended with a 503 after `serving.progress_timeout`.
- **Cause:** A failure penalized nobody, or a correct replica. A replica that computes nothing also reports the least load.
- **Fix:** A failure now penalizes a set that includes its cause.

  | Behavior | How the gateway locates it |
  | --- | --- |
  | Drops chunks | After half of the timeout, a request follows the lane, and each replica that has the chunk reports its next hop. The hop with the longest gap is avoided |
  | Alters an attestation or the route | Each MAC covers all earlier ones, so the cause is the last invalid one or its successor |
  | Sends other activations than it attests | Its successor compares them |
  | Makes later stages omit their attestations | The lane's whole route is avoided |
  | Reports false failures | From the second failure, the reporter and its next hop are avoided. It can accuse no peer of its own stage |
  | Keeps reporting reroutes | One replica's notices restart the timeout only for the length of one timeout |
  | Reports on streams that avoid it | Stream numbers are secret and random |

- **Failed attempts:** At first the gateway suspected three replicas for an invalid MAC, because the predecessor's activations may differ. With a dishonest replica in each
  of three stages, a request then still failed. Avoiding the reporter of a first failure too failed `continue_answers_whose_rebuild_exceeds_progress_timeout`.
- **Rejected:** Penalizing a stalled hop for all of a gateway's streams. Congestion stalls hops too, and each penalty takes a third of a small stage's capacity.
- **Cost:** A late lane causes two small messages for each stage. Each request that meets a dropping replica loses one result timeout, and that timeout doubles with each further one.
  So a request can still fail behind several of them. Only a timeout distinguishes a dropped chunk from a slow one.
- **Tests:** those of `serving/dishonest_replicas.rs`, which try each behavior at several replicas. Real processes have no such modification, so none was run.
