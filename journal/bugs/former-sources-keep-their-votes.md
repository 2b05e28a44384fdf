# During an outage of the object store, leaving voters kept their votes

- **Found by:** independent testing of 967a107 (datasets). 4d0488d introduced it.
- **Symptom:** Six voters read from one store, which answered 503. Three got SIGTERM and exited with their votes, and the run stopped.
- **Cause:** Without any source, the coordinator kept every leaver that was a former source in the replica set.
- **Fix:** It keeps at most one for each dataset, and only while the live voters that stay are a majority.
- **Failed attempt:** Keeping none if another replica has a partial copy. That evicted a damaged source while its peers still copied from it.
- **Cost:** Leavers with different intact shards no longer all supply them. Each of them still exits with 1 and names the dataset.
- **Test:** `holders::half_of_the_voters_hand_over_their_votes_while_no_member_is_a_source`.
