# A stopped grammar worker was never replaced

- **Found by:** an independent tester of the grammar workers.
- **Symptom:** After a SIGSTOP to a worker, its answer failed, and the gateway's thread kept waiting with one of the four workers.
- **Cause:** A worker enforces its own limits, and the gateway read its pipe without a timeout.
- **Fix:** A worker sends a heartbeat each second of an operation. A thread of the gateway kills one that is silent for eight intervals, and the
  operation is repeated in a new worker, as after any other kill.
- **Rejected:** A timeout for the whole operation. It must exceed 5 s of CPU time on a busy machine, and so the request's own 30 s.
- **Test:** `test_an_answer_outlasts_its_worker` in `tests/python/test_schemas.py`.
