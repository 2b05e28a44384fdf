# Finished requests left a backlog of draft jobs

- **Found by:** an independent tester of serving.
- **Symptom:** After 514 requests for one token with `--draft-model`, a request at the idle gateway got a 503.
- **Cause:** `DraftJobs::start_job` queued a job for each request, and nothing cancelled it. Later answers waited behind those
  jobs.
- **Fix:** An answer that can use no draft starts no job, and the end of an answer cancels its queued one.
- **Test:** `finished_requests_leave_no_backlog_of_draft_jobs` and `stopped_requests_cancel_their_draft_jobs`.
