# `propose publish` accepts a context that gateways cannot hold

- **Found by:** an independent tester of the check of a publication's memory.
- **Symptom:** After `--max-memory` had been raised as the refusal asked, a publication with a context of 1,500 tokens committed. Long requests got a 503,
  because a gateway had cache memory for 1,396. Nothing was lost or wrong.
- **Cause:** A replica reports its budget less the API's minimum. The API and its requests take five eighths of the surplus too, which the check counts for the caches.
- **Open:** A fix needs a report that says whether the replica has an API. Assuming one everywhere would refuse publications that fit. Neither was tried.
- **Test:** None.
