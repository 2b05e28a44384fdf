# Finished requests leave a backlog of draft jobs (open)

- **Found by:** an independent tester of serving.
- **Symptom:** After 514 requests for one token with `--draft-model`, a request at the idle gateway got a 503.
- **Cause:** `DraftJobs::start_job` queues a job for each request, and nothing cancels it. Later answers wait behind those jobs.
- **Not fixed:** No fix was tried.
- **Test:** the expected failure `known_issue_finished_requests_leave_no_backlog_of_draft_jobs`. After 12 requests, 11 jobs are
  queued.
