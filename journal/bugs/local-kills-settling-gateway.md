# `local` killed a gateway that was still settling its charges

- **Found by:** independent testing of f175d61 (clients).
- **Symptom:** SIGTERM reached `local` and its nodes together, as from `systemctl stop`. In 4 of 7 stops on links of 80 ms, 80 to 229 tokens of complete answers were not charged.
- **Cause:** `stop_http_and_settle` waited for the charges only if the HTTP thread had not been joined. The node's own signal handler had taken it, so the supervisor's
  `StopHttp` was answered at once, and SIGKILL followed.
- **Fix:** Every caller waits if the HTTP server was ever started.
- **Cost:** Such a stop takes one more commit.
- **Test:** `serving::backend::tests::wait_for_charges_after_another_caller_has_stopped_http`.
