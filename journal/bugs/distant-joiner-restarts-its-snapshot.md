# A joiner with a round trip above 1 s restarted its snapshot again and again

**Found by** independent testing of 62b3678 (churn). At round trips of 2 s, two of five joiners were no replicas after 120 s.

**Symptom.** Such a joiner started a download of 139 kB every 5 to 12 s, and `status` said that it downloads too slowly.

**Cause.** It repeated its request after a fixed 1 s, with the newest saved version. A source pins one snapshot for a learner, so it had replaced the offered one
before the request for a chunk arrived. A joiner that did get a snapshot could lose the pin of its history in the same way.

**Fix.** The timeout of a request for a snapshot or for operations includes two round trips to the most distant source. All five joiners then became replicas,
after 27 to 66 s. The download of a checkpoint is not affected, because its requests name one version.

**Cost.** A lost request is repeated two round trips later.

**Test.** `catching_up::join_at_round_trips_above_one_second`. With the old timeout, its joiner fails at 1.2, 2 and 2.5 s. It now needs 30, 51 and 62 s.
